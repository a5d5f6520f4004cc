# A tab and its copy were both told "Bought"

An outside tester (a model) gave the lead, and a browser test reproduced it.

**How it showed.** A tab was copied while its purchase was pending. Both tabs showed a green "Bought", for one order.

**Cause.** A copy gets the tab's storage, with the pending purchase and its key. The page claims an order by
[buying once more](page-4-two-clerks-are-both-told-bought.md), and used that key as the claim's payload. So both
claims were one request.

**Fix.** The payload is the tab's own random name, which is in the storage only during a reload. So a copy has another, and only the first to claim has sold.
A first fix drew the payload just before the claim and saved it, which left a copy made during the claim.

A tab that crashed or was reopened cannot be told from a copy. If it finds an earlier name's claim or sale, it neither says "Bought" nor denies the sale: it names the order in red, and tells
the clerk to charge only if no other tab has said so.

**Test.** In `tests/frontends/gateway/page_basket_test.py`: the two `test_of_a_tab_and_a_copy` tests, `test_a_reload_during_the_claim_keeps_the_sale`,
`test_a_tab_that_was_reopened_during_the_claim_does_not_deny_the_sale` and `test_a_copy_of_a_finished_sale_is_no_second_one`.
