# A disk that is not mounted

**The problem.** A missing file counted as wiped, and a missing mirror as an emptied one. With real processes and a mirror on a tmpfs:

- Unmounted under a running site, the mirror kept a patient whose erasure was `complete`, also once it was mounted again.
- Started without it, the site copied every record beneath the mount point. Once the disk was back, no purge reached that copy.

**While the site runs,** a file counts as missing only if the folders of records can be listed. Otherwise the purge fails and is tried
again. An erasure thus waits for a mirror as it waits for a holder, and is fenced meanwhile.

**At a start,** the folders may rightly be gone. The options:

| option | why not |
|---|---|
| Never make the mirror's folder | An emptied mirror would need an operator, and a mirror that is itself the mount point would still pass. |
| Go on without the mirror | `complete` would be false of it, and records would be confirmed with one copy. |
| Note in `data/` where its disk was mounted, and refuse if none is there now | Chosen. |

**What remains.** A site that has lost `data/` has lost the note too. A bind mount within one file system is not seen as a mount.
