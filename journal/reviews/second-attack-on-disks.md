# A second attack on the fixes of a site's disks

A reader who had not written them tried the [deposits of the audit trail](../bugs/lone_disk_takes_the_trail.md) with real processes, and read the other fixes.

## What broke

**Deposits took the quota that loads need.** They were charged as loads are. With a quota of 4 MiB, seven previews had a load refused with 503. With the default quota, so did the first start on a trail
of a million events. New contributions, links and the trail's own marks waited for the same quota. Deposits now have one of their own (`protocol/src/hub/quota.rs`).
The cost is that a site can add twice as much to the hubs' disks in a day. The test is `office::deposits_take_no_quota_from_loads`.

**A batch that ran out of quota began again from its first piece.** The quota is earned back slowly, so each first piece spent what had been earned, and a batch of several pieces could never end.
The site now keeps the pieces that are left, and goes on with them. The test is `office::a_deposit_that_ran_out_of_quota_goes_on_where_it_stopped`. Both tests failed before the fix.

**Each request queued a try of its own, which outlived its reply.** While deposits were refused, each try sent half a megabyte twice. With 200 callers the site took 86 single requests a second,
each after more than two seconds, and its trail had not been witnessed again 40 seconds later, which the cancellation of a list waits for. Now all who wait share one try, and no reply tries while deposits are refused.
The same run then took 886 a second, and the trail was witnessed within a second. That was measured once each, on a busy machine. `deposits::tests` in `crates/api` guards the sharing.

## What held

With the fixes, a site deposited an older trail of 600,000 events in four seconds, took 1,081 single requests a second from 200 callers, and had the whole trail back seven seconds after losing its disk.
It held 430 MB at the most, since it takes all its deposits back at once. A site that loses events which it could not deposit marks a gap (`office::events_that_could_not_be_deposited_are_missed`).

Reading found no fault in the order of a backup and a mirror, the recovery log's spares, the loads' turn in a storm, the audit of a removed hospital, the promises of memory or the detached checkpoints.
Nor did it in the base that serves while a member loads: it shares the newest version's lease, which is checked after each answer, and a site does not sign that it has left an older version until its slow member is let go.
None of these was attacked with processes.

## The tests that were changed

- `registers::a_gap_is_marked_when_no_copy_has_the_events_and_only_then`, the three in `drafts::`, the console's test of a gap and `test_a_restore_joins_the_old_trail_with_the_new` keep every assertion.
  They are given a mirror and lose it, which is the case that they had before. They are as strict.
- Two tests that were *not* changed had lost their point, because the ledger now gave the cancellation back: `drafts::a_cancelled_list_that_a_restored_trail_brings_back_cannot_be_approved` and
  `drafts::a_cancellation_is_confirmed_only_once_the_ledger_would_show_its_loss`. Each now runs with and without deposits.
- The expected failures for the mirror, the storm, the notes, the lone disk and the removed hospital became tests that assert the same or more. That of a slow member only has a new name.
- `office::a_site_without_a_mirror_takes_its_trail_back_from_the_ledger` fails with the program of 583ee7f, and the two new tests of the recovery log fail if the spare is never read.
