# The basket kept the old price of picked seats

An outside tester (a model) found it at d131133. Its folder is
`page-1-basket-keeps-old-price-of-picked-seats`.

**How it showed.** After a price change the basket showed 209.50, and the order was for 240.00. A
picked seat that was blocked also stayed in the total.

**Cause.** A seat was priced when it was clicked, and never again. Nothing compared the hold with
what had been shown.

**Fix.** Picked seats follow the map and the manifest, and the page says what changed. A hold at
another total than was shown says so too.

**Test.** In `tests/frontends/gateway/page_basket_test.py`: `test_picked_seats_follow_a_new_price`,
`test_a_hold_at_another_price_than_was_shown_says_so`,
`test_a_picked_seat_that_is_blocked_leaves_the_total`.
