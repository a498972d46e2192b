# The console shows outcomes, and never lets a draft pass for a request

**The problem.** Tried as a privacy officer would, the console gave a green "Complete" for a mistyped id, with "no hospital held
this patient" one click further down. Its review spoke of shards and slices, and knew only this hospital's records.

**A closed request is named by its outcome.** "Complete" is true of a request that erased nobody, so the console no longer uses the
word: it says *Erased*, in green, or *Nobody held this identifier*, in amber. One function draws that mark for every list and
dialog. The API keeps its states, and "fenced" is *Out of use*. The browser tests fail if a page shows "shard", "checkpoint", "hub" or
their like before a fold is opened.

**Identifiers that will not be found stay on the list** unless the officer leaves them out. Dropping them by default would spare
a typo from being blocked for good, but would silently drop the request of a patient whose records have not been loaded yet. Leaving them
out reviews the list afresh, since a shorter list may need no approval, and the button must say what it will do.

**A list goes in one call.** It used to go 5,000 ids at a time, which would now make several drafts of one list, and could leave half of
a list accepted when a later id was refused. The price is that a list of more than 50,000 must be split by hand.

**The second person can check the list.** A draft holds only pseudonyms, so its approver would have had a count and a reference to go
by. Keeping the ids for them would put patient ids on disk. Instead they give their own copy, and the console compares its preview
with the draft.

**The audit trail's page has a route of its own.** The export is oldest first, gives every pseudonym of every event, and is itself an
event. `/v1/audit-trail/latest` gives 25 events, newest first, paged by event so that new lines do not shift the pages. Unlike the
other pages, this one does not refresh each second, because the thread that reads the trail also writes each request to erase.

**People are shown by name and recorded by id.** A column of `oidc:` subjects tells an officer nothing, and a name cannot be the record,
since two people may share one. Each sign-in puts the name in the trail, and the console looks up the latest. The id is in the tooltip.
