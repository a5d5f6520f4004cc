# The page's seat search ignored other digits, and dropped a picked seat

An outside tester (a model) found both by reading. They had no script.

**How it showed.** A seat with Arabic digits could not be found, and a name that was typed with them lost its number. A clerk who searched for a seat that was already picked took it out of the basket, without a word.

**Cause.** The search kept only letters and the digits 0 to 9. And it did what a click on the map does, which toggles.

**Fix.** Every script's digits count as 0 to 9. Enter now only ever adds a seat. The list of matches offers to remove a picked one, so the keyboard can still do that.

**Tests.** `gateway.page_basket_test`: `a_picked_seat_that_is_found_again_stays` and `a_seat_is_found_in_the_digits_of_any_script`.
