# What does an erasure do to a patient who is in a bed?

**The problem.** In 448a45db no erasure reached the ward, on the ground that this is care and not training. But a hospital that tells a patient that Tamsin has forgotten her should not find her name in one of Tamsin's folders.
Nor may her request switch off her sepsis alert.

| option | verdict |
|---|---|
| Delete the stay and ignore her messages | She would be the one patient who is not watched. |
| Keep her only in the process | Every restart of the ward would lose her history, though her messages were acknowledged. |
| Encrypt her file under a key in memory | The same loss, with more code. |
| **Move her file to `/dev/shm`** | Chosen. All the other code is unchanged, and a crash loses nothing. A reboot does, so an empty file on the disk makes the page say so. |

Whether she should be scored at all is for the hospital's privacy office to say. Its interface engine can filter her out.

## How the ward finds out

| option | verdict |
|---|---|
| `POST /v1/erasures/find` | Each look-up stays in the audit trail for good. 2,000 beds every five seconds would be 35 million a day. |
| Follow the list of all erasures | It needs a bookmark, and misses a patient who was erased before she was admitted. |
| The site tells the ward, and waits for it | The certificate could then cover the ward. But a ward that is down would hold up erasures, and it would change the rules. |
| **Ask for everybody on the disk, every five seconds** | Chosen. It has no state, so a restart or a restored folder needs no special case. |

The route, `POST /v1/bedside/lookup`, writes nothing to the trail. So it needs the role `load`, which already learns from each load who is suppressed. With the role `ward`, any nurse could have asked about anybody.

**What is given up.** An erased patient who is admitted again is on the disk for up to five seconds. Asking before the first write would make acknowledgements wait for the site and the hubs.
The site now hears the ids of the patients in the beds, and the hubs their pseudonyms. Neither stores them.
