# Five million requests: etcd's size, a hub's memory, and its restart

All figures: 32-core Xeon VM, busy with other work (load average 50 to 240, so read CPU time before wall time). Three hubs and 40 sites;
5M patients enrolled, erased and attested 1,000 at a time by `crates/hub/examples/long_history.rs`; one run of
`scripts/measure-restart` for each row.

## etcd

The log is 550 MB and only grows, so etcd keeps just its last seconds and every hub keeps all of it in a hash-chained archive.
After writing the whole history in 94 s, etcd's database was 52 MB.

A hub that lacks trimmed entries gets them from a peer *through etcd*, since a hub has no port to spare. An emptied hub had the 550 MB
in 16 s, and single erasures meanwhile took 17 to 21 ms. I had not weighed enough that etcd keeps its last 5,000 requests in memory: every member grew
from 110 MB to 1.3 GB, and was still that large 40 s later. A direct link between hubs would avoid it, and is what I would build next.

## Restart and memory

| state | commit | full replay, CPU | restart from snapshot, CPU (wall) | leader's pause for a snapshot | peak memory after replay / restart |
|---|---|---|---|---|---|
| standard maps, cloned for the snapshot thread | efce184 | 131 s | 9.9 s (13 to 15 s) | 830 to 880 ms | 2,150 / 1,286 MB |
| copy-on-write pages; rosters stored with their hashes | 8b6b84b | 178 s | 4.7 s (6 to 7 s) | 8 ms | 1,061 / 982 MB |
| and an attested holder's entry shrunk from 42 to 16 bytes | cfafdbe | 132 s | 3.9 s (4.1 to 4.4 s) | 10 ms | 873 / 815 MB |

The 178 s ran at the highest load, and I did not repeat it.

The first row's pause is most of the second after which another hub takes over, and its clone doubles the memory. Forking the process, as Redis
does, would have left the types alone, but is unsound with threads; a second state kept only for snapshots doubles the memory for good.
Pages behind `Arc` (`protocol/src/state/paged.rs`) make a clone cost one count for each page. I expected them to bring memory under 1 GB by themselves, and they missed by 6%.
(The lists have since become `imbl`'s; [the maps are still ours](../decisions/libraries-or-handwork.md).)

A snapshot is due when the entries since the last took a second to apply. That bounds the replay directly, where a count of entries or bytes
would not: an enrolment costs far more than a manifest of the same size. It is used only if the ledger's hash chain at its log index matches, and only by the release that
wrote it, so an upgrade costs one full replay.

## What is not solved

The state is still all in memory. With 50,000 requests arriving one by one (8b6b84b), the hub had 55 MB after a restart, of which I put about 35 MB down to the history: 0.7 kB a request, for its
four entries and its version. Five million of those would need over 3 GB, and versions published for new records add to it. Full pages seldom change, so the next step is to
map them from the snapshot instead of loading them.
