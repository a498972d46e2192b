# The test of upgrades failed on another kind of processor

**Found by.** Two runs of the Python tests on an Intel machine.

**How it showed.** The three archived federations with a Python learner never settled, since their sites refused the workers as unlike hardware.

**The cause.** The archives were made on an AMD processor, and pin that kind. The sites were right to refuse.

**The fix.** Where the kind differs, the test first installs the learner again, as the guide tells a hospital that moves its site. All its assertions stay.

**What it costs.** On such a machine, the test does not show that an installed learner goes on without that step. All its members are trained afresh, so the old release's own are not served or audited.

**The test.** `test_an_upgraded_federation_answers_as_its_own_release_did` in `tests/test_eventful_past.py`.
