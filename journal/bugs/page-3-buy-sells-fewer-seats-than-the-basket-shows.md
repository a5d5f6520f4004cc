# Buy sold fewer seats than the basket showed

An outside tester (a model) found it at d131133. Its folder is
`page-3-buy-sells-fewer-seats-than-the-basket-shows`.

**How it showed.** A customer dropped two of four held seats elsewhere. The basket still showed
four, and Buy said "Bought" for two.

**Cause.** The page read its hold only at a reload and at the deadline, and never compared the order
with it.

**Fix.** The page reads the hold twice a second, and again before it buys. A change stops the
purchase. It then reads the order: a cut that came between the last read and the purchase is told in
red, with the places sold and their total. To refuse that purchase would take a new, conditional
command in the log. A purchase on the page now takes four round trips and not one.

**Test.** In `tests/frontends/gateway/page_basket_test.py`: `test_the_basket_follows_its_hold`,
`test_buy_stops_at_a_change_that_the_basket_has_not_shown`,
`test_a_change_that_overtakes_the_purchase_is_told`.
