# The menu of events kept old names

An outside tester (a model) found it at d131133. Its folder is `page-6-event-menu-keeps-old-names`.

**How it showed.** The menu missed renames and archives. With a new cluster at the same address, the
old basket was sold in another event under the old name.

**Cause.** The menu only ever grew. Baskets were kept by event ID, and every cluster gives the same
IDs.

**Fix.** The page reads the whole list every 5 s. The gateway names its cluster in a header of each
read, and a tab that sees another one starts afresh. It sends no write with a token until a read
with it has passed that check.

**Test.** In `tests/frontends/gateway/page_events_test.py`:
`test_the_menu_follows_names_and_archives`,
`test_another_cluster_at_the_same_address_gets_no_basket`.
