# A move of an event that is busy with random keys sheds calls (partly open)

An outside tester (a model) found it in 0.3.0. Its script was `stress-known-H7`.

**How it showed.** Six replicas and a client shared four cores, at 160,000 keyed holds a second. The move had not ended after 50 s, and 8% of the calls were shed meanwhile.

**Cause.** Each key is a stored pair of its own, and the processors could copy them only about as fast as they came. The first three rounds had 178, 182 and 136 MiB, and took 13 to 16 s each.
A move fails once its rounds have not shrunk for 10 s. But that time began only when a round passed nine tenths of the last, which was 2 s before its end. The next round shrank, because calls were shed, and so the count began again.

**Fix.** A round that gains nothing counts from its start. Such a move now fails in its second round, and says why.

**Still open.** The move takes processor time from the sale until then, so calls are shed.

| Option | Why not |
|---|---|
| Pausing a move while its group sheds | The balancer moves events because their group sheds, so it would never relieve one |
| Shipping keys in sorted blocks that the target stores whole | Not built. It changes the pieces and the stored results, and only raises the load at which this begins |

Neither was tried then. Since format 6 keys are stored and shipped in [bundles](../random-keys.md), and a move takes about a fifth of the processor time.

**Tests.** `SlowMoveScripts.ALongRoundThatGainsNothingEndsTheMove` for the fix. `busy_move.moving_an_event_with_random_keys_sheds_no_calls` is expected to fail. On a busy machine it showed in 18 runs of 20, but also in 3 of 8 without the move.
