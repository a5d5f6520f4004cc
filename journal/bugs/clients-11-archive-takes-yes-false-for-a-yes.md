# `event archive --yes=false` archived

`clients-11-archive-takes-yes-false-for-a-yes`

**Found by.** An outside tester (a model), at d131133.

**How it showed.** A script that passed `--yes="$CONFIRMED"` deleted the event whatever the variable held.

**Cause.** The flag was bound to no value, so naming it counted.

**Fix.** Every flag is bound to a `bool`, also `status --json`. `--yes=` is refused as empty. It costs nothing.

**Test.** `scenarios.arguments.a_false_yes_confirms_nothing`.
