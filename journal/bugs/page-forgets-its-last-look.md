# After a reload in an outage, the page showed a hold's whole time as left

An outside tester (a model) found it while trying the fixes for 0.4.0.

**How it showed.** A hold with 39 s left said "held for 1:00 at last look".

**Cause.** The page noted when it had last heard of the hold, but saved that only with some other change.

**Fix.** It saves it at each look.

**Test.** `test_a_reload_in_an_outage_shows_what_was_left_at_the_last_look`, in `page_truth_test.py`.
