# What may a recovery assume about the history that it has lost?

Three known wrong answers had one cause. A recovered ledger took the lack of a record for proof that nothing had happened: no longer lease, no older quorum, and no step of an open erasure.
Each now rests on a witness or on a receipt. The options below were argued, and only the chosen ones were built.

## A lease that only the absent know of

**The problem.** Two hospitals lengthened the lease from 5 s to 10 minutes. One went back to a backup together with the ledger, and recovered it without the other, which was cut off.
An erasure was fenced at once while the absent hospital went on serving the patient. `tests/test_lost_lease.py` showed that with real processes.

| option | what it costs |
|---|---|
| Every member must save a longer lease | Among 400 hospitals one is always down. It also does not fix this case, in which both had saved it. |
| A bound that is chosen at the founding, and always waited for | Existing federations have none, and their founding terms cannot change. A bound of 10 minutes would delay every recovery that leaves out a hospital. |
| The halt lasts an hour when in doubt | It stops predictions and requests too, although only fences are in danger. |
| Hide the fence until the doubt ends, as for missing links | `fenced_at` would later show a time at which the patient was still being served. |
| **Write no fence while in doubt** | Fences wait for up to an hour, which is the longest lease that can be approved. |

**The rule.** A longer lease is granted once four members or a majority have saved it. A recovery holds its fences if one member is away, and that many are either away or cannot say what their disks have lost.
Sites already reported the latter for their records, after a restore and after any reboot, so this covers a disk that was rolled back unseen. One intact hospital of two therefore recovers as quickly as before.

**Wrong guesses.**

- We first refused to write off an unknown loss during a hold, since the site would pass for a witness if the ledger were lost again. A test of whole processes does exactly that write-off, and failed.
  Now every site keeps a receipt for the start and the end of each hold, and a recovery continues one that has not ended.
- One of two hospitals can remove the other while it is down, and then be the only witness. So a hospital whose removal left one member must also save a longer lease. If it is gone for good, that federation cannot lengthen its lease.

A recovery that has also lost every record of a hospital's *admission* does not know that anybody is away. That is the limit that [every copy was lost](../reviews/limits-without-a-fix.md).

## A removal that no quorum had saved

**The problem.** One of six hospitals is removed, and a single site saves that before the ledger is lost. The recovery brings the removal back, so three of five may confirm requests.
If the hubs then go back to before the removal, their survey counts by six and may miss two of those three. The third can have gone back unseen.

| option | what it costs |
|---|---|
| Every survey hears one hospital more | Any number of removals can be lost, so no margin is enough. |
| The first keepers need a quorum of every membership that there has been | A federation whose founders have mostly left could never recover. |
| The configuration says which removals a quorum has saved | Released versions have stored configurations, whose encoding cannot gain a field. |
| **Each handover gives every site a receipt for the removals that it covers** | One receipt for each removal, saved once and sent with each welcome. |

Without that receipt, a recovered ledger counts the removed hospital when it names its first keepers. If every receipt is lost, the recovery only needs more hospitals.

At first a receipt counted only if it came before the keepers were named. In simulator seed 11504 it came later, so the handover went on counting hospitals that were gone, and erasures stayed `fenced` for good. A handover that is under way now drops them too.

## The steps of an open erasure

**The problem.** Keepers had a copy of each request and each completion, but only a head for the steps in between. So an open erasure was fenced and purged again, with later times.

| option | what it costs |
|---|---|
| Copy each identifier's own times | Whether a person counts as fenced also depends on drafts and on hospitals that are left out, so the copies could show a fence that no status had. |
| One copy for each entry that fences | A recovered ledger does not know which erasures that entry covered. |
| **The erasure's account has the times that its status reports** | One more copy at the fence, and one at the purge. |

Accounts already have [an order between histories](which-times-stand.md), so a step that nobody was told of gives way as a completion does. The copies travel in the pages that carried the heads, so no reply waits for another round trip.
In a storm of 2,000, the fence costs each keeper 17 bytes a request, of which 16 are the pseudonym. The purge's copy was not measured. An erasure that completes in the same entry needs neither copy.

Three things keep a returned step true:

- A fence carries a mark of the person's identifiers, and counts only if the recovered person has the same ones.
- A purge travels with the names of its holders. Any other holder gets an addendum, as it would have without the loss.
- Steps are adopted only during the halt. A ledger that has gone on without the request may be serving the patient.

**The certificate** used to state the times of the entries that it proves, which differ from the status after any recovery. Its summary now has the status's times.
If they differ from the proven ones, the hub signs them, and `tamsin verify` names both. A verifier accepts that only under a head from after a loss.

## What the checks then found

**The chaos judge had the old behaviour as a rule.** It forbade any `purged_at` while a hospital is left out, so three runs failed on purges from before the loss.
It now believes such a date as it does a completion's: if a client saw it before the loss, or if it is before the loss and no later lookup lacked it. The same three records pass.

We ran 11,500 new seeds that strike the keepers, from 100,500,000, 100,510,000 and 100,530,000 on. The aim was 50,000, which takes about 150 minutes of processor time. Three failed:

| seed | cause | what was done |
|---|---|---|
| 100530912 | The model. An addendum was open only for an identifier that another request was erasing, and the model took the whole erasure for incomplete. | It counts only the person's own identifiers that the addendum still awaits. |
| 100531294 | **The product.** A link was made, its withdrawal was lost, and it was restored. A request noted nothing about the restoration, since the first link still stood. After another loss the withdrawal returned, and the link became a draft. | A request also notes that it follows the last word of each list. |
| 100533233 | Probably the model, by a reading of the trace. In a halt, a link to a complete erasure returned some entries before the request for its other end. The model took the second entry for a step back, although the status stayed complete. | Nothing. The seed passes on later builds, so an exemption could not be confirmed, and it would make the model looser. |
