# The page needed group 0 to sell

A tester (a model) found it. Its folder is `clients3-2-page-needs-group-0-to-sell`.

**How it showed.** With group 0 down, the page blamed a healthy event, and after a reload it had no
basket.

**Cause.** Only the list of events started the watch of an event, and its failures went to the
event's banner.

**Fix.** A tab opens its event by the stored ID. The list has a note of its own.

**Test.** In `tests/frontends/gateway/page_events_test.py`: `test_a_sale_needs_only_its_own_group`.
