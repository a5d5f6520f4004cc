# `vouch` brought back files that the leader had shown to be short

An outside tester (a model) found it. Its script is `votes-3`.

**How it showed.** A machine was rolled back with its mark, and rejoined. A later `vouch` took the set-aside files, and a seat sold twice.

**Cause.** The reason for the rejoin went only to the replica's log.

**Fix.** The replica writes the reason to the file `lack`, which is set aside with the rest. `vouch` then needs `--accept-loss`. It does the same when a peer's receipt exposes it, and deletes the file if it then catches up. Recording the acknowledged index was rejected, since a later term may overwrite that entry.

**Test.** `scenarios.short_copies.a_log_that_the_leader_showed_to_be_short_is_refused` and `a_log_that_a_peer_showed_to_be_short_is_refused_until_it_has_caught_up`, `Vouch.RemembersThatTheGroupShowedFilesToBeShort`.
