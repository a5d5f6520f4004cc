# A buyer's text could steer a terminal or a spreadsheet

An outside tester (a model) found it in 0.3.0. Its script was `guards-2`.

**How it showed.** A reference with escape sequences erased the order above it in an export on a terminal. One that began with a wide space and `=` got no apostrophe.

**Cause.** Only plain output escaped anything, and it knew only ASCII. So did the test for formulas.

**Fix.** One function spells out the C0 and C1 controls. Plain output and errors always go through it, and CSV and JSON do on a terminal. A file gets them unchanged, since it is data. The apostrophe goes by Unicode's classes.

**Test.** `scenarios.slips.a_buyers_text_steers_no_terminal_and_no_spreadsheet`.
