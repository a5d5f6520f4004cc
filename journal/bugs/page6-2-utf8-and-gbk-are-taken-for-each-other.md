# UTF-8 and GBK were taken for each other, and seats went on sale twice

An outside tester (a model) found one direction on real processes. Its first fix left the other open.

**How it showed.** `Süd` in UTF-8 without a mark became `S眉d` under `--encoding gbk`. `一楼` in GBK became `һ¥` with no encoding named. `add-seats` took either for a new section.

**Cause.** About a sixth of the common letters of GBK are valid UTF-8 too, and a venue's file may have only one or two.

**Fix.** Under a named encoding, valid UTF-8 beyond ASCII is refused, with both readings. An earlier fix excepted files whose UTF-8 reading nobody would write. That guess read `1¥` in UTF-8 as `1楼`, and is gone.
`add-seats` works out what each label of the event becomes in a mix-up, in both directions, and refuses those. Before, it did so only for areas, in one direction, and for windows-1252.

**Cost.** A true GBK file whose only such text is like `A台`, `1楼` or `380元` must be saved as "CSV UTF-8". d131133 loaded it.

**Tests.** `Encodings.Utf8WithoutAMarkIsNotReadAsOneOfSeveralBytes`, `Encodings.AFileWithTwoReadingsIsToldBoth`, `Encodings.TrueOnesOfSeveralBytesLoad`, `Encodings.NoLabelOfTheEventComesBackInAnother`.
