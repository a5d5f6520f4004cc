# The command called the repeat of an archiving not done

An outside tester (a model) found it. Its script was `clients-4-the-commands-repeat-of-an-archiving-is-not-done`. 0.3.0 has it too.

**How it showed.** `event archive` was done, a new event took the name, and the repeat exited with 2, `name_reused`.

**Cause.** The command took its look-up of the name for a first try. Only the gateway had been mended.

**Fix.** The command takes every archiving for a possible retry, so that refusal is unknown, and so is a look-up that gets no answer.

**Test.** `sale_cli` archives under a reused name, and expects the exit code 3.
