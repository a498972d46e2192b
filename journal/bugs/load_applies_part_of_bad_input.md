# A load with a bad id was applied in part, and some tables were passed over

**How it showed.** A tester of the clients and connectors found both. `tamsin load` promises that bad input changes nothing. But with an id that broke its system's form in the last row, it stored 144,400 rows
and then failed. Given a federation, one site was loaded while another refused. And in a folder, `february.xls`, `february.txt` or a Parquet file without an ending was left out, with no word and the exit code 0.

**Cause.** The check that comes before sending knew nothing of systems and forms. The folder's reader knew twelve endings of other tables, and dropped every other file.

**Fix.** The command fetches the systems, and checks every id against them, with a bare id in the system of the site that is to get it (`load/ids.rs`). It also finds two rows that contradict each other under two names
of one system. A folder is refused for more endings, and for a file that begins like a table under any name. Every other file that is not read is named. Refusing those too would refuse honest folders, such as PhysioNet's with its `index.html`.

**Tests.** `an_id_that_one_site_would_refuse_keeps_every_site_from_loading` and `a_load_refuses_a_table_under_any_name_and_names_every_other_file` in `identifiers`, among the federation tests.

**Cost.** One more request for each load. A folder with a copy such as `icu.csv.bak` is now refused until that is moved. A form that is declared while the command runs can still refuse a later part of it.
That is a known issue. It has no test, since the declaration must fall between two requests of one command.

What this page leaves open was closed when [a number on a chart became evidence](../decisions/a-number-is-evidence.md).
