# The command advised a retry that settles nothing

Found by an outside tester (a model), as `clients5-4-amend-with-a-used-key-is-unknown-for-good`.

**How it showed.** An amendment under a key that had made it without its expected demand is `id_reused` and `unknown`. The command and the manual said to repeat it, which gives the same for ever.

**Cause.** Their lists of what no retry settles lacked `id_reused`.

**Fix.** Both have it.

**Test.** `test_the_command_advises_no_retry_that_cannot_settle_an_amendment`.
