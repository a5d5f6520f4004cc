# `replace` handed out a file with a dead address

An outside tester (a model) found it in 0.3.0. Its script was `hosts-4-replace-from-an-outdated-file-hands-out-a-dead-address`.

**How it showed.** An operator's file had missed one `replace`. A second `replace` told them to give that file to every host, and the first new machine then failed at its next start.

**Cause.** The command checked only that the file had every group. So did `add-group` and `group retire`.

**Fix.** All three first ask each group's leader for its members, and write in each name that a place has moved to. Refusing was rejected, since no file may have every move. A group without a leader gets a warning after 3 s, and no refusal, because one group's outage must not keep another from being repaired.

**Test.** `scenarios.deploying.a_file_that_missed_a_replacement_is_mended_before_it_is_handed_out`.
