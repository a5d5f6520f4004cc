# A file that parts the odd and even sides passed as a retry

An outside tester (a model) found it while trying the fixes for 0.4.0. Its script was `venues-2`.

**How it showed.** Seats 1 3 5 6 4 2 were imported with one `run` cell, and then without. The second import was called done, and the event kept its one run.

**Cause.** After a refusal, the client also tries what 0.2.0 made of the file, which joins the sides. That try [counted as a stand-in](other-file-passes-as-a-retry.md) only if 0.3.0 read the file otherwise too.

**Fix.** Any reading with other runs than today's is a stand-in. Marking every older reading was rejected: one that differs only in assumed decimals must still match a file that was saved again.

**Test.** `scenarios.imports.a_file_with_other_runs_is_no_retry`.
