# A huge section name was copied before it was refused

`huge-section-name-is-copied`. The gateway's test of memory found it.

**How it showed.** Five bodies of 64 MiB at once took 505 to 550 MiB, where the test allows 448.

**Cause.** The checks for garbled and dated names copied a section's name twice, before its length was checked.

**Fix.** They pass over a name that is too long.

**Tests.** `test_the_largest_bodies` in `gateway.memory_test`.
