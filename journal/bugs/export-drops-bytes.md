# Exports and answers dropped bytes that are not UTF-8

An outside tester (a model) found it in 0.3.0.

**How it showed.** The references `Müller` and `Möller` in Latin-1 were both exported as `Mller`, and archiving took that export as whole. Two rows that a program of the library had named in windows-1251 were both shown as `1`, like a seat sold twice.

**Cause.** `utf8_only` skipped such bytes.

**Fix.** It spells them out, as in `M\xfcller`. Refusing such labels was rejected: it would break programs that create them, and do nothing for the events that have them. They still cannot be named over HTTP.

**Test.** `scenarios.slips.an_export_keeps_bytes_that_are_not_utf_8`.
