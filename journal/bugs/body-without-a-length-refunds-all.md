# A partial refund without a length refunded the whole order

A lead from an outside tester (a model).

**How it showed.** A refund of one seat of two, sent with neither `Content-Length` nor `Transfer-Encoding`, refunded both.

**Cause.** In HTTP/1.1 such a request has no body, and a refund with none is for the whole order.

**Fix.** If what has arrived behind such a head begins with `{`, the request is `malformed_http`. JSON that is sent later cannot be known of, and the request is then what HTTP says it is.
Refusing every write that has a `Content-Type` and no length would cover that, but `curl -X POST` with that header sends just this for a pause, a release or a whole refund.

**Test.** `test_a_body_without_a_length_is_not_taken_for_none` in `gateway.guards_test`.
