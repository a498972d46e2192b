# Are the tests that changed after 06b20d1d as strict as before?

A reader who had written none of them compared each with its earlier form, and each bug's script with its finder's. Nothing was run. All but four are as strict or stricter.

| the test | how it was weaker | what we did |
|---|---|---|
| [A start after nightly lists](../bugs/nightly_list_makes_every_start_slow.md) | It counts reads, where the finder's script compared processor time. | Our tests do not time speed. We ran the finder's script by hand, and its page has the result. |
| [Upgrades with a Python learner](../bugs/upgrade_test_fails_on_another_kind_of_processor.md) | It installs the learner again on another kind of processor, and asked the product which kind that is. | It now asks the kernel. The page says what goes untested there. |
| [A new leader's certificates](../bugs/new_leader_without_keepers_withholds_old_certificates.md) | A second lookup avoids the case in which the leader dies before it has noted the completion as saved. | That case is an open bug, with an expected failure of its own. |
| [A restored site's wait for its trail](../bugs/erased_patient_is_served_before_a_restored_trail_is_read.md) | It passed even if no prediction was ever answered. | It demands an answer from both sites. |

As the reader advised, the script of signing out now waits for the other tab to reload, and that of a killed audit gives its worker the usual time to start.
