# Successors that took the usual names were still sought under their temporary ones

`hosts5-2-rename-to-a-name-that-was-left`. An outside tester (a model) found it on real processes.

**How it showed.** After `replace` and a rename back, the temporary names went to other machines, and sales stopped.

**Cause.** A replica had two names: the one that it listened by, which followed a rename, and the one from its start, which its peers and `status` saw.

**Fix.** It has one, and the header of its messages follows it.

**Tests.** `scenarios.names.a_successor_can_take_the_name_that_its_place_has_left`.
