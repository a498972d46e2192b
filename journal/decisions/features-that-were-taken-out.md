# What became of the work that had not landed?

The work that [one page](../reviews/where-the-release-stands.md) describes was refused for [one test that failed by chance](tests-that-fail-by-chance.md). Its commits were lost, but its files were not, and 3987adb8 has them all.
Then outside tests found about 90 bugs in 0718e156, and 0.2.0 became a release that only mends.

| option | verdict |
|---|---|
| Go on from 0718e156 | That would lose a dozen fixes, a faster storm and the rewritten manual. |
| Keep everything | An outside test of 20 minutes had found eleven faults in the ward alone. Each new capability is more to test, and none mends a bug. |
| **Keep what mends, speeds up or tidies, and take out the rest** | Chosen. Each removal is one commit, which can be reverted. |

| taken out | commit | its pages | what was known against it |
|---|---|---|---|
| The ward | c7b6a1ef | [The ward](the-ward.md), [whose result](whose-result-is-it.md), [at the bedside](erasure-at-the-bedside.md) | Its [eleven mends](../reviews/outside-test-of-the-ward.md) had no outside test. After a restart it shows low risks for a sender that had already stopped. A result with a mistyped id and nothing else joins a stranger's stay. Its route let a `load` token ask who is erased, with no line in the trail. |
| The letter to the patient | 21f62c72 | [A letter](a-letter-of-separate-facts.md) | Nothing. |
| The alert threshold | 452cb82d | [The threshold](the-alert-threshold.md) | It changed the indicator of cards that programs of 0718e156 read. |
| Calls that an EHR signs | b98edc2f | [Signed calls](an-ehr-signs-its-calls.md) | A token works once more after a restart. |
| The dashboard, and alerts for drift and expiry | f9cf73d9 | [Drift](metrics-of-drift.md) | Nothing. |
| The support bundle | bb0d2ac0 | [Saying what is wrong](saying-what-is-wrong.md) | Nothing. |
| The packages | 6859d13b | [Packages](packages.md) | No test built them as a release. |
| Proxies and server names | a917b1f8 | [Gateways](through-a-hospitals-gateway.md) | A site with `HTTPS_PROXY` in its environment began to use it at the upgrade. |

We kept what says why a site has lost its hubs, the sign-in's further forms, and the smaller notices, since each mends a known bug. The page on the law stays as part of the manual.
After a revert, make the references again with `UPDATE_EXPECT=1`.
