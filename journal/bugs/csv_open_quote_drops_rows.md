# A quotation mark that was left open swallowed the rows after it

**How it showed.** A tester of the clients and connectors found it. In a file of 1,000 rows whose last column was `encounter_id`, the first row opened a quotation mark. The load got 200, and stored one row.
With two stray marks, the rows between them vanished, and the first row's patient was stored with the last row's values.

**Cause.** The CSV reader forgives a mark that is never closed, and text after a closing one. Everything in between became one id, and an id could have line ends.

**Fix.** An id with a line end is refused. That holds for Parquet too, which `tamsin load` sends on as CSV. In a batch of predictions, a measurement that swallows rows is refused, and not left out as unreadable.
A strict reader would not have been enough, since two stray marks can make valid CSV.

**Test.** `a_stray_quotation_mark_swallows_no_rows` in `crates/records`. The round trip through each format there no longer puts line ends into its ids.

**Cost.** A stay that is stored under such an id cannot be sent again or corrected. Its patient can still be erased. Rows that were swallowed before must be sent again.
