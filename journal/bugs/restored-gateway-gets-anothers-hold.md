# A restored gateway gave one buyer another's hold

Found by an outside tester (a model), who saved an idle gateway's memory and wrote it back later.

**How it showed.** One key and nonce sealed two messages. A buyer who sent no key got `id_reused`. If the
restore came within the second for which replicas keep answers, that buyer got 201 with the hold of the one before.

**Cause.** A process drew its run and its client ID once, and counted nonces, bodies and requests from there.
An answer was matched by run and sequence number alone. Only `fork` was watched for.

**Fix.** [Every call and every batch of datagrams has a draw of its own](../copies-of-a-process.md).

**Tests.** `scenarios.copies.*` restore a real gateway, and both fail at 620845a. `sim.Seeds/ClientCopies` restores and clones
clients under load, with and without relays. `ResultsTest.EachDrawAtAPlaceOnAStrandRunsOnce` and
`Sealing.CopiesOfAProcessShareNoKeystream` cover the IDs and the nonces.
