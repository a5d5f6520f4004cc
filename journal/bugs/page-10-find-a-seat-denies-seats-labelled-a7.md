# "Find a seat" denied seats labelled A7

An outside tester (a model) found it at d131133. Its folder is
`page-10-find-a-seat-denies-seats-labelled-a7`.

**How it showed.** Such a seat was found only as `Stalls A A7`. The order search also missed the
references `.` and `..`, which was a lead of the same tester.

**Cause.** Every name had to have the row before the label. A browser takes those two references out
of a path.

**Fix.** A name may leave out the row. A bare number is tried so only when nothing else fits. The
gateway also takes a reference in the query, and the page uses that.

**Test.** In `tests/frontends/gateway/page_basket_test.py`:
`test_seats_are_found_by_their_own_labels`.
In `page_events_test.py`: `test_references_of_dots_are_found`.
