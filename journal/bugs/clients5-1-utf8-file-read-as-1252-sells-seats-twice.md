# A UTF-8 file that was read as windows-1252 sold a venue twice

An outside tester (a model) found it on real processes.

**How it showed.** `add-seats --encoding windows-1252` took `Tribüne` for a new section, `TribÃ¼ne`.

**Cause.** Nearly any bytes are valid in that encoding, so the conversion did not fail.

**Fix.** A file with a UTF-8 mark, or that is valid UTF-8 beyond ASCII, is refused under any other encoding. The rare file that is truly both must be saved as UTF-8.

**Test.** `Encodings.Utf8IsNotReadAsAnother`.
