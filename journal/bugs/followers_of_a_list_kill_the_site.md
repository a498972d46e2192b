# Clients that follow a list kill the site

**Found by.** An outside test of large loads and floods.

**How it showed.** A site with 1 GiB of memory had taken a list of 50,000. When 1,500 clients asked at once how far it had come, the site aborted with `memory allocation of 800016 bytes failed`.

**The cause,** as read from the code. `erasure_list` and `erasures_of_list` in `crates/api/src/routes/erasure_lists.rs` read the whole list, which is 800 kB, and only then wait for room in their lane. So the lane's bound does not count those copies.

**It is open.** No fix has been tried. A call should take room for the list's length before it reads the list.

**The test.** [Its script](../../tests/known_bugs/overload/followers_of_a_list_kill_the_site.py) is an expected failure, which runs only [on demand](../../tests/known_bugs/README.md).
