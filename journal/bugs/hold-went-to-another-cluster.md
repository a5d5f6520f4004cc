# The page sent an unsettled hold to another cluster

**How it showed.** In a run of CI on a busy machine, a tab whose hold was in doubt was signed in to another cluster at the same address, and held the seat
there.

**Cause.** The page sends no write until a read with its token has been answered by the cluster that it knows. `/v1/cluster` names no cluster, and its answer
counted too. A first guess blamed the order of the reload, and changed nothing.

**Fix.** Only an answer that names the cluster counts.

**Tests.** `test_another_cluster_at_the_same_address_gets_no_basket` now holds back the other reads for 3 s.

**With the same token.** Another tester gave both clusters one token, and hid the tab, which then read nothing and went on retrying. So after a write that the gateway did not answer, the page sends no other until a read has named the cluster. The test is `test_a_retry_waits_for_a_read_that_names_the_cluster`.
