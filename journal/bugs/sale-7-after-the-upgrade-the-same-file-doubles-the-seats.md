# After an upgrade, an event's own file doubled its seats

An outside tester (a model) found it: sale-7-after-the-upgrade-the-same-file-doubles-the-seats.

**How it showed.** 14945a9 kept the label `1.0`, and d131133 reads it as `1`. `add-seats` with the same file sold 9 tickets for 5 seats.

**Cause.** The importer learnt to drop a zero fraction, and the replicas' rule for labels that look alike did not.

**Fix.** The [one rule](sale-1-add-seats-sells-a-respelt-section-twice.md) takes `1.0`, `1,00` and `1` as alike, in seats, rows and sections.

**Cost.** Such a file is refused, so give only its new lines. New seats for a row named `1.0` go in as JSON.

**Test.** `Corrections.ASeatThatIsSpeltAnotherWayIsNotAddedAgain`.
