# `tamsin predict` parted a stay whose patient was spelt in two ways

**Found by.** An outside test of the clients and connectors.

**How it showed.** A table had one stay under `anna` and `site-1|anna`, with 600 others between. The command gave her last hour a risk of 2.9%, where the route gave 6.5%.

**The cause.** The command sends 500 stays at a time, and only the site can tell that two spellings are one id.

**The fix.** Stays with the same encounter, whose patients' ids differ only in their system, go in one request.

**The test.** `test_a_long_table_gives_one_risk_to_a_stay_under_two_spellings` in `tests/test_whole_calls.py`.

**What it costs.** Such a stay is printed with the request of its first spelling, and so perhaps earlier than before.
