# A stay with too many hours, out of order, was loaded in part

**Found by** an independent test of the clients and connectors at 06b20d1d.

**How it showed.** A table had a stay of 21,000 hours, newest first. `tamsin load` stored other records, and then got 413.

**The cause.** The check of the files counted a stay's hours only while they ascended, since a repeated row must not count twice.

**The fix.** The second pass, which already keeps each hour of such stays, counts the different ones.

**What was weighed, and the cost.** It takes one more counter for each such stay.

**The test.** [Its script](../../tests/known_bugs/fixed/stay_with_too_many_hours_in_any_order_is_loaded_in_part.py).
