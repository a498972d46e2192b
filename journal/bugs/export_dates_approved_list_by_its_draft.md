# An approved list was exported in its draft's period

**How it showed.** An independent test of the privacy office's work found it. A list was drafted in one period and approved in the next. Its line for a patient who was erased already turned up in the first period, which had been exported by then.

**Cause.** The register filed the request under the time of the draft.

**Fix.** The request dates from its approval, since a draft is no request. Drafts of links were dated so already.

**Cost.** `requested_at` of an approved list's erasures is the time of the approval, also for earlier lists. The trail's `draft_opened` has the other time.

**Tests.** `test_an_approved_list_is_exported_in_the_period_of_its_approval` in `tests/test_second_person.py`.
