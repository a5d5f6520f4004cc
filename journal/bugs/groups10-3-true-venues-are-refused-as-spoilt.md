# `add-seats` refused true venues as spoilt

An outside tester (a model) found it on real processes, in the fixes for garbled labels and dates.

**How it showed.** A file of the whole venue was refused for `1.3` beside `1. Rang`, or for the row `Ơ` beside `Ă`.

**Cause.** The wider guards matched by chance, and a file had no way to show that.

**Fix.** Such a match is dropped if the file lists the event's label too. `Price (HUF)` in an event without decimals is still refused, and the message says what to do.

**Test.** `Encodings.AFileThatListsBothShowsThatAMatchIsChance`.
