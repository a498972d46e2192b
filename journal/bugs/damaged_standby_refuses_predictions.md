# A site with a damaged `standby.json` refuses predictions

**Found by.** A reading of promise 80, and then a script.

**How it showed.** The file was damaged while the site was down. The site started during an outage of the hub, and refused predictions. A running site also stopped answering, although it had the sound model in memory.

**The cause.** The site had one copy of the model, and none of its records.

**The fix.** The site keeps a second copy in `standby-stamp/`, which no backup takes. That copy counts only while `standby.json` is there and damaged, so deleting that file by hand still removes the standby. Every removal and installation deletes it.
The site does not write `standby.json` back, since the file may be a later release's. The status and the alert go on reporting the damage.

**The test.** `a_replaced_standby_stays_traceable_and_only_a_sound_copy_is_ever_served` damages the file in three ways, with and without a restart. The chaos test's judge no longer excuses a refusal beside a damaged file, and demands the sound model's risks.

**The cost.** The standby takes twice the room on disk.
