# How are tables read as people really save them?

**The problem.** Records, lists and FHIR labels each had a reader of their own. The one for records refused what R, pandas, databases and spreadsheets write by default, and told a file with
semicolons to name its columns. Worse, a load stored a partition's column as missing, took a notebook's hidden copy of a `.psv` file for another patient, and stored rows that a Delta table had deleted.

## One reader

| option | what goes wrong |
|---|---|
| The `csv` crate everywhere | It forgives a quotation mark that is never closed, so a list would lose the patients below it. It does not show a cell's raw text, so that cannot be checked afterwards. |
| The list's own reader everywhere | It needs the whole file in memory, and cannot read a cell of two lines. |
| Guess the dialect and the encoding from the data | A wrong guess at an encoding stores another id, without a word. |
| **Decode with `encoding_rs_io`, unquote with `csv_core`, and check each quoted cell's raw text** | We keep the buffer and cut unquoted cells ourselves. |

The line of headings decides the separator. A cell of several lines is read, unless it holds a row's worth of separators, as it does when two stray quotation marks enclose other rows.

## What is still refused, and why

- **A title.** Above a list it may name the hospital whose numbers these are. Above records it may be rows, as when a file was sorted with its header.
- **Windows-1252,** but only in a cell that is used. Its bytes cannot be told from those of another code page.
- **`1,250`,** unless the file's other numbers or its semicolons show a decimal comma. Refusing all such numbers would refuse every pH of `7,350`. The reader streams, so it reads a fraction and
  judges at the end of the file, before anything is stored.
- **`FiO2 %`.** Lists compare headings without any punctuation. For records that would load percentages as fractions, so only capitals, spaces, `_` and `-` are ignored.
- **Delta, Iceberg and Hudi tables.** Replaying Delta's JSON log looks short, but checkpoints, deletion vectors and renamed columns would each make a partial reader store deleted rows again.

Ids are still compared byte for byte, so an accent in an id is not composed. One in a hospital's name is.

## What it costs

These are seconds of CPU in which `tamsin load` checks a million synthetic rows. They come from development builds on a busy machine, so only large differences mean anything.

| | CSV | CSV with quoted ids | Parquet |
|---|---|---|---|
| before, three runs | 0.75 to 0.81 | 0.81 to 1.45 | 0.55 to 0.57 |
| the first version, alternating with those | 0.98 to 1.10 | 1.26 to 1.93 | 0.83 to 1.10 |
| before, seven later runs: median (range) | 1.31 (0.84 to 1.40) | 1.25 (0.88 to 1.35) | 0.77 (0.58 to 0.84) |
| as kept, alternating with those | 1.18 (0.79 to 1.33) | 1.10 (0.85 to 1.48) | 0.72 (0.56 to 0.77) |

We had guessed that [the check of ids](one-check-of-ids.md) was too small to matter. But Parquet, which does not use the new reader, slowed as much as CSV: the check cost about 0.3 s. An id is now
checked only when it differs from the row before. The same change gave rows with and without quotation marks one loop, whose gain we did not measure by itself.

Whole loads of those rows, alternating, first looked slower: 6.6 to 10.0 s against 7.5 to 8.4 s for CSV, and 7.0 to 9.1 s against 5.7 to 7.1 s for the same rows again as Parquet. The machine's load changed
meanwhile, so we ran both versions at the same time, three times. CSV then took 7.3 to 9.1 s against 7.6 to 10.2 s before, and Parquet 7.0 to 7.4 s against 6.9 to 7.1 s.
