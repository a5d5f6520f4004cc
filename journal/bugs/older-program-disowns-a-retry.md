# A program of 0.2.0 said "not done" to a retry that had been done

An outside tester (a model) found this on real processes. No release had it.

**Problem.** A gateway of this release adds seats, or imports a file with an odd and an even side. The caller retries under the same key through a gateway of 0.2.0, and gets `id_reused` and `not_done`.

**Cause.** The two releases make different commands of one call, and a stored result matches only the bytes that were first sent.

**Additions are mended.** The commands differ only in the listing, and such an addition takes effect only after the switch, when every replica runs this release.
So a group that finds an addition without a listing to be a reuse looks again as if it were the whole venue. To leave the listing out of the stored content would have been shorter.
But a refusal that was stored before the switch has it in, and its retry would then get another answer.

**Files with two sides are not.** There the manifests differ, for an addition too. Before the switch, the gateway and the replica that answers the retry may both run 0.2.0.
Only the first command is then this release's to choose, and only 0.2.0's very bytes would match. Those sell opposite seats as neighbours, for as long as the event lasts.
After the switch a group could be sent both readings, but that would leave the same miss before it, so it was not built.
Nothing runs twice, and the same retry through this release gets the first answer.

**Tests.** `TicketService.AnOlderProgramsRetryOfAnAdditionGetsItsAnswer`, and `its_retry_of_an_addition_gets_the_first_answer` in `scenarios.previous_release`.
There, `its_retry_of_a_file_with_two_sides_gets_the_first_answer` is expected to fail.
