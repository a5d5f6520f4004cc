# A hold of standing places with an empty list of seats was refused

An outside tester (a model) found this on real processes: `sale-16`.

**How it showed.** `"seats": []` beside `standing` got `invalid`.

**Cause.** The field alone made a hold of seats.

**Fix.** An empty list counts as none. Changing the rule on the replicas would have had to wait for the switch.

**Tests.** `scenarios.imports.a_basket_may_have_standing_places_and_no_seats`.
