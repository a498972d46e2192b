# Clients that followed a list killed the site

**Found by.** An outside test of large loads and floods.

**How it showed.** A site with 1 GiB of memory had taken a list of 50,000. When 1,500 clients asked at once how far it had come, the site aborted with `memory allocation of 800016 bytes failed`.

**The cause.** Each call read the whole list, which is 800 kB, and only then waited for room in its lane. So the lane's bound did not count those copies. Each also asked the leader for itself.

**The fix.** A call keeps no list while it waits for room. The followers of one list take turns, and each takes the result of any look that began after it came (`crates/api/src/list_looks.rs`). So only one of them has the list in memory.

**The tests.** `a_thousand_followers_share_the_first_look_that_begins_after_they_came` counts two looks for a thousand followers. The finder's script passes with the fix.

**The cost.** A follower that comes during another's look waits for that, and then for one more. An earlier look could lack what the follower has done or heard before it asked.
