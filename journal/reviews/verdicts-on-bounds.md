# Which of the known limits on work, memory and disk are bugs?

Our pages admitted the limits below, and independent tests left three leads. The nine bugs that had a script are fixed, and each has its own page. Nothing was run for this page unless a row says so.

| limit or lead | verdict |
|---|---|
| The office's register grew in memory with each repeated request. | It is fixed for a list that is the same each time. A list that changes is kept again, at 16 bytes for each patient, so whole lists belong with a registry. |
| Abandoned previews could take the threads that purges need. | It is [fixed](../bugs/abandoned_stay_previews_kill_site.md). |
| Look-ups could use up the reserve that requests need. | It is [fixed](../bugs/audit_token_fills_the_hub.md) for the role `audit`. The role `erase` can use up its own hospital's quota in other ways too. |
| An emptied site takes all its deposits into memory at once. | It is [fixed](../bugs/emptied_site_holds_all_its_deposits.md), also on a full disk. |
| Each welcome lists every stay that the site has erased, in one message. | It is [fixed](../bugs/welcome_lists_every_erased_stay.md). So is [the list of the erasures that a site owes](../bugs/welcome_lists_every_owed_erasure.md), also for a site of d5d8d780. |
| A hub's memory has never been seen to level off. | [It has now been watched with full caches](../bugs/sites_memory_grows_with_every_erasure.md). A site's memory now levels off too. What an emptied site needs for its first start has an expected failure. |
| The replies for drafts, exports, the trail and certificates had no examined bound. | [Exports](../bugs/unread_exports_kill_site.md) and [decisions](../bugs/approving_a_registrys_drafts_kills_site.md) are now bounded. So are [the list of drafts and certificates](../bugs/drafts_and_certificates_take_no_room.md). |
| A hub's disk grows by 35 GB a year at 400 hospitals. | It stays a stated limit. The ledger is the proof of each erasure, and a full disk refuses requests and loses none. |
| One hospital can add 24 GiB to every hub at once, and a change of leader fills that reserve again. | The refill is [fixed](../bugs/new_leader_refills_the_reserve.md), and so is that of the daily quotas. The reserve itself is a setting. |
| Nothing bounds a member's use of the leader's time. | Searches among charts are [now bounded](../bugs/merged_charts_hang_every_hub.md). The other calls have not been measured again. |
| A hub sees how hospitals' patients overlap, and with one hospital's key it can link pseudonyms to ids. | It stays a stated limit. The hubs must know who holds whom, or they could not say when an erasure is complete. |
| No key can be replaced. | It stays a stated limit, since replacing keys is a feature. |
| Disabling a person at the identity provider does not end their session, and a backup of the keys revives revoked tokens. | Both stay stated limits. A session's length is a setting, and a restored folder cannot know what was revoked later. |
| The hubs with a few hospitals can carry out a withdrawn proposal, and whoever finds an approved invitation can join. | It stays a stated limit. It needs several parties to be dishonest, or a secret to leak. |
| Nothing limits a rate by address. | It stays a stated limit. A flood delays only its own route, and the ports belong behind a firewall. |
