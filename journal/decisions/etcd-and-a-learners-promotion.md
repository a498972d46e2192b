# What does etcd's unsaved promotion do to the hubs?

**The problem.** Every hub but the first joins etcd as a learner and is then promoted. We had heard that etcd 3.5.1 to 3.5.19 do not save a promotion properly, and Debian 13 has 3.5.16. We feared that a restarted voter would come back as a learner.

**etcd's own account** is in its issues 19557 and 20793, and in two posts on its blog, on the common failure of an upgrade to 3.6 and on zombie members. Our fear was wrong.

- 3.5 keeps two lists of members. The promotion reaches only the older one, and that is the one by which 3.5 goes. So nothing is wrong while 3.5 runs.
- 3.6 goes by the newer list. Voters then turn into learners, and with two of those it does not start. Three hubs have exactly two promoted members.
- 3.5.20 is not enough, since a snapshot from an older member brings the wrong list back. From 3.5.26 on, a member mends the newer list from the older.

So the harm comes on the day when an operator installs 3.6. A hub would take the failing member for damaged and give it up, and the next hub would do the same.

| option | verdict |
|---|---|
| Refuse 3.5.1 to 3.5.19 | It shuts out Debian 13 over a fault that does not show there. |
| Join as a voter, so that nothing is promoted | An empty voter counts towards the quorum before it has caught up. That is what learners are for. |
| Give the member up, and join anew | The newcomer gets the wrong list in its first snapshot. |
| **Note which version last ran the member, and refuse to run 3.6 on data of a 3.5 before 3.5.26** | Chosen. The first hub that is upgraded says what to do and keeps its data, and the others go on. |

The version comes from the running member's own status, and 3.6 is known by a flag in its help, which the hub read already.

**What was not tried.** We could obtain no etcd later than 3.4.23, so neither the fault nor the mending was seen. The test uses a stand-in that prints the help of 3.6, and a note that it has edited.
A member that only an earlier release of Tamsin has run has no note, and is not protected. Nor is an etcd that the operator runs, but Tamsin promotes nobody there.
