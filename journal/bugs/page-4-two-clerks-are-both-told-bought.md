# Two clerks were both told "Bought" for one hold

An outside tester (a model) found it at d131133. Its folder is
`page-4-two-clerks-are-both-told-bought`.

**How it showed.** Two tills had one hold in their baskets. Both showed a green "Bought", as did
Release on a hold that was bought elsewhere.

**Cause.** Every purchase or read of a bought hold gives its order, and the page took any order for
its own sale.

**Fix.** An order is the tab's only if it has the log time and the reference of the tab's own
purchase. Two purchases can share both, so the page then buys once more under a key made from the
hold, with a payload of its own. That changes nothing and keeps no payload, and all but one till get
`id_reused`. It costs one more write for each sale on the page. Another program that buys the same
hold in the same millisecond with the same reference is not told apart.

**Test.** In `tests/frontends/gateway/page_basket_test.py`:
`test_a_hold_that_is_bought_elsewhere_is_no_sale_here`,
`test_a_purchase_elsewhere_that_overtakes_a_step_is_no_sale_here`,
`test_of_two_tills_that_buy_at_once_one_has_sold`.
