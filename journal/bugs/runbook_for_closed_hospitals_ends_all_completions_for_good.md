# The runbook for closed hospitals ended all completions for good

**Found by.** An independent test that followed the runbooks word for word.

**How it showed.** Three of five hospitals had closed. After the runbook's steps, requests were taken again, but no erasure completed.

**The cause.** The runbook had the hubs restarted under `wait_for_all_sites` before the removals, so they waited for the closed hospitals. It then advised `tamsin recover --without`, which takes the ledger for lost and doubts those hospitals' rosters.

**The fix.** The runbook has the hospitals removed first, and warns against that command. The program is unchanged, since the setting promises that no operator's word replaces a member's.

**What is left.** A federation that has followed the old steps still needs each closed hospital to run once with its keys.

**The test.** The new steps are in [its script](../../tests/known_bugs/fixed/runbook_for_closed_hospitals_ends_all_completions_for_good.py). Its finder saw the old ones fail.
