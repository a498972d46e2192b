# A site that got no lease for want of keepers did not say so

**Found by.** Two independent tests of the fixes to hubs and keepers.

**How it showed.** Of three hospitals one was down, one was restored and the third restarted. Neither of the two predicted. They showed no `trouble`, and `tamsin status` blamed the healthy hub.

**The cause.** Under [the rule for resumed hubs](../decisions/a-hub-that-is-resumed.md), the leader dropped each request for a lease without a word. A site learned how many hubs vote only with a lease.

**The fix.** After two seconds the leader tells the site which keepers it lacks, and how many hubs vote. The site names them as its `trouble` until it gets a lease, and still sends its requests.

**The cost, and what is left.** The wait itself [has since gone](../decisions/a-hub-that-is-resumed.md#a-site-that-only-restarts) if either site is back within a lease. Otherwise it takes an operator's word, because to the hub these two sites look just like [those of a resumed hub](emptied_keeper_lets_a_resumed_hub_serve_a_fenced_patient.md), where a lease would serve a fenced patient.

**The test.** `a_site_that_gets_no_lease_for_want_of_keepers_says_so_and_still_sends_its_requests`.
