# The page hid, disowned and doubted its own sales

Outside testers (models) found these at 620845a.

| How it showed | Cause | Fix |
|---|---|---|
| After a lost answer and a reload in an outage, the basket was empty, though the order existed | The stored sale was opened only once the manifest had loaded | It is shown and resumed at once. Only the buttons wait for the manifest |
| A found hold still said "Held" after it was sold, and its button turned the receipt into "do not charge for it" | The search was never repeated, and any hold that was found bought counted as another's | The search is repeated after each of the till's requests, and the till knows its own last ten orders |
| After a visit to another page, the receipt said that the tab was a copy | The tab kept its name only through a reload | It keeps its name through any navigation. The warning for real copies now says not to charge twice |

Simply keeping the name in the tab's storage would let a copy that is made while the tab is away say "Bought" too. So a page that goes also leaves one note in the browser's shared storage, and only the page that takes that note gets the name.

**Tests.** In Chromium: `test_an_open_purchase_is_shown_after_a_reload_in_an_outage`, `test_a_found_hold_that_is_sold_here_is_never_disowned`, `test_a_receipt_outlasts_leaving_the_page`
and `test_of_a_tab_and_a_copy_made_while_it_was_away_one_has_sold`.
