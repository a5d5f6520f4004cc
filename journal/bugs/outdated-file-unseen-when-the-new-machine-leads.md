# `status` missed an outdated file when the new machine led

An outside tester (a model) found it in 0.3.0. Its script was `hosts-12`.

**How it showed.** After a `replace`, `status` with the earlier file showed no leader and a dead replica, with no word of the move.

**Cause.** It took the members only from a leader, and could not reach this one. Also, `--json` left out the warnings of a replica that did not answer.

**Fix.** Without a leader it takes the newest members of any answer. Every replica in the JSON has its warnings.

**Test.** `monitoring.status_sees_an_outdated_file_while_the_new_machine_leads`.
