# A name that `replace` had left stayed out in silence

An outside tester (a model) gave the lead.

**How it showed.** The operator put the old name back in the cluster file, and started a replica there. It never became ready, and nothing said why.

**Cause.** The group remembers the names that a place has left, so that an old file cannot bring a replaced machine back. Only `replace` undoes that.

**Fix.** `status` says where the place has gone, and gives the command that moves it back.

**Tests.** `scenarios.cluster_file.status_says_why_a_name_that_was_replaced_stays_out`.
