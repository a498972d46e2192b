# Splitting `protocol`, and dividing `State`

`crates/protocol` had grown to 41,000 lines: the messages, the ledger's state, the hub's rules and the site's.
Nearly every crate uses it, so a change to one of the hub's rules rebuilt the learners and the record store too.
Nothing kept a site's rules from reaching into a hub's, and five of their files did, for one constant.
`State` had 56 fields, and any of some forty files could change any of them.

Three commits moved code, and changed no rule:

- "Split the protocol crate into protocol, state, hub-rules and site-rules"
- "Move the list reader into a crate, and the workflows out of routes/"
- "Divide State into six parts, each with a folder"

## The crates

| crate | lines in `src/` | was | uses, of these | crates of `tamsin` that a change rebuilds |
|---|---|---|---|---|
| `protocol` | 10,737 | the rest of `protocol/src/` | | 21 |
| `state` | 13,483 | `protocol/src/state/` | `protocol` | 7 |
| `hub-rules` | 12,710 | `protocol/src/hub/` and `overview/` | `protocol`, `state` | 4 |
| `site-rules` | 5,260 | `protocol/src/site/` | `protocol` | 6 |
| `lists` | 2,380 | `api/src/list/` | `protocol` | |

The last column was counted before `lists` existed. The scripted tests of the leader are now in `hub-rules/tests/leader/`.
Older pages of this journal still name files by their old paths, except in links. Nearly every file has kept its name.

`CALL_PATIENTS_MAX`, `STEP_PAIRS`, `Allowance`, `Precautions`, `RosterSnapshot` and the overview's types moved down into `protocol`.
So `proof`, `node`, `client` and the site's rules link none of the hub's rules, and `layering.rs` keeps it so.
Rust allows no method on another crate's type, so three methods that took a `State` became its own:
`may_lack_some_of`, `is_clean_sample` and `judge_application`.

We could have made every `pub(crate)` public. Instead a script made public only what the compiler reported as needed by another crate.

## What it gains

Each figure is the CPU time of an incremental build after a change to one constant, in the development profile.
"Before" is the commit "Halt for no request that comes while a site checks its trail".

| the constant is in | `cargo check --workspace`, before | after | building the leader's tests, before | after |
|---|---|---|---|---|
| the hub's rules | 25.7 s | 8.5 s | 31.7 s | 12.1 s |
| the site's rules | 28.7 s | 13.1 s | 15.1 s | 5.4 s |
| the state | 31.0 s | 16.5 s | 107.6 s | 55.4 s |

By the clock, the checks fell from 13–17 s to 7–12 s, and the builds from 13–38 s to 5–24 s.
These are single runs, with eight jobs, on 32 cores that had a load of about 50. So they show roughly a halving, and no more than that.
A change to `protocol` itself still rebuilds nearly everything.

We did not measure the program's speed. A call between two of these crates is less likely to be inlined than it was within one, which could cost the leader some time.

## The parts of `State`

Our first plan was one folder for each part, with its fields and with all the methods of `State` that are mainly about it.
That would have made the fields private at little cost. But `State` imports each part, and those methods import `State`,
so every folder would have been in a circle of imports, which `circles.rs` forbids. We kept that test, since the circle is real:
filing a draft reads the erasures, the links and the vocabulary, and belongs to no one part.

So there are two layers. The parts know nothing of `State`, and the methods that combine them are in `across/` (5,259 lines).

| part | lines | private fields | fields that `across/` still changes directly |
|---|---|---|---|
| `log` | 96 | 5 | none |
| `federation` | 262 | 9 | none, but `member_mut` hands out a whole member |
| `serving` | 293 | 6 | `lease`, `lost_leases`, `reprieves` |
| `erasures` | 2,213 | all others | `addenda`, `judges_in_steps`, `has_holds` |
| `persons` | 1,683 | 4 | `links`, `long_requests`, `drafts`, `draft_ids`, `reused_draft_ids`, `set_aside`, `position_times` |
| `recovery` | 411 | 10 | `earlier_completions`, `held_earlier`, `last_era`, `guards`, `keepers_word`, `unknown_losses`, `unexplained`, `sites_with_unexplained_numbers`, `unshown_trails` |

We could have hidden the last column behind methods that return `&mut`. That would only have looked like ownership, so those fields are plainly `pub(crate)`.
`State` has one more field, for what `legacy/` keeps. The two rules of who is one person are in `identities/`, since both `across/` and `legacy/` use them.

A hub stores the state's fields by position, and their order has changed. That falls within database format 19, which no release has written.
A hub that finds an earlier format replays its ledger, as it would have anyway.

## What is left

- The fields in the last column need methods that state their rules, above all `set_aside`, `addenda` and the three tables of drafts. That is no mere move.
- `State` still offers its several hundred methods as one list. Callers do not ask a part.
- The crates are larger than we had planned (9,000, 11,000, 12,000 and 4,600 lines), since nothing was deleted.
- Four files that declare no route went from `api/src/routes/` to `api/src/workflows/`. They take the `App`, so they cannot move into `office`, and the simulator still runs none of them.
- `routes/export_lines.rs` and five files in `routes/registries/` declare no route either. Four of the six call into files that do, so moving them would make a circle, and the other two stay beside them.
- `lists` uses `office` for one type, `Mismatch`.
