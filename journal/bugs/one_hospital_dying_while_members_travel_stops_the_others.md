# One hospital dying while members travelled stopped the others

**Found by.** An independent test of the fixes to travelling members and learners.

**How it showed.** A site died while a load's members were crossing narrow links. The others dropped their whole version, and refused predictions until the new members had arrived.

**Cause.** A site [gave up the older version](ordinary_load_stops_predictions_while_members_travel.md) as soon as the next lacked one of its hospitals, since that hospital may hold a patient who is held back.

**Fix.** The site combines the older version again without those hospitals, and serves that on the same lease under a name of its own. An erasure ends it as before.

**Cost.** The members are loaded once more, and a site keeps the bytes of the version that it serves. The subset's name is traced to the whole older version, which lists the absent hospital too.

**Test.** `the_others_old_members_serve_on_if_a_hospital_dies_while_new_ones_travel`.
