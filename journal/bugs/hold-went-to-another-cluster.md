# The page sent an unsettled hold to another cluster

**How it showed.** In a run of CI on a busy machine, a tab whose hold was in doubt was signed in to another cluster at the same address, and held the seat
there.

**Cause.** The page sends no write until a read with its token has been answered by the cluster that it knows. `/v1/cluster` names no cluster, and its answer
counted too. A first guess blamed the order of the reload, and changed nothing.

**Fix.** Only an answer that names the cluster counts.

**Tests.** `test_another_cluster_at_the_same_address_gets_no_basket` now holds back the other reads for 3 s.
