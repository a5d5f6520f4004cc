# A vacated host started on an empty directory

**How it showed.** An outside tester (a model) vacated three hosts, deleted their data directories and started their units. They began new incarnations, which reset the vacated marks (script `copies-7`). Nothing was lost.

**Cause.** A start looked at the mark only if it had found an intact identity of the same life.

**Fix.** A start looks for a vacated mark before it judges the directory. To document the exception was rejected: the runbook has the operator delete those directories, and a forgotten unit would then compete for the place.
The cost is that you delete the mark, which the refusal names, to use that host for the same place again.

**Test.** `scenarios.moved.a_vacated_host_does_not_start_on_an_empty_directory`.
