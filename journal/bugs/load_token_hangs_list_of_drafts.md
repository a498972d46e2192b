# A feed's links hung another hospital's list of drafts

**Who found it.** An independent test of access and stress.

**How it showed.** After five calls of links, the list took minutes.

**The cause.** The site had each waiting identifier previewed once for every draft that it was in.

**The fix.** Each is previewed once. The 9,765 drafts were then listed in 7.6 s, by a development build on a busy machine.

**What else was weighed.** Pages in the HTTP interface would have changed every client.

**The test.** None of its own, since only the time differs. The reproduction was run again.
