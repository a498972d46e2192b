# The shards of a hospital without records were counted

**Found by.** [Independent tests of the core](../reviews/outside-tests-of-84abcf5a.md), as two leads. We then showed both on three hospitals with `mlp`.

**How it showed.** Once the third hospital's only patient was erased, risks said 8 of 8 shards. A twin that never had that patient gave the same version and risks with 12 of 12. While a hospital without patients was away, risks said 8 of 12. Over a base they had no `partial_model`, which probably explains the answers around a hospital's joining. Without a base they had that warning, though they lacked nothing.

**Cause.** A hospital that sends no members was left out of the counts only if its roster had somebody, and erased patients stay on a roster. We had suspected an empty hospital's old layout, but a new layout took over there at once.

**Fix.** A hospital without patients is left out of both counts too, if the model has members.

**What is left.** While a hospital whose patients are all erased is away, risks say that they lack it. The hubs go by its roster.

**Tests.** All four cases of `tests/test_empty_hospitals.py` were seen to fail first.
