# A form refuses, and never rewrites

**The problem.** 0.1 hashed the id's bytes. Tried as a privacy officer would, erasing `100234` at one hospital erased a stranger with
that number at another, with a valid certificate, and `P000016` typed for `p000016` was "complete" having erased nobody.

**Systems.** An identifier is now a system and a value. In the system `shared` the pseudonym is the keyed hash of the value, as before,
so no golden digest moved. In any other it is the hash of `0xFF`, the system, `|` and the value; no text has the byte `0xFF`. Whether a
bare id is shared or local is a founding term, because two nodes that differed on it would erase different people.

*Overturned in part: for a hospital that joined later, the system that is hashed is [made from its key](whose-ids-a-newcomer-has.md).*

**What a form does.** There were two ways to stop a misspelt id.

| | fold: `P000016` becomes `p000016` | refuse |
|---|---|---|
| the officer's typo | works | is named, with the rule |
| a pseudonym depends on | the key, and what the ledger says | the key |
| a twin federation, which has its own ledger | needs the same declarations to give the same model | needs nothing |
| an erasure while a recovery has left a hospital out | must wait, if that hospital may know the form | is accepted |
| two histories declare two forms | one id has two pseudonyms | an id may have either form |

Our first design folded, and refused declarations until every hospital was back from a recovery. That is not enough. A hub restored from
a backup shows no sign of it to a site that was down since before the backup. That site would hash `P000016` unfolded, while another
holds the patient under the folded hash, and the erasure would miss them. No rule at the hub can prevent it, short of waiting for every
hospital before the first load. With refusal there is nothing to miss: what is stored is what was written.
`forms_that_two_histories_declared_are_both_kept` in `crates/protocol` plays out that history.

The price is that a list whose zeros a spreadsheet has dropped must be mended by its sender.

**Why the first use still declares.** A form that came after a load could refuse an id that is held, and that patient could never be
erased. So the first load, erasure or link writes "any value" to the ledger, and goes on under whichever declaration won. It costs one
write for each system, ever. After that a site checks ids against what it has saved, without a hub. Any hospital may do this to another's
system, or a hospital that is down could hold up the acceptance of an erasure.

**Not done.** `tamsin init` takes no form. Declaring at start-up would still race another hospital's first use, so it would promise more
than the command does. Patterns use `regex-lite`, which matches in linear time, since one hospital's pattern runs at all the others.
