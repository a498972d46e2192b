# A stay that a later full export lacked was stored

**Found by** an outside test of exports.

**How it showed.** A stay was deleted between two weekly exports of the whole server. It was stored all the same, as of the second.

**The cause.** Only later exports that still had some of the stay were looked at, since a patient may leave a Group. That excuse was also given to requests without a Group.

**The fix.** A full request for everybody shows that whatever it lacks is gone. One that quotes no parameter counts as full if it repeats any Patient or Encounter unchanged, and not only the stay's own.

**The test** is `a_later_export_of_everybody_that_lacks_a_whole_stay_is_partial` in `crates/fhir/tests/hospitals/series.rs`.

**What it costs.** Nothing.
