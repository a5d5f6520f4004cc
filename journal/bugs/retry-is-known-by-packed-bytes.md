# A retried addition was "not done", because its bytes had changed

An outside tester (a model) found this on real processes: `hosts-2` and `gateway-4`.

**How it showed.** The same file and key got `id_reused`, on a host with another zstd, or once the event's decimals had been stated. The seats were on sale.

**Cause.** A request's content was the hash of its command. That holds a manifest as one release read it, against the event's state of that moment, and as one zstd packed it.

**Fix.** From format 5 on, such a request is known by a digest of the caller's file and by one of the unpacked manifest. Either suffices, so a file that was saved again still matches. docs/formats.md has the rule.
The two share the 64 stored bits, so another request under a used key passes for a retry once in two thousand million tries. Only operators send these commands. A second stored result would have kept all the bits, but changed what moves, backups and audits count.

Keys from before the switch know only bytes. For those, the front ends send the earlier readings after `id_reused`. If none matches and the event has all the file's places, the outcome is unknown.
A frozen copy of the old importer would have been 2,400 lines. Instead, each new refusal is a doubt that does not stop the reading, so only the old rule for runs is kept.

**Tests.** `Origins.*`, and `scenarios.imports.a_retried_addition_outlasts_the_stating_of_decimals`.
