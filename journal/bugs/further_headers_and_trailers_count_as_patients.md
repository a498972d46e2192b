# Further headers and trailers counted as patients

**How it showed.** An independent test of clients and connectors found it. A list's `H20260301` and `RECORDS=2` were read as ids, while an honest last id `END4821` was refused.

**Cause.** [The first fix](trailer_of_list_counts_as_patient.md) went only by a line's first letters.

**Fix.** The reader also looks at the number. It refuses `H` with a date, `T` with the count of lines, any name with `=` and a number, and a few more words such as `RECORDS`.
It takes a line like `END4821` if its neighbour has the same shape, and its number has under six digits and is neither the count nor a filler. At first that held for every such word, so that `HDR1001` and `TRL1002` passed beside `MRN4821`. It now holds only for `END`.

**Cost.** A first or last id that happens to read so must be written as `SYSTEM|VALUE`. That still includes `END4821` below ids of another shape. Only a declared form catches every header.

**Tests.** `a_header_or_a_trailer_record_is_no_patient` in `crates/api`.
