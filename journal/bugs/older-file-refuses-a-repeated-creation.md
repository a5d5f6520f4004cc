# A gateway with an older cluster file refused a repeated creation

An outside tester (a model) found it, with the script `clock-9`.

**How it showed.** The repeat named a group that the gateway's file lacked, and got `invalid` with no reason, although that gateway served the event.

**Cause.** The catalogue compares the named group with its caller's count of groups before it looks for the name.

**Fix.** If a live event has the name, the reservation places nothing, and the client raises its count. A new event in such a group is still refused, since the client cannot ask whether the group is open, and the refusal now says why.
Changing the catalogue's order of checks would have had to wait for the switch.

**Test.** `scenarios.creations.a_gateway_with_an_older_file_repeats_a_creation`.
