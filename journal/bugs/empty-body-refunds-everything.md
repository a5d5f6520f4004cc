# An empty body refunded or released everything

An outside tester (a model) found it in 0.3.0. Its script was `clock-known-W2`.

**How it showed.** A refund with `Content-Length: 0` freed all four seats, though a body that named one followed. An empty shell variable does the same.

**Cause.** An empty body counted as `{}`. [The earlier fix](late-body-makes-a-refund-whole.md) kept that for the sake of existing callers.

**Fix.** A release, a refund and the opening of a channel refuse an empty body. That breaks callers who sent none, and the changelog has the step. With a key the refusal is `unknown`, since a gateway of 0.3.0 may have carried out an earlier try.
A purchase still takes an empty body, because it buys the same places either way.

**Test.** `scenarios.slips.an_empty_body_never_means_everything`.
