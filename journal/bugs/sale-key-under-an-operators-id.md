# A sale key could take an operator's idempotency key, or read its result

A lead from an outside tester (a model), reproduced in a test of the service. It has no folder.

**Cause.** The stored results were consulted before the caller's key. An operator's command from a sale key stored `forbidden` under its ID, or got the operator's stored result.

**Fix.** Such a command is refused by its tag before the results are consulted, and the refusal is not stored. The checker treats it likewise. Entries that d131133 logged keep
their effect. A sale pays one look-up in a small table. Keys are still one space for each event, so a sale key's own command can take a key that it guesses.

**Test.** `TicketService.ASaleKeyNeitherTakesNorReadsAnOperatorsResult`.
