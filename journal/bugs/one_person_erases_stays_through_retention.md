# One person erased many stays through the limit on age

**Found by** an independent test of access and stress.

**How it showed.** Carl, who could load and erase, sent 50 recent stays again with the year 1990. The site made a draft of them in the name of Bob, who had set the limit, and Carl approved it as the second person. The trail had no line for his load.

**The cause.** A batch's only author was whoever had set the limit.

**The fix.** Before a load gives a stored stay an earlier date, or its first, the trail notes the sender and the stays as `stays_backdated`. That sender cannot approve a batch with any of them.

**What else was weighed.** To note only the dates that cross the present limit would miss a limit that is set later, and a date just short of it.

**The cost, and what is left.** A load with dates reads its patients' frames twice. A batch that is within the setter's own allowance still needs no second person, whoever sent its dates; the trail shows who did.

**The test.** `test_whoever_made_stays_older_is_no_second_person_to_their_batch`.
