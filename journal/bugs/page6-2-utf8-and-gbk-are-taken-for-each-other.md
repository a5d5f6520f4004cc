# UTF-8 and GBK were taken for each other, and seats went on sale twice

An outside tester (a model) found one direction on real processes. Its first fix left the other open.

**How it showed.** `Süd` in UTF-8 without a mark became `S眉d` under `--encoding gbk`. `一楼` in GBK became `һ¥` with no encoding named. `add-seats` took either for a new section.

**Cause.** About a sixth of the common letters of GBK are valid UTF-8 too, and a venue's file may have only one or two.

**Fix.** Under a named encoding, valid UTF-8 beyond ASCII is refused, with both readings. The exception is a file whose UTF-8 reading nobody would write: refusing all would turn away floors (`1楼`) and prices (`380元`).
That exception is a judgement, so the seats do not rest on it. `add-seats` works out what each label of the event becomes in a mix-up, in both directions, and refuses those. Before, it did so only for areas, in one direction, and for windows-1252.

**Cost.** A true GBK file whose only such text is like `A台` must be saved as "CSV UTF-8". The same bytes cannot mean two things, so a UTF-8 file whose only such text is like `1¥` reads as `1楼` if GBK is named.

**Tests.** `Encodings.Utf8WithoutAMarkIsNotReadAsOneOfSeveralBytes`, `Encodings.TrueOnesOfSeveralBytesLoad`, `Encodings.NoLabelOfTheEventComesBackInAnother`.
