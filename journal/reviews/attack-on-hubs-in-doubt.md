# An attack on the fixes for hubs in doubt

A reader who had not written these fixes tried to break them.

## What broke

- [A hub that was frozen completed an erasure early.](../bugs/frozen_hub_completes_early.md) It is fixed.
- [A holder with only its mirror current passed for heard.](../bugs/mirror_holder_passes_for_heard.md) It is fixed.
- [A member that kept a lost head can open erasures again.](../bugs/lost_head_reopens_erasures.md) It was admitted, and had no test. It is open.
- [Records that are lost together with the ledger](../bugs/records_lost_with_the_ledger_are_not_missed.md) were a known issue. An empty or restored site now says so.

## What held

With real processes, on one hub and on three:

- Every node restarts and one hospital stays down. The others serve, take loads, acknowledge and fence, also while hubs are killed during the survey.
- The hubs restart again, and that hospital is removed. Erasures complete, and the certificate verifies.
- The same old backups are restored twice in a row. Each recovery ends with every erasure complete.
- The hubs are restored with nothing lost and a site down. They name it, and go on with no operator once it is back.

The changes to `tamsin join` were only read. One doubt was left, about a `join` that is run again after its site has held patients. It was real, and [is fixed](../bugs/repeated_join_passes_for_empty.md).

## The tests that changed

| test | verdict |
|---|---|
| `a_hub_that_knows_its_disk_for_a_copy_*`, replaced by `doubts` | Stricter. The copy now answers nobody, and the plain restart no longer completes. |
| Two in `succession` and one in `approvals`, which roll back in place | As strict. Their assertions are the same, and a known copy would no longer let the second history begin. |
| `a_complete_erasure_opens_again_*`, and the one in `causes` | The same assertions. The holder now has to be in doubt first, and a new test covers the refusal. |
| The one in `limits` | The same bounds, after one more write that ends the survey. |
| The test bed's `roll_back` | Stricter, since a hub can no longer tell it from a restart. |
| The simulator's excuse for a hospital that was removed while unheard | Far narrower than the one that it replaced, and it is what the voters are told. |
| The simulator's first start | It follows the driver: a hub with an etcd member does not go by its folder. |
| The persons model's merged request | It only remembers a cause under a second name of the same request, and skips no check that it made before. |
