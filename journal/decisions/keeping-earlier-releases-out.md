# How is an earlier release kept off newer folders?

**The problem.** [Ancestry](which-copy-is-newer.md) gave frames a second format, in segment files that kept their names. A release wipes whatever in a segment is no intact frame, since it may be an erased patient's.
So an operator who went back to 6881317d or 9c4fe45 after a bad upgrade lost every patient who had been loaded since, on the mirror too. Those programs cannot be changed, so the guard had to be something that they already refuse.

| option | why not, or why |
|---|---|
| A line in the changelog | That was the state of things, and it prevents nothing. |
| A higher `format` in the settings file | A node writes only to `data/`, and a backup or a mirror travels without the settings. |
| A further file in `records/` | It guards no hub, and the old message tells the operator to move that very file away, after which the wiping begins. |
| **A suffix on the owner's mark** | Both releases refuse a `written-by-` file that does not end with their key. They check it before they open anything else, in a site's `data/`, its mirror and a hub's `data/`. |
| **New segments named `v3-`** | It guards a `records/` that was copied alone, and a folder whose mark could not be written. Only the process that made a segment appends to it, so no old segment gets a new frame. |

We use both of the last two. The old refusal says that the mark does not match `identity.key`, which misleads. So the suffix is a sentence, `.needs-a-release-that-reads-format-2`, which the message then shows.
This release refuses a higher number in plain words, so the next change of format only has to raise it.

**What we saw.** Each release's archived federation was upgraded, loaded and erased from, and then that release's real program was started on it. Every file's bytes and time were compared before and after.

| folder | both releases | changed |
|---|---|---|
| A hub's `data/`, and also that of one of three hubs in a new federation | exit with 1 | nothing |
| A site's `data/` and mirror, with the recovery log, the copies and the trail | exit with 1 | nothing |
| The mirror, with an empty `data/` | exit with 1 | their empty mark in `data/` |
| The same without the mirror's marks | exit with 1 | their empty marks |
