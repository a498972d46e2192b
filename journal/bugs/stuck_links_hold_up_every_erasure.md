# Links that never took their version held up every erasure

**How it showed.** In a test of the leader's rules, the links stayed busy with a version, and a healthy holder's erasure never got past
`accepted`. Two sites of three would cause that if they stopped reading while their keepalives went on, as when their disks stall. That case
was read from the code, and not run with real processes.

**Cause.** [The pace of versions](versions_crowd_out_leases.md) took no offer while most links were busy, and a holder whose offer waits is
never withdrawn. Nothing bounded the two together.

**Fix.** Once the links have been busy for 30 s, one more version goes ahead, and the 30 s begin again (`protocol/src/hub/pace.rs`).

**Test.** `pace::links_that_never_take_their_version_hold_up_no_erasure_for_good`, which failed without the fix.

**Cost.** A link that needs over 30 s for one version finds the next one waiting. While most sites hang, offers still take turns, at worst 30 s each.
