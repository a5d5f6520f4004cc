# The page gave up at a gateway with an older cluster file

An outside tester (a model) found it on real processes.

**How it showed.** One read through such a gateway emptied the basket of a live hold, or ended a purchase as unknown.

**Cause.** The page took every 404 for the cluster's word.

**Fix.** `unknown_event` counts only with a log position, which the gateway's own refusal lacks.

**Test.** `test_a_gateway_that_lacks_the_group_ends_no_sale` in `page_basket_test.py`.
