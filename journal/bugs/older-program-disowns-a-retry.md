# A program of 0.2.0 said "not done" to a retry that had been done

An outside tester (a model) found this on real processes. No release had it.

**Problem.** A gateway of this release adds seats, or imports a file with an odd and an even side. The caller retries under the same key through a gateway of 0.2.0, and gets `id_reused` and `not_done`.

**Cause.** The two releases make different commands of one call, and a stored result matches only the bytes that were first sent.

**Additions are mended.** The commands differ only in the listing, and such an addition takes effect only after the switch, when every replica runs this release.
So a group that finds an addition without a listing to be a reuse looks again as if it were the whole venue. To leave the listing out of the stored content would have been shorter.
But a refusal that was stored before the switch has it in, and its retry would then get another answer.

**Files with two sides wait for the switch.** There the manifests differ, for an addition too. Before the switch, the gateway and the replica that answers the retry may both run 0.2.0.
Only the first command is then this release's to choose, and only 0.2.0's very bytes would match. Those sell opposite seats as neighbours, for as long as the event lasts.
So such a reservation carries a new field, and the group refuses it until the switch. With a `run` column both releases read the file alike.

**After the switch, such a retry is unknown.** A program of 0.2.0 still makes another command of the same file. To give it the first answer, the stored result, the catalogue and the event would each keep both readings.
A matching reservation would also let that program create the event with its own, wrong runs. So the group gives it an answer that it cannot read, which it reports as unknown. Both statuses that it takes for unknown would have said that an event was archived.

A reservation carries the digest of 0.2.0's reading, so the catalogue knows exactly that retry. An addition has no such digest. There, a reused key is unknown whenever the file has no more seats than the event, also if the caller truly reused it. To ask for seats that go in twos as well would miss rows such as 1 5 9 10 6. The random sales take that answer for `id_reused`, which the model must then expect.
The same retry through this release gets the first answer. After `id_reused`, this release sends 0.2.0's bytes too, and at first gave the unreadable answer to its caller as a 500. It now keeps the first refusal.

**Tests.** `TicketService.AnOlderProgramsRetryOfAnAdditionGetsItsAnswer`, and in `scenarios.previous_release`, `its_retry_of_an_addition_gets_the_first_answer` and `its_retry_of_a_file_with_two_sides_is_never_called_not_done`.
The last replaces an expected failure that asked for the first answer.
