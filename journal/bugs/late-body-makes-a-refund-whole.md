# A body without a length made a refund whole

It was a lead of [the fourteenth check](../independent-check-14.md).

**How it showed.** A refund of one seat had no `Content-Length`. Its JSON came in a later packet, or began with a byte-order mark, and the whole order was refunded.

**Cause.** HTTP gives such a request no body. The first fix looked for a `{` behind the head, which depends on how the bytes arrive.

**Fix.** An operation whose body decides what it does needs a length or chunks, or gets 411. Nothing looks behind the head. A first version asked that of every POST, which broke `curl -X POST` on `pause` for no gain.
Demanding `{}` of every write was rejected: it would also break each client that sends `Content-Length: 0` for a release or a whole refund. A sender that declares 0 is believed.

**Also found.** The added test made an event's ID a digit longer, and an oversized head then waited for the timeout. The limit counted what the parser had consumed, and what it had not, separately. It now counts their sum.

**Test.** `test_a_body_without_a_length_is_not_taken_for_none`.
