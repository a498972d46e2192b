# A last slash stored every stay a second time, in silence

**Found by** an outside test of exports.

**How it showed.** One night's `--fhir-id-system` ended in a slash. The command declared a second system, stored each stay under a second patient, and exited with 0.

**The cause.** Addresses were compared byte for byte, and the reply of `/v1/stays` left out the copies that the site had noticed.

**The fix.** The command refuses a new system that is another spelling of a declared address. For any other, the reply lists `stays_duplicated`, and the command exits with 4.

**The test** is `test_a_second_system_for_one_server_is_refused_or_reported` in `tests/test_fhir_series.py`.

**What it costs.** Nothing.
