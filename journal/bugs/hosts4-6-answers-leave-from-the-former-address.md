# Answers left from a replica's former address

`hosts4-6-answers-leave-from-the-former-address`

**Found by.** An outside tester (a model), in this release's own fixes.

**How it showed.** After it went from every address to one, a stateful firewall dropped its answers to a running gateway.

**Cause.** The addresses that callers had used outlived the sockets that they were noted on.

**Fix.** They are forgotten with those sockets.

**Test.** `scenarios.names.answers_leave_from_the_address_that_it_has_moved_to`.
