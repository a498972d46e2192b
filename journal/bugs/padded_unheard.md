# An erasure missed an id with outer spaces after a recovery without its holder

**How it showed.** A hospital had stored `A1  ` under 9c4fe45. After the upgrade the ledger was lost, and recovered `--without` that hospital. `A1` was erased meanwhile.
When the hospital came back, the erasure was `complete` and `not_found`, and the records were still held.

**Cause.** A site [finds other spellings](trimmed_id_misses_padded_records.md) by asking the ledger which of them it knows, and this ledger had lost the holder's roster. Nobody can look again later, because no id is kept.

**Fix.** The ledger notes each member whose roster was whole at the end of a survey. The releases that stored such ids held no surveys, so that roster has them all.
While a recovery goes on without a member that lacks this note, a site whose `padded_id_width` is not 0 answers requests to erase and to link with 503, and names the member.

**Tests.** `identifiers::no_id_is_erased_or_linked_while_its_spellings_are_lost_with_the_ledger` in the federation tests failed without the fix.
`identifiers::a_backup_from_after_the_upgrade_has_every_spelling` shows that an ordinary restore refuses nothing.

**Cost.** Availability, in an upgraded federation whose hubs lost everything, or went back to before their first start with that member since the upgrade. No new erasure could complete there anyway, but now none is fenced either
until the member is back or removed. If it never loaded such ids, `padded_id_width = 0` lifts the refusal. Each such request asks the hubs one more question. The wire and the hubs' snapshots have new formats.

**What was rejected.** To erase all 250 spellings of each id would multiply every list, and could take a stranger whose link was withdrawn. To take the request and withhold only its acknowledgement would still end in a false `not_found`.
