# A successor refused loads once its predecessor had no patient left

**Found by** an independent test of the fixes for stays, as a lead.

**How it showed.** A hospital had erased a stay, and later all its patients. Its successor had the right key, and answered every load with 503.

**The cause.** A key is checked against one of the predecessor's seals, and the last of those had gone with the last patient.

**The fix.** If no seal is left, the key is demanded only for stays whose patients are not erased. The ledger keeps the others out by itself.

**The test.** `test_a_successor_takes_records_after_its_predecessors_last_patient_is_erased` in `tests/test_stay_erasure.py`.
