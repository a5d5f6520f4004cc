# The page hid lines, messages and a limit

An outside tester (a model) found it in 0.3.0.

**How it showed.** A basket of six showed four lines. Messages were off a phone's screen. `#token=` stayed in the address of an open sign-in form. A party of 63 was not told the limit.

**Cause.** The layout, a fragment that was read only at loading, and one limit for seated and standing parties.

**Fix.** The basket shows six lines, and the total says if there are more. On a phone the message stays at the bottom of the screen. A changed fragment is read too, and the limit follows the area.

**Test.** `test_a_phone_shows_the_limit_the_basket_and_the_message`.
