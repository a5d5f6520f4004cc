# The page lost sight of a purchase in another event

An outside tester (a model) found it by reading, and a developer (a model) showed it in a browser.

**How it showed.** A clerk whose purchase had no answer turned to another event and reloaded. The page stopped asking, and nothing said so. The hold could run out, or the order stay uncharged.
It could not be sold twice in that tab, since its basket stayed locked.

**Cause.** Only the chosen event's sale was read from the tab's storage, and only its outcome was shown.

**Fix.** Every stored request goes on. A button at the top names each other event whose request is under way, or whose outcome the basket has not shown yet.

**Test.** `test_a_purchase_in_another_event_goes_on_after_a_reload` in `tests/frontends/gateway/page_events_test.py`.
