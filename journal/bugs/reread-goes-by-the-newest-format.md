# A read that was run again went by the newest format

An outside tester (a model) found it while trying the fixes for 0.4.0.

**How it showed.** Before the switch, 4 plain imports in 1,000 were refused as new in this release, and a fifth of them when replicas paused. Their retries got `id_reused`.

**Cause.** An import first asks whether its group has switched. A replica that stepped in for the replier ran that read by a default format, the newest.

**Fix.** It runs by the group's format.

**Test.** `scenarios.imports.a_read_that_is_run_again_keeps_to_its_groups_format`.
