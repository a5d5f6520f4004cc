# A retried refusal has other words after an upgrade

Found by a developer (a model) who followed a lead.

**How it showed.** A gateway of d131133 answered 52 keyed writes, and today's retried them on its backup. Six differed, all in `detail` alone: five `invalid` amendments of several terms, and a `mismatch`.
From 14945a9, `sold_out` and `name_taken` also have another `title`.

**Cause.** A stored refusal is a status, with no sentence and no revision. d131133 worked the `detail` out from the event as it was at each try, which was
[a bug of its own](clients-3-retried-refusal-has-another-body.md). Today's comes from the request alone, and named every cause that the request's fields could have.

**Fix.** It leaves out the causes that the request itself rules out. That mends four of the six.

**What is left.** A `mismatch`, and an amendment that could be wrong in two ways. Their first answers came from the event as it was then.

| Way | Why not |
|---|---|
| Go back to d131133's `detail` | Every such retry after a correction differs again, with no upgrade |
| Work it out from the revision that the refusal met | The refusal does not say which that was, and a revision has no position |
| Use d131133's only for what it logged | A stored result does not say which release logged it. A second write before each correction could mark today's, but keys that the library used first would pass for old ones, and their retries could then differ |
| Go back to 14945a9's titles | It stored the same bytes as d131133, whose retries would then differ |

These were judged by reading, and not built.

**Why no fix exists.** A retry's answer can depend only on the request and on what the cluster has stored. Take one cluster of d131133, in format 2, and one keyed import that does not match its event.

1. Send it through a gateway of d131133. The `detail` lists the differences (`catalogue.cpp:152` there).
2. Or send it through a gateway of 620845a, as during that upgrade. The answer has no `detail` (`catalogue.cpp:178` there).

Both send the same command under the same ID, and the group stores the same refusal, which is a status and a stamp. Nothing stored says which gateway asked.
So a later gateway gives both retries the same bytes, and one of the two differs from its first answer. An `invalid` amendment is the same (lines 184 and 216).
Today's gateway agrees with 620845a and 0.3.0. Agreeing with d131133 would move the fault to the callers of those two releases.

**In 0.3.0** the promise covers every field but `title` and `detail`, and the fix above is deleted.

**Test.** `scenarios.upgrade.a_retry_gets_what_d131133_gave_but_for_its_wording`.
