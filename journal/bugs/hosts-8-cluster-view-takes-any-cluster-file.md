# `/v1/cluster` took any cluster file

`hosts-8-cluster-view-takes-any-cluster-file`

**Found by.** An outside tester (a model), at d131133.

**How it showed.** It gave 500 for a half-written file, and showed another cluster's replicas from a wrong one.

**Cause.** The view had its own rule for following the file.

**Fix.** It uses `Atlas`, as replicas and clients do, and shows why a file was refused. `load_options` keeps an absolute path, so a program that changes its directory goes on following the file.

**Test.** `scenarios.cluster_file.the_gateways_view_keeps_to_a_sound_file`.
