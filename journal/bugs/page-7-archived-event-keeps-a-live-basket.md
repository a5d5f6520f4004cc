# An archived event kept a live basket

An outside tester (a model) found it at d131133. Its folder is
`page-7-archived-event-keeps-a-live-basket`.

**How it showed.** The countdown went on and Buy stayed on. A reload opened another event without a
word.

**Cause.** The archive stopped only the page's reads, and the menu fell back to its first entry.

**Fix.** The archive ends the sale and clears the map. The tab stays on its event until the clerk
chooses another. Only a purchase that was sent is called unknown.

**Test.** In `tests/frontends/gateway/page_events_test.py`:
`test_an_archived_event_has_no_basket_and_stays_chosen`,
`test_a_purchase_that_an_archive_leaves_in_doubt_says_so`.
