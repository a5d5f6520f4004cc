# The set-aside copy of lost sales could not be listed

An outside tester (a model) found it. Its script is `hosts-7`.

**How it showed.** The runbook says to settle those orders, but `dump-log` refused the folder.

**Cause.** It needed an identity, which a set-aside folder lacks.

**Fix.** `dump-log` prints every frame that can still be read there, trimmed ones included. Under load the log holds only seconds, so `--orders` prints the orders in the checkpoint. That needs the service key, and reads a copy, since opening a state changes its files.

**Test.** `scenarios.wrong_directory.files_that_lost_their_identity_can_be_listed_and_brought_back` and `the_orders_of_a_set_aside_checkpoint_can_be_listed`.
The script moves two of three replicas and starts only those, which now takes `--vacated`. To let them sell without it would let the third sell with either original.
`scenarios.moved.the_sale_that_a_wrong_vouch_lost_can_be_listed` has its steps, with that flag.
