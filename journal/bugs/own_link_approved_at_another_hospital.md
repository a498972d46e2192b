# Her own link was approved at another hospital

**How it showed.** An officer who works for two hospitals sent a late link at one, and approved its draft at the other as her own second person.

**The cause.** A link's author was compared with the approver only at the hospital that took the link.

**The fix.** The same name at any hospital is no second person, for links and for requests whose review left a link out.

**The test.** `drafts::nobody_is_her_own_second_person_at_another_hospital` in `crates/tamsin`.

**What it cost.** Two people of one name, such as two tokens called `admin`, approve each other's drafts only within their own limits. One person
under two names still cannot be told from two people.
