# The console showed a stay as a patient, lost what was typed, and contradicted itself

**How it showed.** An independent test of the privacy office's work found these in a browser.

| fault | cause | fix |
|---|---|---|
| A search by patient missed her stays. | The search knew only her own id. | [It has its own page.](search_by_patient_misses_erased_stays.md) |
| A stay looked like a whole patient in the export and the trail. | Only the status had `is_stay`. | Both CSV files have a last column `is_stay`, and an event has `stays`. They are worked out from the ids, so old events get them too. |
| "Nothing has been erased" stayed after an approval. | The stay's page did not follow its draft. The list's page watched only its own draft, and not a second one of the same list. | Both use `awaitDecision`, which watches the draft and the requests. |
| An approver could not tell which stay a draft had. | The comparison took only patients' ids. | A draft of stays can be checked against a patient's and an encounter's id. |
| A patient and her stays had the same twelve digits. | A stay's id begins like its patient's. | A stay is shown with 22 digits, which can be searched for. |
| A lost reply hid a registry's difference. | [It has its own page.](lost_reply_hides_registrys_difference.md) | It now has a test in a browser. |
| What was typed was lost. | Only the list's form was kept, and an answer emptied it even if it had been changed since. | `typed.js` keeps all three forms in the tab's memory. An answer empties only what it was about. |
| A stay of an erased patient was "no such stay". | The site looked only at its records. | It asks the ledger about the patient before it refuses. |
| A patient whose only stay was erased "will be found". | The forecast goes by the roster, which keeps her. | The preview has `all_stays_erased`, and the review lists her apart. |
| "0 of 1 erased" stood above "Erased, but a linked id waits". | The count was of whole persons. | It says "wholly erased" in that case. |
| The trail's warning left out `unwitnessed`. | The route gave only gaps. | It gives both. |

**What else was weighed.** The browser's storage would outlast a reload, but no patient id may be written there.

**Cost.** A program that reads either CSV file by position finds one more column at the end. Whether a patient's stays at another hospital are all erased is not known here, so she is still shown as found.

**Tests.** `tests/test_console_truth.py` runs each case in Chromium, with an access token and through an identity provider.
