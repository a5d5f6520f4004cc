# A script of wrong clocks failed on a quarter of its seeds

Found by a sweep of seeds. The fault was the script's.

**How it showed.** `WrongClocks.StopTheSaleIfNobodyCanTellThem` failed on 6 seeds of 25, none of them CI's. The group answered, with the right time, where the script expected it to wait.

**Cause.** The script killed all five replicas and started three in the same microsecond. The last statuses of the dead were still on their way, and told the new processes the time.

**Fix.** The replicas stay down for 10 ms, which is longer than a datagram takes. The assertions are as they were.

**Test.** The same script, which passed on seeds 1 to 200.
