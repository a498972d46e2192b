# What did independent tests make of the first fixes?

Three independent tests ran the release build of 95fbf781 as separate processes, on a machine with a load of 40 to 170. They covered the core, the clients and connectors, and the operator's tools. They found 19 bugs, of which about half had come in with the fixes. Each has a page or [a script](../../tests/known_bugs/README.md) under its own name.

## The checks of promises

| check and seed | result |
|---|---|
| `scripts/promises`, 81001, five hospitals | It kept all 68 judged promises, in 703,029 requests and 72 faults. |
| `scripts/promises`, 81002, eight hospitals | It kept all 68, in 830,875 requests and 72 faults. |
| An outside checker with overlapping faults, 81003 | It failed 45 and 48. Its judge of 45 did not know exit code 4. The other was [the emptied site's trail](../bugs/emptied_site_exports_an_empty_trail.md), which was open then. |
| The same, 81004, with that judge mended | It failed 48 again, and 20 three times. Those three had faults together that the documents exclude, such as an absent hospital during a recovery with no consent. |
| The same, 81005 | It found no broken promise. All three runs also met stated limits, which nobody examined case by case. |

## The other runs

- About 5,000 small random worlds of charts, links and drafts were replayed or lost their ledger. They gave the bugs of previews, merges and recovered drafts. No draft's id was reused, and no race let both decisions succeed.
- Of 120 random recoveries, 112 passed. Eight failed through the test's own set-up, and were not repeated.
- Three runs had hubs die or freeze while they joined. All passed.
- Five federations of d5d8d780 were upgraded node by node under load, three of them with `mlp`, and then lost their ledger. No version gave two risks, and statuses, drafts and certificates stayed the same. In three the model differed after the recovery. The two bugs of charts that are set aside are the likely cause, but that is not proved.
- Twelve untidy federations of 6881317d were upgraded, directly or by way of d5d8d780. They showed only documented differences. None had a waiting draft.
- Histories of loads were replayed onto emptied and restored sites, with 400 patients for each seed. They gave the bugs of resends.
- Two runs killed and paused nodes under six Python clients, with about 3,200 calls each. Nothing was lost.
- Of 17 scikit-learn pipelines, twelve were exact, three were refused, and two [served other risks](../bugs/scaler_after_one_hot_step_serves_other_risks.md).

Nobody tested Python learners across an upgrade, an external etcd, or a twin that is trained from scratch.

## Leads that have no script

Their testers saw these once, or only read them in the code.

- An approval can erase less than its review showed, and records that no review lists can be set aside behind a feed's link.
- A recovery can invent a second draft when two linked charts share a spared number.
- A chart that is dated far ahead, at a site whose clock is ahead too, would keep later corrections out.
- A site that still has a consent from an earlier recovery may halt a sound ledger at the next cold start.
- While a patient is missing, a row that is left out can keep a later undated table out, so that the alarm lasts.
- Some header and trailer records, such as `H20260301` or a bare count, still pass for ids, and an honest last id such as `END4821` is refused.
- An unrelated later Encounter without an end drops the later results of an open stay that name no Encounter.
- Stays that d5d8d780 stored under two patients get no draft until they are sent again.
