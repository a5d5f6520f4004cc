# A tab and its copy were both told "Bought" (partly open)

An outside tester (a model) gave the lead, and a browser test reproduced it.

**How it showed.** A tab was copied while its purchase was pending. Both tabs showed a green "Bought", for one order.

**Cause.** A copy gets the tab's storage, with the pending purchase and its key. The page claims an order by
[buying once more](page-4-two-clerks-are-both-told-bought.md), and used that key as the claim's payload. So both
claims were one request.

**Fix.** The payload is drawn just before the claim is sent, and is saved for a reload. Of a tab and an earlier
copy, the first to claim has sold, and the other names the order in red. It costs nothing.

**Still open.** A copy that is made while the claim itself is unanswered has the payload too, and both say "Bought".
That is one request's time, unless an outage begins just then. Not saving the payload would close the gap, but then a
reload would tell the only clerk not to charge. A copy of a finished sale also repeats its message.

**Test.** In `tests/frontends/gateway/page_basket_test.py`: `test_of_a_tab_and_a_copy_made_during_the_purchase_one_has_sold`,
`test_a_reload_during_the_claim_keeps_the_sale`, and, expected to fail,
`test_of_a_tab_and_a_copy_made_during_the_claim_one_has_sold`.
