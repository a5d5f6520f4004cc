# A reference went on the next customer's order

A tester (a model) found it. Its folder is `clients3-3-page-gives-a-reference-to-the-next-customer`.

**How it showed.** A reference typed before Release was stored with the next sale.

**Cause.** Only a purchase cleared the reference and the customer.

**Fix.** The one function that ends a sale clears both.

**Test.** In `tests/frontends/gateway/page_basket_test.py`:
`test_nothing_of_a_customer_reaches_the_next`.
