# One waiting command ends every long wait

**Found by.** An outside test of large loads and floods.

**How it showed.** A holder was down, and `tamsin erase --file` waited for a list of 50,000. After about ten seconds, every other `?wait=complete` for a long list at that site was answered at once, with its list still open.

**The cause,** as read from the code. The leader holds 4 MiB of one site's waiting lookups, which is five such lists, and answers any further one at once (`crates/hub/src/peer.rs`). The site passes that on as if the time were up. The command gives each wait up after 2 s to move its progress bar, but the leader holds each for 30 s.

**It is open.** No fix has been tried. The site could hold such a wait and ask again.

**The test.** [Its script](../../tests/known_bugs/overload/one_waiting_command_ends_every_long_wait.py) is an expected failure, which runs only [on demand](../../tests/known_bugs/README.md).
