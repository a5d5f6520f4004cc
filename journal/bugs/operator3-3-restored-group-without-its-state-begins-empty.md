# A restored group without its state began empty

`operator3-3-restored-group-without-its-state-begins-empty`. An outside tester (a model) found it on real processes.

**How it showed.** Its directories were copied without `-r`. The replicas founded an empty group, were called ready, and sold the seats again.

**Cause.** `restore` wrote the same identity as `init`, so nothing said that these founders need a state.

**Fix.** The identity has a stage of its own for that. A start and `vouch` refuse it without a checkpoint. Directories that an earlier release
restored, and that were never started, lack this guard.

**Tests.** `scenarios.restore.a_restored_directory_without_its_state_founds_nothing`.
