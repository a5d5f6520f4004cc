# A batch of creations stopped the group's other sales

An outside tester (a model) found it, with the script `stress-5`.

**How it showed.** A program created hundreds of stadiums at once. Another event of the same group answered nothing for 4 s.

**Cause.** Flow control counts the bytes that travel, and a regular stadium's manifest packs very small. Each then takes the apply thread about 18 ms, and purchases waited behind them all.

**Fix.** A client has about 2 MiB of unpacked manifests under way to each group, and the other creations wait in the client. Their timeouts run only while the group is silent.
One creation at a time was rejected, because thousands of small events would then take a round trip each. The bound is for each client, so very many clients can still add up.

**Test.** `PacedCreations.*` in `tests/host/client`.
