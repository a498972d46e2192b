# A recovery took every member's whole history, and began again whenever the operator asked

**How it showed.** `tamsin-lab chaos --hubs 3 --duration 3m --seed 770105` [failed `recovers` twice](../measurements/what-the-last-fixes-cost.md#chaos-at-the-briefs-size). With 40 hospitals and 105,000 requests, a recovery was not over after 300 s.

**The causes.** Each member sent its whole sealed copy of the history, 30 MB by then, and the leader dropped all but the first. Worse, every `tamsin recover` made the site hang up and begin again.
The command gives up waiting after a while and says to try again, which the run does every five seconds. So a recovery could end only if each site in turn got its whole history through between two tries.

**The fix.** A site offers the names of about 8,192 copies, and sends those that the leader asks for (`site/restoring.rs`). The leader asks for every name of which no sound copy has arrived,
so a copy that only one member has is taken, and a forgery or an empty promise suppresses nothing. Members all begin at the same moment, and so offers wait, oldest first, while two members are sending
(`hub/leader/taking_back.rs`). One member that is slow, dead or lying delays nobody. Two delay each batch by two seconds at most.
A consent that is repeated leaves the session alone, and one that comes after the site has vouched only sends the vouch again.

**What a profile then showed.** With that alone, a run on an overloaded machine still took over three minutes for one recovery, most of it after the halt, when each of the leader's writes took two to four seconds.
A recovery opens every erasure again, so all clients ask about all of theirs. Lookups had 39% of the leader's time, welcomes 25% and overviews of the network 16%.

- A write could take lookups of 130,000 erasures, and worked them out even if their callers had given up. Long lookups now wait apart from other calls. A write takes about 8,192 erasures' worth, each site's newest first, and one that has waited 8 s gets 503.
- Each `tamsin recover` after the halt made every site fetch its whole roster again. A site that is in session now waits for its next lease, which shows that there is nothing to recover.
- Every status went through all open erasures. Only the overview of the network and the list of erasures do that now, and in a second profile that overview had 72% of the leader's time, five times a second.
  With over 2,000 erasures, its counts (`owed`, `blocked` and the waits) now serve for twenty times as long as they took, up to a minute (`hub/src/tally.rs`). Who belongs and who is away are always current.
- Found by reading: every member fetches the new history, and the leader sealed it anew for each that was not in step with another. It now keeps its last 128 full pages for 30 s.

**The tests.** `taking_back.rs` and `lookups.rs` in `protocol/tests/leader`, and `copies::members_that_fetch_the_history_one_after_the_other_share_its_sealing`.

**The cost.** The wire has a new format, and a batch takes a second round trip. Each member still reads its whole history and sends 12 bytes for each copy, about an eighth of the copy.
The kept pages take about 35 MB of the leader's memory. A leader that takes over during a halt asks for the history once more. A member that returns after the halt sends all of its own.

**What we did not do.** Digests of ranges would save the names too. But members cut the history into pages at different places, and a page puts its links, requests and completions in turn, so no two members' ranges are alike.
