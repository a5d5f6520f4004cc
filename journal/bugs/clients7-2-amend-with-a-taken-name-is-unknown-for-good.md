# An amendment with a price and a taken name was half done

Found by an outside tester (a model), as `clients7-2-amend-with-a-taken-name-is-unknown-for-good`.

**How it showed.** The library's `amend_event` changed the price, and then group 0 refused the name. The reply was `kUnknown`, and so was every retry's.

**Cause.** The two are in different logs, and the second can refuse after the first has taken effect.

**Fix.** A name together with terms or prices is rejected before anything is sent. No release has had that field, and the gateway and the command line never sent both.

**Test.** `client.SilentGroup.BadInputIsRejectedWithoutSendingAnything`.
