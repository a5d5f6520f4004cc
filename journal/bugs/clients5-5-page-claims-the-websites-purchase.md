# The page said "Bought" for the website's purchase

An outside tester (a model) found it on real processes.

**How it showed.** A clerk and the website bought one hold during a stall, neither with a reference, and got one log time.

**Cause.** The page went by time and reference, and broke ties with a key that only pages use.

**Fix.** The order must have the payload of the page's own purchase. For a hold that was taken over, that is random, which proves it, and the order keeps it.
A hold that the page made gets none. It could be mistaken only for a program that looks that hold up and buys it in the same millisecond, with no payload and the same reference.

**Test.** `test_a_purchase_of_the_website_at_the_same_log_time_is_not_the_tills` in `page_basket_test.py`.
