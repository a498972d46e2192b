# An older export brought back a merge that was undone

**Who found it.** An independent test of clients and connectors.

**How it showed.** Monday's export was loaded again after Tuesday's, and two strangers were one person again.

**The cause.** A chart was dated only by `meta.lastUpdated`, which some servers leave out.

**The fix.** A chart without that has its export's `transactionTime`.

**What else was weighed.** Refusing the whole older export would refuse a job that is merely run twice.

**What it costs.** Each such export writes every chart's new time to the ledger.

**The test.** `test_an_older_export_does_not_bring_back_a_merge` in `tests/test_chart_versions.py`.
