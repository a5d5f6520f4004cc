# A callback that retried never let its client close

An outside tester (a model) found it, as `sale2-1-retrying-callback-never-lets-the-client-close`. A callback that sent a
request again on `kUnknown`, as the manual says to, kept the destructor spinning.

**Cause.** A closed client answers such a retry with `kUnknown`, and closing went on until no callback submitted.

**Fix.** Closing delivers 100 rounds, and the destructor drops what is left, unsent. Something had to give: a chain
without end cannot both finish and have each callback run, and `kNotDone` would be untrue. Retries of a request whose
group is not in the cluster file are paced at 10 ms, where they used to spin.

**Test.** `client.SilentGroup.ACallbackThatAlwaysRetriesDoesNotHoldUpAClose` and
`RetriesOfWhatCannotBeSentLetTheLoopSleep`.
