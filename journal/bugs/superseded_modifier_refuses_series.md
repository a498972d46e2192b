# A modifier on a superseded version refused the whole series

**How it showed.** A tester of the latest fixes found it. A `modifierExtension` on a Patient refused a series even after an increment had taken it off. One on an Encounter's retraction kept the retracted values in the model.
This had not been released.

**Cause.** [Modifiers were refused](../reviews/suspects-clients.md) as each line was read, before versions were compared.

**Fix.** They are looked for once all the exports are read, and only on the newest versions. A retraction counts whatever modifiers it has.

**Test.** `a_modifier_on_a_superseded_version_or_a_retraction_refuses_nothing` in `crates/fhir`. The fix costs nothing.
