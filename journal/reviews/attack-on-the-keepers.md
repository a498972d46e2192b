# An attack on the keepers

A reader who had none of the author's reasoning read the keepers' code and ran real processes against it: 3 to 11 hospitals, with one hub and with three.

## What broke

| what was done | what followed | the cause | the fix |
|---|---|---|---|
| Two of seven hospitals recovered a wholly lost ledger without the others. The hub's backup was then started with the other five. | An acknowledged request got 404 and its patient served. The erasure of a patient whom one of the two held completed as `not_found`. | The first keepers of a ledger needed nobody's word, though the ledger that it replaced had keepers. | A halt dismisses the keepers, and the first ones need most members. |
| Three of seven removed two keepers that were down, or one of four removed the other three. The hub was rolled back, in the first case with one keeper. | A removed hospital served a fenced patient. | A removal lowered the quorum that had to save that very removal. | A quorum goes by the group's size when it was named. |
| A list was cancelled while the other keepers were down. The hub and that site were rolled back. | The list was approved, and erased its patients. | The trail's mark did not wait for the keepers. A second try sent no mark at all, since the ledger had the first. | The mark waits, and every try sends one. |
| A proposal was withdrawn in the same way, and the hub was restored while its proposer was down. | A hospital was removed on the withdrawn proposal. | The reply waited only for the last *enacted* change. | Every such reply waits for the last decision. |
| Backups that 6881317d wrote were unpacked over two keepers' folders. | Both counted in a survey, and a fenced patient served. | Those backups have no stamp for the recovery log, so the present stamp survived. | A copied stamp in `data/` revokes that one too. |
| After the second fix, two of four hospitals closed for good and were removed. | Every request got 503, until the ledger was destroyed and recovered. 6881317d went on at once. | Nobody could complete the handover. | With `wait_for_all_sites`, the members that remain can. |
| A hospital that was no keeper failed to save one page. This was shown with the leader's rules alone. | It could replace no keeper until it reconnected. | It was sent no further page, and so never became sound again. | The page is sent again. |

The first four have one cause. A cold start used to wait for every hospital, so the asker's own saved head exposed any loss. Once a start could do without the asker, every exception to
"a quorum has saved it" became a hole. 6881317d was run against the first two, and waits in both. The simulator missed them because it only shortens the present ledger and never brings back
another history, and because its oracle lowered the quorum after a removal just as the code did. It models neither lists nor the trail.

## Two ways to stop a minority

The reader and the author fixed the first two at the same time, and differently.

- **The reader's way** refused any removal that would leave too few hospitals for the handover. It asked more of the first keepers only after a recovery, and then only that those left out could not end a survey: three of seven.
  It passed the 305 tests of the leader with none changed, and was not run in the simulator. It let two of four hospitals go on, and let founders start one by one.
- **The author's way,** which was kept, has one rule and no exceptions. It also closes a hole that the other leaves and that 6881317d has: an emptied hub and three emptied sites took themselves for a new federation,
  answered 404 for a complete erasure, and stored its patient again. Its price is that most sites must run before a federation's first load, and the dead end in the table.

No rule can let half the hospitals go on and also let the other half vouch for an old ledger. `wait_for_all_sites` gives up the second, and so it may allow the first.

## What held

The machine was heavily loaded by other work.

- Eleven hospitals and three hubs rebooted, with two keepers and one other hospital down. The rest served after 4.5 s. A linked erasure completed, its certificate verified and named the absent, and an absent holder was waited for.
- With a keeper frozen or emptied, the slowest acknowledgement took 0.14 s, and with a keeper's disk full 0.12 s. With four keepers killed it took 1.8 s. None was refused.
  In one of four runs, at a load average above 600 on 32 cores, the frozen and the emptied keeper gave 1.9 s and 1.6 s. That run had no phase without a fault, so the load is only the likely cause. The next had one, and gave 0.08 s without a fault and 0.09 s with.
- Nothing was missing after the ledger, three keepers and the asker lost their disks. Nor was any of 100,000 requests, taken while four keepers and the leader died, after the ledger, two keepers and the asker lost theirs.
- Nine hospitals that 6881317d or 9c4fe45 had founded kept 9,002 completions with their times, a link and a withdrawal, through the upgrade and the loss of the ledger and three sites' disks.
- Without a quorum, no request, link, approval, declaration, preview, lookup or certificate got through.

## What is left

- An upgrade from 9c4fe45 serves nothing until every hospital is heard or left out. One from 6881317d serves with a hospital late, but completes nothing until it is back. Those ledgers name no keepers, so nobody can speak for the late one.
- Without a quorum, the counts in `/v1/network` and a holder's own audit trail include erasures that no keeper has saved.
- Without a quorum, one unsaved step makes every lookup and certificate get 503, even those of erasures that were saved long ago.
