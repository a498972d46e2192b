# A limit on age erased other stays than its preview had shown

**Found by** an independent test of the console in a browser.

**How it showed.** Between the preview and the confirmation, one stay's date was corrected and another stay was given an old one. The other was erased. The review also said "would be erased now" of stays that would wait for a second person.

**The cause.** Only the count was compared, and the preview did not ask who was looking.

**The fix.** The preview has a `review`, the digest of its stays, which the console, the command line and Python give back. The site also keeps each caller's last preview in memory. By that it accepts fewer stays than were shown, and guards programs that send only the count. The preview says whether a second person is needed.

**What else was weighed.** To demand `review` would break every program that sets a limit.

**The cost, and what is left.** A program that sends only the count is not guarded across a restart of the site.

**The test.** `test_a_limit_erases_only_what_its_preview_showed` and `test_the_console_says_that_a_batch_waits_and_lifting_the_limit_withdraws_it`.
