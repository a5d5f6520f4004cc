# A hold waited behind operators' imports

An outside tester (a model) found it, as `clients3-7-holds-wait-behind-operators-imports`. After an amendment, a hold
took seconds while 200 dry runs were queued.

**Cause.** Labels were unpacked in the same queue as operators' bodies, cluster views and large reads.

**Fix.** Labels, and large answers to a sale's writes, have two threads of their own. That costs each HTTP server two
mostly idle threads.

**Test.** `scenarios.web_host.a_hold_does_not_wait_behind_imports`.
