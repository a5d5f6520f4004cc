# An empty argument refunded the whole order

`clients-1-empty-argument-refunds-the-whole-order`

**Found by.** An outside tester (a model), at d131133.

**How it showed.** `refund --standing "" 1` refunded every place, `group drain ""` drained group 0, and `--best 010` held eight.

**Cause.** CLI11 turns an empty word into the default of the type, and reads numbers as C does.

**Fix.** `parse_strictly` refuses an empty word anywhere on the line before CLI11 sees it, and makes every whole-number option decimal. A validator for each option would not have done: CLI11 takes an empty word in `--seats` for a separator, so `block --seats Stalls ""` blocked the section. The cost is that `--payload ""` and `--reference ""` are refused too.

**Test.** `scenarios.arguments.empty_words_are_refused` and `numbers_are_decimal`.
