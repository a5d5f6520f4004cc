# After Back, the page told a clerk not to charge for a sale

An outside tester (a model) found it in 0.3.0.

**How it showed.** The clerk held a seat, left the site, returned by a link, bought, and pressed Back twice. The page said that nothing was sold, or showed the previous customer's amount in green.

**Cause.** The browser's back/forward cache brought back the first page, which saved its stale basket over the tab's.

**Fix.** A page that has been left saves and sends nothing, and reloads if it is shown again. Before, it went on unless a copy had taken its name.

**Test.** `test_a_page_from_the_browsers_cache_tells_of_the_latest_sale`, which proves that the cache was used.

## It came back in 0.4.0

An outside tester (a model) got the same, and an undone Sign out, by leaving for another *site*. The test had left for another path of the same one, and failed once it went to `localhost` instead of `127.0.0.1`.
So the reload read stale storage. The likely cause is that the cached page's process keeps its own copy of the tab's storage, while the second visit runs in another process.

No script can mend that copy, so the page is now served with `Cache-Control: no-store`, which keeps it out of the cache. The reload stays for browsers that cache such pages anyway.
The test goes both ways, and signs out too. It no longer proves that the cache was used, since it is not.

That test failed once in 20 on a crowded machine. With the message printed, 2 of 80 returns said "This tab was copied or reopened" with the right order, and the storage had no note of the page that had left.
So a browser may skip `pagehide` on the way to another site. The page's words are then cautious and true, and the test takes them for that way alone.
