# Are the changed tests as strict, and does the faster storm lose anything?

Somebody who wrote none of it read each change to an existing test, oracle, judge or promise from 0718e156 to 7f6deedc, and then used the release build of 15efc43d as a hospital would.
**No older assertion, limit or seed was loosened, and the trials found no lost data and no wrong answer.** Three promises are weaker than they were, and some fault tests have another workload.

## The reading

| Change | Is it as strict? |
|---|---|
| `worth.rs` and `depleted.rs` go on erasing until the fence. | Yes. The workload changed, because a [handover](../decisions/a-quick-replay-is-handed-over.md) would otherwise keep the members in service. The assertions and the ten tries are the same, and each test still fails if it never sees the members out. |
| `secrecy.rs` and `http.rs` let `load` call `POST /v1/bedside/lookup`. | Yes. Both still compare the exact set of routes. The role has grown, as told below. |
| Four `card_*.py` scripts count only a real warning. | Yes. Without the change, a high risk alone would have passed for the warning that they demand. |
| `test_fhir.py` sets a threshold just under 1. | Yes. It keeps the indicator's old meaning, and a new test covers the default threshold. |
| `test_id_tokens.py` replaces the script about ES512. | It is stricter. It has the script's three cases, and eight tokens that must be refused under each of four algorithms. |
| Three tests name the button for printing in full, and `long_lists.rs` gains a case. | Yes. Every earlier case and assertion stays. |
| The simulator gains two faults and the check `judge_handovers`. | It is stricter. The older tests keep their seeds and bounds, although new rules deal each seed anew. No code of `tools/chaos` changed. |
| The promise check gains four judges, four faults and a client. | No older judge is looser. A seed now deals other faults, since the deck is larger. |
| The promise check gives `trees` sites `min_serving_share = 0`. | It is a fair correction, but not simply stricter. Seed 74201 [failed under the old set-up](where-the-storm-stands.md), whose judge assumed this setting. Promise 130 now applies to `trees`, but the setting also turns handovers off, except at one site in two scenes. |
| The new judge of promise 229 times a handover. | It is loose. It allows 9 s, and does not check that a handover took place. Only the simulator holds the two seconds. |
| The new test of a slow leader delays etcd too, by 0.4 s and not 0.6 s. | It demands more, but it tries again if the hub is deposed, and its first case is gone. We ran that case by hand, and the hub handed over after 4.9 s. |
| The new test of a handover of `trees` sets `hold_out=false`. Nobody had declared this. | It is narrower, since the default settings are no longer tested there. We tried those by hand, as told below. |
| The benchmark reports the bytes of the hub that leads, where it took the busiest hub. Nobody had declared this. | It is right, provided that the other hubs' bytes are quoted beside the leader's. |

**These promises are weaker, by design.** Promise 14 lets a fence wait two seconds for a replay. Promise 75 leaves less of a lease to a site that does not keep up, which nobody had declared. Under promise 151, a 410 stops webhooks until a restart.

**A `load` token can now ask who is erased,** 50,000 patients or stays at a time, with no line in the trail and no daily limit. In a trial of four ids, it learned exactly what the replies to loads told it, which includes an erased id that this hospital never held.
The difference is that a load stores a record for each id that is not erased, whereas the question leaves nothing behind. Neither the page on security nor the table of roles mentioned the route, and both now do.

**We found no fault in `id_token.rs`.** It turns the library's check of the signature off, but every path to success first verifies the token as it came, with a listed algorithm and the key that the library chose. A shared secret is only ever the client's own.

## The trials

Each federation had three hubs, and ran on one very busy machine, so no time here is a measurement.

| Trial | What we saw |
|---|---|
| Three runs sent 24 lists of 5,000 to 50,000 to five hospitals. Each list had repeats, and overlapped another hospital's list. We killed or froze the leader, another hub, the asking site or a keeper, and in one run two hubs or every node. Two runs had `list_covers_from_kib = 0`. | Each run erased 209,000 patients and nobody else. Every erasure kept its reference, and the sampled certificates and letters were right. The earlier version never answered after a fence was seen. One site's audit passed, and a twin that never held those patients gave the same bits. |
| The asking site lost its disk right after the 202 of each of 18 long lists. Most lists had also met a killed or frozen node, or a lost ledger. | Every reference came back, and no trail had a gap. |
| Every hub lost its disk right after the 202 of a list of 50,000. | After `tamsin recover`, every erasure completed with its reference and the right outcome. |
| Every hub and the asking site lost their disks together. | All 30,000 erasures completed. Their reference was lost, and the trail said so by `gap` and `request_recovered`, as promise 150 allows. |
| Twenty storms met the default `trees`, and ten the default `mlp`, while holders and hubs were killed or frozen. The members were worth 3 to 11 points. | None of 19,254 predictions used a checkpoint after the fence of its patients. Audits passed, and twins gave the same bits. |
| `tamsin letter` ran throughout those storms. | Each letter agreed with the lookups before and after it, also when the purge came before the fence. |

`trees` refused predictions for want of members in two of its twenty storms, once when a holder was killed and once under a stream of further erasures. `mlp` refused some in all ten, as it must when a replay outlasts the two seconds.

**Four alarms were mistakes of our own scripts.** They compared one version's risks across hospitals, expected a fence before each purge, took an untouched shard of the base for a tainted one, and expected answers while two of three hubs were frozen.
We traced each, corrected the script, and ran the same seed again.

**These trials leave some things out.** They had at most five hospitals and no slow links. They did not count how many bases really came from the hubs that do not lead, and they saw which checkpoints served only through the site's own account of each version.
