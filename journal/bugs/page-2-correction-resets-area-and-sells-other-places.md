# A correction reset the chosen area

An outside tester (a model) found it at d131133. Its folder is
`page-2-correction-resets-area-and-sells-other-places`.

**How it showed.** A clerk chose standing places, an operator amended the event, and Hold best took
Premium seats.

**Cause.** Each new revision rebuilt the menu of areas, and the choice lived only in the menu.

**Fix.** The area is part of the saved sale, so it also outlasts a reload and a new sign-in.

**Test.** In `tests/frontends/gateway/page_basket_test.py`:
`test_the_chosen_area_outlasts_a_correction_and_a_reload`.
