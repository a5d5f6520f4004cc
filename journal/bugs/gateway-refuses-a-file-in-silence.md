# A gateway refused a cluster file in silence

An outside tester (a model) gave the lead, with [hosts-8](hosts-8-cluster-view-takes-any-cluster-file.md). It was reproduced on real processes.

**How it showed.** A gateway with `--sale-only` kept to its earlier file, and nothing told of that. It would never have learnt of a new group.

**Cause.** Only `GET /v1/cluster` had the warning, and that needs the operator's key.

**Fix.** The gateway's main thread follows the file by the same rule, and logs each refusal and its end, through the queue that replicas use. A program with the library is still not told.

**Test.** `scenarios.cluster_file.a_gateway_logs_a_file_that_it_refuses`.
