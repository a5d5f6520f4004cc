# `set-aside --standing` read octal

`sale4-4-set-aside-reads-octal`

**Found by.** An outside tester (a model), in this release's own fixes.

**How it showed.** `0100` set aside 64 places.

**Cause.** It is a pair, whose type the rule for whole numbers did not know.

**Fix.** Its count is read as text, by the code that reads `hold --standing`. No other option is a pair with a number.

**Test.** `scenarios.arguments.a_channels_share_is_decimal`.
