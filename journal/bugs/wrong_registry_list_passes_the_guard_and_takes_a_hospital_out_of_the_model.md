# A wrong list passed the registry's guard and took a hospital out of the model

**Who found it.** An outside test of persons, on release 0718e156.

**How it showed.** A hospital had two charts for each national number. A list of those who had not opted out was taken without a review, and set 95% of its charts aside.

**The cause.** The guard counted only the charts that would be erased at once, and there were none.

**The fix.** It also counts the charts that the preview says would wait.

**The test.** `test_a_registrys_list_waits_if_it_would_set_much_of_a_hospital_aside` in `tests/test_strangers.py`.
