# Which limits have no fix, and why?

In each of these, two different pasts leave the running nodes with the very same bytes. A rule must then act alike in both, and is wrong in one.

## Every copy is lost at once

A request is in the ledger and at every member, and records are at their site and in its mirror. If all of a thing's disks are lost together, what is left is the same as if it had never been sent.
Nothing can bring it back. It is missed only if [the site's machine still remembers](../bugs/witness_ignores_erasures.md) that it acknowledged something, which a reboot ends. More copies make that rarer, but any number can be lost.

So keep hubs and mirrors apart, and keep the requests and the records at their sources. Sending either again is harmless.

## The only copies are at hospitals that a recovery leaves out

This [has since been fixed](../bugs/recovery_without_one_of_two_denies_its_request.md): a recovery answers nothing while the hospitals that it leaves out may have the only copy of a request or a link.

What is left is the hospitals' own decision. If they end that wait by removing such a hospital, the others have the same bytes as if its last requests had never been sent. Nothing completes meanwhile, and what the hospital kept takes effect when it runs again.
Until then the patient of such a request serves. So after such a removal, send that hospital's latest requests and links again.

## Only a clock could order a link

Take two histories that no running hospital has both seen. One has a link, made while a hospital was unheard, and the other a request. Either may have come first, and if a clock was wrong, both pasts leave the same bytes.
In one the link must be followed. In the other it came after the request, and must wait for a person. The ledger knows the order only if it took the request itself and has not started cold between that and the link's return.
Otherwise it [leaves the link in a draft](../bugs/clock_orders_two_histories.md), since an erasure cannot be undone. The same holds for a restoration and a withdrawal that it had not seen.

So read the drafts after every recovery, and approve those that are right.

## An earlier release linked two hospitals' numbers

This has [since been fixed](../bugs/old_link_erases_stranger.md).

Take two pasts. In one, two hospitals share a register that both exports call `MRN`, and their patients 5 are one person. In the other, each has its own register of that name, and they are strangers.
[An earlier release](../bugs/fhir_local_system_name_joins_hospitals.md) confirmed the same links in both, and kept nothing of the exports but keyed hashes. The erasure of one must take the other in the first past, and must not in the second.

Making every such link a draft only moves the error: a link that was confirmed is then not followed, and its patient goes on serving. It would also have to be every link of every earlier release, since a vendor's URI and a merge
from another server look like any right link. The hospitals' operators alone know which past is theirs.

So after the upgrade, load each full export again, which lists the links in doubt.

## A hospital whose roster is unknown has lost its keys

A hospital that never started, or that a recovery left out, may hold anyone. The others see the same whether its disks are destroyed, or are sound and out of reach with the patient on them.
Completing an erasure would be false in the second case. Only that hospital's signature can tell the two apart, and without its keys it has none.
[A vote cannot stand in for it](../decisions/approvals.md#why-an-unknown-roster-cannot-be-written-off), since the voters know no more than the hubs.

That argument stands, but its conclusion is older than `unsure_sites`. Such a roster [can now be written off](../bugs/hospital_without_keys_keeps_every_erasure_open.md), and completions say that the hospital may have the patient.

## An id was stored with padding that nobody tries

Earlier releases stored ids with outer spaces, and kept only their keyed hashes. A site [tries about 250 spellings](../bugs/trimmed_id_misses_padded_records.md) of each id that it is given.
But the mixtures of spaces and invisible characters that fit in 128 bytes are too many to try, and a hash that was not tried looks like any stranger's.
Nor can a site try anything for an id that it is not given: a link, an erasure or a waiting list from before the upgrade holds only the hash of the id without its spaces.

So send the patient index and the earlier requests again after the upgrade, which gives the ids. Link any odd spelling to the plain one with `POST /v1/links`.

## A site's disk was never set against a whole ledger

A site [stamps its folder](../bugs/records_lost_with_the_ledger_are_not_missed.md) only once every member is heard. Take two pasts. In one, a hospital starts for the first time. In the other it has loaded records,
and then lost its disk while the hubs went back to before its start. In both it now runs while some member is unheard, and then meets a recovery. It has the same bytes in both, and the ledger that could have told them apart is lost.
The members keep no count of each other's records. So it either says `records_missing` in both, or hides a real loss. It says so. A folder that was moved, restored or upgraded is in the same position, since it may be an old copy.
So is a machine that was rebooted, since one that is started from a snapshot of its disk looks just the same.

So send that hospital's records again, and then run `tamsin missing --write-off-all`. The flag [does not return](../bugs/written_off_loss_returns.md).

## A hub is resumed from a snapshot of its memory

This [has since been fixed](../decisions/a-hub-that-is-resumed.md) for most federations. It remains with two hospitals, since each must go on while the other is down, and a resumed hub whose clocks show no pause cannot tell that from the other's knowing better.
A fenced patient can then serve again, and an erasure can complete without a holder whose enrolment was lost, until the other hospital is back.

So never resume a hub with its memory. Boot it from the disk.

## The last hospital returns to a hub that was paused

Every site is down, and the hub stands still for longer than a lease. One hospital then returns, and the others stay down. In one past, nothing happened meanwhile. In the other, a copy of the hub ran on another machine with the other hospitals.
It took a request, waited out the first hospital's lease, and completed the erasure, as promises 20 and 52 demand. Then that copy and those hospitals died.

No message of the second past reached the paused hub or the first hospital, so both have the same bytes and clocks in either. Promises 20 and 73 demand a prediction in the first past, and promise 16 forbids it in the second.

| what might tell them apart | why it does not |
|---|---|
| The hub notices that it was stopped by a signal, or that its machine ran on. | That says nothing of a copy elsewhere. `tests/test_without_keepers.py` makes the second past with the very same signal. |
| The hub reads its witness. | A copy on another machine writes to another one, and a snapshot of the memory takes the witness back too. |
| No fence is written until every hospital has signed. | One dead hospital would keep every erased patient in service, which breaks promise 20 far more often. |
| The hospital serves only what it has trained itself. | The fenced patient may be its own. |

So the hospital waits. Start another, or run `tamsin recover --nothing-restored`. [A script](../../tests/known_bugs/ledger/last_hospital_gets_no_lease_from_a_paused_hub.py) shows the wait.

## The hubs have lost every entry, and their memory

We argued that this cannot be told from a first start. That was wrong, and it [has since been fixed](../bugs/emptied_hub_and_site_store_erased_patient.md), except for hubs that are rebuilt from the very folders that `tamsin init` made, while their permit lasts.

Take two pasts. In one, the federation starts for the first time, and one founder is late. In the other it has run, and the hubs and a quorum of the founders are rebuilt from their new folders on new machines, while that founder is down.
Every running node has the same bytes and the same time in both. A first start must store records without its late founder, and with no further step, so it stores them in the second past too.
A mark outside the folder goes with the machine, and a shorter permit only moves the limit. Waiting for every founder or for a command would close it, at the price of breaking every founding that follows our guides with a hospital late.

So leave `data/` out when you rebuild a hub from its new folder. [A script](../../tests/known_bugs/ledger/hub_rebuilt_from_its_new_folder_begins_anew.py) shows the rest.

## Most hospitals close before they are removed

One of three hospitals removes the other two, which are silent. In one past they have closed. In the other they are only cut off, and will later recover a lost or restored ledger without the first, as any two of three may.
The first hospital and the hubs have the same bytes in both. If they acknowledge a request, then in the second past the two know neither of it nor of their removal, and serve its patient while a copy survives.
Those two in turn have the same bytes as if the first had simply died. So either a minority never goes on by itself, or no recovery may ever leave a hospital out. We keep the recovery, and `wait_for_all_sites` lets an operator [choose otherwise](../../docs/guides/runbooks.md#too-few-keepers-are-saving).

So remove each hospital as it leaves. [A script](../../tests/known_bugs/ledger/most_hospitals_close_before_their_removal.py) shows the wait.

## A site is paused, and all its clocks stand still

A lease is judged by `CLOCK_BOOTTIME`, which runs on while a process is stopped or a machine sleeps. A hypervisor can stop that clock too. The hubs then wait out the lease and fence an erasure,
while to the site no time has passed. A site [now ends its lease by the hardware clock and the wall clock too](../decisions/a-site-whose-clocks-stand-still.md). If those have stood still as well, it can answer from the old version for what is left of its lease, which is 27 seconds at most by default.

The site cannot tell this from not having been paused, unless it asks a hub for each prediction, and then it serves nothing whenever a hub is slow. The hubs cannot tell it from a dead site,
unless a fence waits for every hospital, and then one that is down keeps every erased patient in service. Leases exist to avoid both.

So have the hypervisor keep a guest's clock running, or stop the site before its machine is paused.

## A stranger carries an erased number

Since [charts are compared](../decisions/a-number-is-evidence.md), this concerns only a stranger whose chart does not contradict the erased one.

A new Patient has a number that is erased. In one past, the erased person has been registered again, and must be suppressed. In the other, the number was mistyped or given out again, and its carrier is a stranger.
An erasure leaves only keyed hashes of ids, so no date of birth is left to compare. [Doubting every such number](../bugs/split_export_joins_strangers.md) refused the export whenever an erased person came back.

So load with a token that may not erase. The link is then a draft, which a person decides.

## An earlier release kept one list for each pair

This flag [has since been replaced](../decisions/a-number-is-evidence.md).

`--fhir-dropped-ids withdraw` parts two dropped identifiers unless a list that does not name their Patient has joined them. An earlier release kept only the first list of each pair, and a mark if there had been more.
A second list may have been the same wrong chart with one more number, or a patient index that rightly joins the two. Both leave the same bytes. Nor can a list be [put together again](../bugs/withdraw_leaves_strangers_joined.md) if other lists came first on its other pairs.
The command then leaves the link.

So if a Patient that an earlier release loaded drops two identifiers, preview one of them, and withdraw their link yourself if they are two people's.

## The labels are all that says whose a stay is, and how it ended

A file of labels has no versions, so [an older one](suspects-clients.md#an-older-file-of-labels) and a corrected one are the same request. To refuse every changed label would refuse the daily case, in which a patient has become septic.
Likewise, if a stay has no subject, or [one that names no Patient of the exports](../bugs/fhir_stay_filed_under_stranger.md), right labels and wrong ones look alike.

We were wrong that the first has no fix: [a site now knows labels that it has replaced](../decisions/old-record-or-correction.md). The second [now needs the operator's word](../bugs/stay_without_a_subject_is_stored_under_a_stranger.md).

## A case reference quotes a very short id

`DSR-2027-42` may quote the patient `42`, or be the year's forty-second case. The text is the same, and [a list of many such ids](suspects-clients.md#a-case-reference-with-a-five-digit-id) would be refused under almost any reference.
An id of up to four characters is therefore refused only as the whole reference.

So put only a case's own number into a reference, since it is kept for good.

## A table has one stay under two patients

A record's key includes its patient, and an encounter's id need only be unique for that patient. So the table of a hospital that has moved a stay is, byte for byte, a valid table of two patients who each have a stay of that name.
No rule can refuse the first and load the second. The site [reports the likely ones](../decisions/one-stay-under-two-patients.md).

## A copy is from before a write-off

A backup has an hour, the disks are lost, the resend lacks the hour, and the operator writes it off. Either the hour had been removed, or the source has only lost it. The note of a removal went with the disks,
and the ledger's checksum cannot show it once any other row has changed. When the backup returns, dropping the hour may destroy its last copy, and keeping it may revive a wrong one. The site keeps it, and says `records_missing`.
It [keeps the hour out of the model](../bugs/copy_from_before_a_write_off_is_trained_on.md).

## Two histories have corrected one hour

Every node goes back to a backup, so the second history knows nothing of the first. If its clock went back too, the same files result whichever was run first.
The site then [keeps the value that the present ledger confirms](../decisions/which-hour-is-newer.md). It also [raises the alarm](../bugs/correction_is_dropped_after_a_clock_went_back.md).

## A FHIR deletion comes without its Observation

A `deleted` file has only the Observation's id. A site could keep all such ids in a list of its own, but would not know whose each is, so no erasure could take a patient's out.
The command therefore exits with 4, and nothing is confirmed of the deletion.

## A standby has not heard of its hospital's removal

A site starts where it reaches no hub. In one past the network is down, and promise 80 has it answer from its standby. In the other its hospital was removed meanwhile, and promise 54 has it refuse.
No message has reached it in either, so its disk and its clocks are the same. A standby that expires would only move the error, to the outages that outlast it. The standby learned from public records alone, so no patient of the federation is in it.

So stop a removed hospital's site.
