# A second attack on links and recoveries

Somebody who had not written them read the fixes for [clocks](../bugs/clock_orders_two_histories.md), [keepers](../bugs/withdrawal_lost_with_both_keepers.md), [cancellations](../bugs/repeated_cancellation_is_not_found.md),
[identifiers that an erasure has yet to reach](../bugs/linked_id_waits_at_a_recoverys_end.md) and [the taking back of a history](../bugs/recovery_takes_every_history_back.md).

## What broke

Each is fixed, and has a test in `crates/protocol` that failed before.

| what happened | why | the test |
|---|---|---|
| With half the members unheard after a cold start, a site still stored records of patients whom it had enrolled, though the ledger might lack their erasure. | One fix refused the call with which such a load began, and another gave that load a new call. The test sent the old one. | `doubts::nothing_is_served_or_loaded_after_a_cold_start_until_most_members_are_heard` |
| A recovery erased across a draft. The link had been withdrawn before the request, and was restored after it. | The new restoration also cleared an old one whose clock had been ahead. `Remark::Overruled` now has a position. | `lost_links::a_late_restoration_does_not_let_a_recovery_cross_*` |
| A link stayed a draft though a word had returned that was surely older than the request. | A word in doubt had come first, so the second was not taken for news. | `lost_links::a_link_that_waits_for_want_of_an_order_*` |
| A link that was made in doubt became a draft when it returned, with every clock right. | The order was known: what returns is older than the last cold start. A remark is now dated by that. | `lost_links::a_link_from_a_time_of_doubt_*` |
| So did one whose request was held back when the ledger was lost. | Nothing noted that the request had seen the link. `Remark::Precedes` does, in the leader's next writes. | `copies::it_does_so_if_the_ledger_is_lost_while_it_is_held_back` |
| Cancelling an approved draft was confirmed. | Another part of the same list had been a draft of the same name, and that one was cancelled. | `drafts::a_cancellation_is_not_confirmed_again_*` |

They cost one remark for each link from a time of doubt that a request is held back from. No release has written the remarks that changed.

**What is still a draft.** If a cold start lies between a request and a link's return, the link may have been made between the two, and only a clock could tell. The same holds for a link and a request that both
return from different histories. A restoration that had not seen a withdrawal from a time of doubt is left to a person too. [A later reader](the-link-models-allowances.md) says which of these have a fix. By reading, a recovery that brings back a second draft and its approval in one call lets that name be cancelled again, which changes nothing.

## The simulator

With crashes, swapped disks, wrong clocks and both kinds of rollback, six of 10,000 seeds failed. `links_outlast_many_rollbacks_with_wrong_clocks` has them.

- In 11175 the ledger was wrong, as in the third row above.
- In 14265 and 14981 the model had forgotten at a rollback who had been erased as one person.
- In 14955 a returning restoration made an older link stand again. The model did not count that as a link's return, after which an erasure may step back.
- In 15443, of a later run, a link and its withdrawal returned in one entry. The erasure stepped back for the link, and the model looked only at the entry's end.
- In 13507 a clock put a plain link before a withdrawal and a restoration that were truly earlier. No ledger can tell that from a link that was withdrawn, so the model now excuses it, but only if the clock or the epoch went back.
- 16585 is the reverse: a plain link whose clock was ahead stands through a later restoration. The model excuses its standing, and still forbids any erasure across it.

Seeds 10012, 12155, 13545 and 13964 had failed in the same mix some commits earlier. That code passes them with these corrections of the model alone.
The [planted bugs](../../docs/planted-bugs.md) that the seeds with links must catch are all still caught, though `ignore-the-position` in only two seeds.

The model no longer allows a draft for a link that returns before the next cold start. It still allows one for a request that comes back, if a rollback lay between the two.

## What held

By reading: offers of copies, pages that are sealed once for several members, the queue of long lookups, the count of keepers, and old pairs. A preview of an identifier that is held back is refused, by the lookup that it makes.

## The tests that those fixes changed

| test | verdict |
|---|---|
| `a_link_that_no_other_member_could_save_is_not_confirmed`, `a_withdrawal_stands_while_one_keeper_is_left_out_*` | As strict. Each demands 503, and then the old outcome of the call that was confirmed. |
| `a_withdrawal_yields_to_a_restoration_that_has_seen_it` | Sound. The old test demanded an erasure that only a clock supported, which another test now forbids. |
| `while_two_members_are_away_a_linked_identifier_stops_serving_*` | It had stopped demanding that its withdrawal be confirmed, and does so again. |
| `a_restoration_from_a_lost_history_whose_clock_was_ahead_*` | As strict. Its withdrawal can no longer be confirmed, and must stand all the same. |
| `a_recovery_keeps_the_order_of_links_and_requests` | As strict. The link gets 503, and every later check is unchanged. |
| `a_request_outlives_the_ledger_and_the_site_that_took_it_*`, and the wait for a linked identifier in `tests/test_office.py` | As strict. Only their preparation changed. |
| `a_member_does_not_give_back_a_history_that_the_ledger_has_again` | Stricter: no copy, where it was fewer than half. |
| `a_request_covers_a_confirmed_link_while_two_members_are_away` | It demands 503 where it demanded an erasure. That erasure could purge a stranger, and the outcome once the members return is checked. |
| The simulator's allowance for a link that an erasure has yet to cross | Sound. It needs the true order, the state `accepted`, and a refusal of the other end. |
