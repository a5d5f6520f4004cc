# The library took labels that are not UTF-8

An outside tester (a model) found this on real processes: `clients-4`.

**How it showed.** The rows `1А` and `1Б` in windows-1251 were both shown as `1`, so two orders named one seat.

**Cause.** Only the readers of CSV and JSON asked for UTF-8, and answers leave out other bytes.

**Fix.** `create_event` refuses such a manifest. From format 5 on, an addition with such a new label is a `mismatch`. Refusing every label on the replicas would have kept an event that has some from growing.

**Tests.** `NewLabels.MustBeUtf8`.
