# What did outside tests find in the work on storms?

The work after dbdcff31 changed the leader's queue, the way it applies an entry, the keepers' pages, the round of bases, the asking site, `mlp` and the way a hub catches up. [Where the storms stand](../measurements/where-the-storms-stand.md) has what it gained.

## How many each pass found

Each pass was made by a tester who had not written the code, and took 15 to 25 minutes.

| pass | finds | bred by a fix | what they were |
|---|---|---|---|
| Three fixes of wrong answers | 5 | 2 | [A misdated chart](../bugs/chart_dated_by_a_fast_clock_bars_its_correction_and_erases_a_stranger.md), [a repeat's case](../bugs/export_gives_a_lost_request_the_case_of_its_repeat.md), [a lost asker](../bugs/request_loses_its_asker_once_a_fast_clock_is_put_right.md) and [a copied standby](../bugs/snapshot_or_emptied_copy_brings_back_an_erased_patients_standby.md). All are mended. |
| Keepers, recovery, applying and catching up | 0 | 0 | |
| The leader's queue, and the asking site | 1 | 1 | [A list that was cut](../bugs/cut_list_spares_a_previewed_chart.md). It is mended. |
| Rounds, leases and training | 1 | 0, but a fix had claimed to cover it | [A line that drops for longer](../bugs/running_site_on_a_flapping_line_refuses_most_predictions.md). It is mended. |
| The mends of those two finds | 1 | 1 | The cut list again, with 40 placeholders in a chain. 32e91bb3 had been written meanwhile, and passes those cases. It also passes two larger ones that dbdcff31 fails. |
| The last mend of cut lists | 1 | 1 | [An approval that was cut](../bugs/cut_approval_is_refused_after_it_has_erased.md). It is mended, and that mend has had no outside test. |

## What held

- About 20 lost or rolled-back ledgers, with up to 204,000 erasures, lost no request and changed no time. Some had wiped keepers, failing writes, kills in the recovery, or copies that 0718e156 had written.
- Eight emptied hubs, of which some lost a peer or were killed in mid-copy, later led and answered rightly.
- 311 lists beside loads, links and followers kept their counts, askers and cases under kills, pauses and six disks that were lost just after a 202.
- In four runs with rounds, faults, an admission and a removal, every hospital reached the checkpoints of a twin without faults.
- Eleven settings of the learners gave the bits of 0718e156, also from its checkpoints.

## The checks

| check | commit | result |
|---|---|---|
| The Rust and Python tests, under a load of 150 to 290 | 03b4aa3e | Six of 3,397 failed: two on links, and one each on a generated page, a circle of imports, a test that its author had since rewritten, and a count of a standby's files. The simulator was stopped after 10 of its 28 tests had passed. |
| `.ci/run` | 5560c2d4 | Three failed. The simulator's seed 100000021 showed that lists which wait for the keepers had slowed a recovery, which 285bddff mends. The others were a circle of imports, and a test of etcd's trimming that raced with its timer. |
| `.ci/run`, beside the promise check | df2351fd | Two failed. Hubs that now make room in a full etcd could end the fault that a test waits for, so that test keeps etcd full. **The other is not traced:** `test_large_certificates_that_nobody_reads_do_not_kill_the_site` got no answer to its last call for 120 s, and the site logged nothing. We could not repeat that in 76 runs, some with 170 MiB to spare and not 250. Its logs are lost. |
| The outside tests' scripts of overload | df2351fd | Eight of ten pass. The two on patients with very many stays still fail, and are among the known issues. Of the three on storms, the one on a hub's memory fails with 684 MB a day, although it cannot tell a leak from a cache that is filling. |
| The promise check with `ridge`, all 84 faults, eight sites and collected bases, seed 96001 | df2351fd | Of 1,169,194 requests, 775 broke promise 80, and none broke another. Both spells began when the hubs were lost 6 to 7 s after a site had started on a copied disk. Its standby had probably not been cleared yet. An earlier run met the same, and it is not mended. |

We did not run the promise check with other learners, chaos at full size, new seeds of the simulator or the planted bugs.

## The tests that changed

| test | the second reading |
|---|---|
| Eight scripts of overload, which tests that count steps had replaced | Those tests are weaker, so the scripts are back in `tests/known_bugs/fixed/overload/`. They run only on demand. |
| The leader's test of late links in large persons | It is weaker, since small steps no longer come near its bound of 5.5 MB. |
| The simulator's new check of budgets | It counts only requests, and bites only in the scenarios with a tight budget. |
| The pace of etcd's parts | The new tests allow one request of 27 parts on a link that has just narrowed, where 16 parts were the most. |
| `mlp`'s test of resumed training | It now steps one weight, and not a network. |
| The leader's test of shelves | Its single erasure now has one holder, and had a hundred. |
| A lagging hub's readiness | It is stricter, since an expected failure is an assertion again. |
| etcd's trimming while a hub is down | At first it checked nothing on a machine that needs 9 s to write. It now also checks after the first ten entries, and on such a machine is still weaker than before. |
| A full etcd's own words | It is as strict, and keeps etcd full. |
| A standby's files | It is as strict, but passes over the new stamp. |
| Two planted bugs, whose code had moved | They are equivalent. We did not run the planted bugs. |

The progress of a recovery in the status, and the reason that names a busy leader, have no test. Many new tests were written after their change, and were not seen to fail.

## Leads that nobody has followed

- A request of 27 parts on a link between hubs that has really narrowed.
- The hub warns that healthy sites are not keeping up during a long recovery.
- `hubs_voting` moved between 1 and 3 throughout a load of 58M patients.
- A removed hospital that asks the shelf of a hub which is cut off.
- No planted bug covers a site that keeps collected bases without a lease.
- An approval of over 50,000 identifiers goes in several calls, and might be cancelled between them.
- A defragmentation of etcd that takes over ten seconds is followed by the next without a pause.
- A hub's peak memory in a storm at 40 hospitals rose from 325 to 436 MB, and loading 12M records takes about a tenth longer.
- A lost ledger between two portions of a list, and power losses with the new pages.
- `sites_memory_grows_with_every_erasure` measured 30 to 68 bytes against its limit of 80, so it could fail by chance.
- A chart's wrong time can still be hidden if the hub's clock had been fast too.
