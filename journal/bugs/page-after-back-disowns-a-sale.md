# After Back, the page told a clerk not to charge for a sale

An outside tester (a model) found it in 0.3.0.

**How it showed.** The clerk held a seat, left the site, returned by a link, bought, and pressed Back twice. The page said that nothing was sold, or showed the previous customer's amount in green.

**Cause.** The browser's back/forward cache brought back the first page, which saved its stale basket over the tab's.

**Fix.** A page that has been left saves and sends nothing, and reloads if it is shown again. Before, it went on unless a copy had taken its name.

**Test.** `test_a_page_from_the_browsers_cache_tells_of_the_latest_sale`, which proves that the cache was used.
