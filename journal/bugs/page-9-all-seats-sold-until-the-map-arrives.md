# Every seat showed as sold until the map arrived

An outside tester (a model) found it at d131133. Its folder is
`page-9-all-seats-sold-until-the-map-arrives`.

**How it showed.** On a slow line, free seats had the sold colour and were called not available.

**Cause.** The event was shown when its manifest came, and an unknown state was drawn as sold.

**Fix.** The event is shown once the manifest and a map of the same revision are both there.

**Test.** In `tests/frontends/gateway/page_events_test.py`:
`test_no_seat_is_shown_before_its_state_is_known`.
