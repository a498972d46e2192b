# Slow offers made every new leader step down

**How it showed.** After one hub was restarted, with 5 Mbit/s from the hospitals, no erasure was ever fenced again.

**Cause.** Each site sends a new leader its whole contribution, and its pings wait behind that. After two seconds the leader took all sites
for silent and stepped down, and so did the next.

**Fix.** While a message is arriving, its link tells the rules so ten times a second (`Hub::arriving`). Keepalives do not count, because a
site whose rules hang still sends them. A new leader also counts silence from its first greeting, and no longer from its claim.

**Tests.** `reach::a_leader_whose_sites_are_all_sending_long_messages_keeps_office` for the rules, and
`wire::a_frame_may_take_any_time_to_arrive_and_shows_life_all_the_while` for the link.

**Cost.** A holder that is still sending counts as alive, so an erasure waits up to ten seconds for its offer instead of one.
