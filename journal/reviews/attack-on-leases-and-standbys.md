# An attack on leases, stops, the gate and the standby

A reader who had not seen the authors' reasons attacked changes of the lease, clean stops, elections, versions whose members travel apart, the touch that runs beside a write, and the standby model.
The federations had one to four hospitals, on a machine whose processors were saturated. Each fault below was reproduced twice on real processes.

## What broke

| fault | how it showed | cause | what was done |
|---|---|---|---|
| `fenced` was false. | One of two hospitals gave the last approval for a lease of ten minutes while the other was down. The ledger was lost, and recovered without the first, which was cut off. An erasure was fenced by the old five seconds, and that hospital went on serving the patient. | A longer lease waited for a quorum of the keepers, which with two hospitals is one. | Both must now save the change. One case [stays open](#what-stays-open). |
| `complete` was false for a standby. | A hospital trained its standby on its own export, and later loaded one of those patients under the same id. The erasure completed, and the standby went on answering. A readmission got past the check, and so did the very same file if its hours had under twelve values. | Loads were compared with the standby by values alone, although the promise is about patients. | The file has a keyed hash of each id, and loads of those ids are refused. The hashes are no part of the version. |
| The same, by another route. | Any load got past while `standby.json` was unreadable, and the standby returned once it could be read again. | An unreadable standby was taken for none. | Loads are checked against the last sound one. |
| Strangers stopped a hub's archive. | Idle connections at etcd's peer port took all 1,024 descriptors of a hub, which then could not open its archive. The same connections at its port for sites did no harm. | The gate moved that port into the hub's process, without the bound that its other ports have. | Beyond 128 connections without a certificate, the oldest is closed. |
| The shortest lease refuses half the predictions. | At 100 ms, a healthy federation refused 172 of 343, and 205 of 382. At 300 ms it refused none. | Leases ride on a heartbeat of 150 ms. | The guide says so. The bound is that of a founding too, so it stays. |

In each of the first four, a new feature leaned on a guard that was made for something slightly different: a quorum for noticing a loss, a check of stays, and the limits of another process.

Refusing ids has a price. If public records number their patients as the hospital does, an honest load gets 422. The installation already refused such ids, and the guide now says to give them a prefix.
At first we rejected refusing every load while the standby is damaged, since an optional model should not stop a hospital's records. That left a site which starts with a damaged file checking nothing, and it was the wrong trade:
a refused load can be sent again after one command, while a patient in a restored standby can never be erased. Such a site now answers loads with 503. One that has read the file soundly since it started goes on checking against that reading.

## What stays open

If the other hospital goes back to a backup together with the ledger, no node that takes part in the recovery knows of the longer lease. To them, that past is the same as one in which nothing changed.
The only safe rule would hold every fence for an hour, the longest lease there is, after each recovery that leaves out one of two hospitals. That would also delay federations that never changed their lease, and it was not built.
That guess was wrong, since a restored site knows that it may have forgotten something. The case has [since been fixed](../decisions/what-a-recovery-may-assume.md#a-lease-that-only-the-absent-know-of).

## What held

- **Random faults.** Four hospitals and three hubs trained `mlp`, with and without a base, and two sites had links of 0.3 and 0.5 Mbit/s. Nodes were stopped, killed, frozen and cut off, and the lease moved between 3 and 20 s.
  In four runs with 453 erasures and 54,420 predictions, no fenced contribution served, no version gave two risks, every risk that lacked a tenth of its shards had its warning, and every erasure completed. Two of the runs had the touch beside a write.
- **The guide's table of stops,** under a lease of ten minutes. That included a stop that no hub heard followed by three crashes, and a site and the leader stopping together. A copy that crashed, restarted and stopped did not give up its original's lease.
- **Three hospitals,** of which the two that knew of a longer lease were left out of the recovery. No request was acknowledged.

The negotiation of formats, the gate's filter of repeats and a hub's catching up over a narrow link were only read.

## The changed fault tests

The changes to the simulator, the chaos faults, `tests/test_narrow_link.py` and the tests of the leader and of the federation were as strict as before, with two exceptions.

- The test that links which never take their version hold up no erasure had gone with the old pacing, although the new pacing has such a wait too. It is back, in `rounds.rs`.
- The standby's judge excused a removed hospital's answer by any loss of its disk, even one after that answer. The loss must now come first.

The test of a hospital's bad contributions now sends its part inside the offer, so it no longer takes the route of a member.
