# A restored local cluster needed 16 times the disk

An outside tester (a model) found it in 0.3.0. Its script was `backup-2`.

**How it showed.** A cluster from `cluster up` took 192 MiB. Its restored copy filled a disk of 1 GiB, and did not start.

**Cause.** `cluster up` founds with small settings. `restore` began from those for one replica on each machine, even when it put all on loopback.

**Fix.** Without `--group`, it begins from the settings of `cluster up`. `init` keeps its defaults, since it copies no cluster. Keeping the settings in the backup would be wrong for a production backup that is restored on a laptop.

**Test.** `scenarios.backup_tools.a_local_cluster_is_restored_with_a_local_clusters_settings`.
