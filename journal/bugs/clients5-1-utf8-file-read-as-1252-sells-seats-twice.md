# A UTF-8 file that was read as windows-1252 sold a venue twice

An outside tester (a model) found it on real processes.

**How it showed.** `add-seats --encoding windows-1252` took `Tribüne` for a new section, `TribÃ¼ne`.

**Cause.** Nearly any bytes are valid in that encoding, so the conversion did not fail.

**Fix.** A file with a UTF-8 mark is refused under any other encoding, and valid UTF-8 beyond ASCII under any of one byte to a letter. A first fix refused that under all, but another tester showed that true GBK is often valid UTF-8 too. Those encodings have [a rule of their own](page6-2-utf8-and-gbk-are-taken-for-each-other.md).
A spreadsheet may have garbled the name before it saved the file, so `add-seats` also refuses the garbled name of a section or pool that the event has.

**Test.** `Encodings.Utf8IsNotReadAsAnother`, `Encodings.AnAreaOfTheEventDoesNotComeBackGarbled`.
