# A kilobyte of Parquet could stop a hospital

**The problem.** We knew that the Parquet library panics on damaged files, caught those panics (a734174), and thought that
was the end of it. The first run of the mutation test, under an allocator capped at 2 GiB, aborted on a request for
2,147,483,647 bytes. Guided fuzzing found one for 5.4 GB within 30 s, from a file of 879 bytes. The library's source
(parquet 60.3) shows more: it sizes dictionaries and length tables by counts in the file, inflates gzip and Brotli without a
bound, and recurses once for each level of the schema. A failed allocation or a full stack is not a panic, and cannot be caught.
Sent to a real site, our test bodies killed it. Any token with the `predict` role could have done so.

| option | verdict |
|---|---|
| Check sizes before decoding | Needs a Thrift parser of our own, and the counts are inside compressed pages. It would close the holes that we know. |
| An allocator that unwinds | Undefined behaviour, and no help for the stack. |
| Decode in a child process, and pipe the rows back | Closes them all, and decodes once. Needs a second format for rows and errors. |
| **Let a child try the body first, within tight limits, and then decode it as before** | Closes them all in about 60 lines. Decodes twice. |

Only the last was built (7401cd9). The child gets 512 MiB, 60 s and a quarter of the site's stack. Decoding is deterministic,
so what it survives, the site survives.

**What it costs.** Median of 15 requests, alternating between a site with the Parquet sandbox and one without. A 32-core Xeon VM at a
load average of about 30; development build of 4de9a0f. The loads were resends, so nothing was written or trained, which makes the
share as large as it can be.

| body | route | without, ms | with, ms |
|---|---|---|---|
| 100 rows | `/v1/records` | 7.1 | 15.3 |
| 100 rows | `/v1/predict/batch` | 2.9 | 8.1 |
| 300,000 rows | `/v1/records` | 428 | 572 |
| 300,000 rows | `/v1/predict/batch` | 334 | 504 |

That is well over the 10% that we allowed security, on this one path. CSV, single predictions and erasures do not
pass through it. If large Parquet loads come to matter, piping the rows back is the next step.

## What else the fuzzers found

libFuzzer ran twice on the same busy machine: two minutes a target at 7ea2856 (14 million inputs), and three minutes for each of 26
targets at 4de9a0f (42 million). The second run found nothing but Parquet files that exhaust memory, which are the Parquet sandbox's to stop.

- A damaged name in `issuer.pem` panicked the certificate library when a node started. Nodes no longer parse that name (0040f78).
- The test that sends planted ids to every route found one quoted back, as the name of an unknown column. A lost line
  break in a CSV file would do the same. Names that look like data are no longer repeated (7401cd9).
- Schemathesis found that a JSON list passed for an object inside a CDS Hooks call, and that the document gave `offset`
  too small a range. One run of 29,399 requests to 33 operations then had no failure. It could not send its examples of
  tables in that run, for a fault in our hook that is fixed since.

We expected the hand-written parsers to be the weak ones: the prediction body, ONNX, the wire. Nothing was found in them.
Minutes are not much, though. A `ridge` contribution takes about 10 ms to try, so that target saw the fewest inputs.
