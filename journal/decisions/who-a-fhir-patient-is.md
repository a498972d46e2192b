# Who a FHIR Patient is, and what a person's certificate holds

*The choice of key below is overturned in part: [a `Patient.id` is never a shared id by default](whole-stays-from-fhir.md#whose-number-is-a-patientid).*

After a FHIR import, erasing by the patient's `identifier` removed nothing, since records were kept under `Patient.id` alone.

## Which id keys the records

| option | why not, or why |
|---|---|
| the record number in `identifier` | A Patient may have none, or several, and a merge changes it. The same stay would then be stored twice. |
| always a system of the server's own | Nothing can collide. But erasing the bare `Patient.id` would find nobody, where ids are the shared numbers. |
| bare, or its own system, guessed from each export | The guess can differ between two exports, and a wrong one is silent either way. |
| **bare, unless `--fhir-id-system` is given, and refused where the export shows a danger** | The key is stable, and a person decides the doubtful cases. |

A bare `7` cannot mean both the server's Patient 7 and record number 7, so no default suits every hospital. What remains: a hospital
whose server counts from 1, whose export lacks its record numbers or has them under a system not declared as its own, and which also
loads CSV files under numeric record numbers, gets a warning and no refusal. The command cannot see those files.

## Which identifiers are linked

A wrong link erases a stranger for good, and a missing one can be added later, when it opens a request of its own. So doubt means
leaving it out and saying so. Former numbers are linked, although FHIR calls them no longer valid, because that is where the records
from before a merge lie. The limit of 64 identifiers stops a placeholder on a ward, but not an insurance number on a family of four;
hence the look at types, and at who else in the export carries the number.

## The certificate

One whole certificate for each identifier, bundled, would have repeated the head and every site's signature, and had a clean version
and a fence for each. Instead those are shared, and only the request, the roster proofs and the holders' attestations are per
identifier. Each holder's slot is checked against that identifier's own request: after a late link, it may have been cleaned for an
earlier request and never again. The request's `linked` flag is what keeps a hub from leaving the person out.

An audit with `--certificate` used to retrain the shard of the erasure's id. For a linked person that id may belong to another
hospital, so the audit would have passed on a shard that never had the patient. It now takes the identifiers that this site held.
