# A move was called off, and nobody could tell the originals that their copies had sold

Outside testers (models) found it, with the scripts `last-1-calling-a-move-off-beside-0.3.0`, `hosts-4`, `operator-2-upgrading-the-peers` and `moves-1` to `moves-3`. A developer (a model) found the third form.

**How it showed.** The copies sold a seat. The operator vacated them and vouched for the originals, which sold that seat again. The manual said that the originals would say if they were left behind.

**Cause.** An original holds the same bytes whether or not its copy has run, so only a peer can tell it. Where none could, the originals took the silence for a no:

1. In format 3, peers that run 0.3.0 record no line, and those of this release forget it if they go back.
2. With `--vacated` the originals did not wait for the peers that knew. The group then stopped when one returned.
3. If every replica had moved, as to another site, no peer was left at all.
4. Copies that were vouched for with `--vacated` sold while the peer was down.

**Fix.** A guard that cannot tell refuses. `vouch` takes the files that `vacate` left only with `--accept-loss`. A peer that does know of the copies still tells the originals.
`vacate` records in the mark which files it left, so a copy on another disk of the same host needs no flag. If it could not see them, every log that the mark has seen counts as those files.
The same files under another `--marks` are what a change of user leaves too. They get their vouch, but now wait for all their peers, as on another host (`moves-3`).

**Our first fix** (e868a99b) refused only where no peer could tell. `vouch` refused the first two forms, and in the third the originals waited for a voter that had not been away with them.
A tester broke it within five minutes. In the fourth form the peer and the originals hold just what they hold after a harmless call-off, so no answer ever proves that one is harmless. An original on 0.3.0 also passed for a voter that had stayed (`moves-2`), and a move to new disks of the same hosts passed for a call-off (`moves-4`).
One rule in `vouch` replaced two proofs, a field in the answers and a new wait.

| Rejected | Why |
|---|---|
| Have copies ask peers of 0.3.0 to record their line | It covers only the first form, and those would then write what 0.2.0 takes for damage |
| Let `vacate` on the copy say whether it has run | That is only a warning, and the copy may be gone |

**Cost.** A harmless call-off takes `--accept-loss` too. So do data and a mark that move together on their own disks after `vacate`, which 0.3.0 allowed. So does a copy under the same marks that already had the original's path at `vacate`, or whose original was gone by then (`calloff-5`).

**Two holes in the new rule.** The flag that every call-off needs also took a short log without a word (`calloff-3`). Now `vouch` refuses that once, stores the reason, and takes the log only at a repeat.
And originals that had set their files aside needed no flag, since the vacated mark was of a later life (`calloff-4`). The recorded birth now decides there.

**What is left.** An original that was never vacated, has lost its mark, gets other `--marks` or is copied anew looks like any moved copy. To vouch for it after its copy has run is to vouch for an old disk, which only a peer can expose. `originals_with_new_marks_are_refused_if_no_peer_has_stayed` is expected to fail.

**Tests.** All of `scenarios.called_off`, and `scenarios.previous_hosts.originals_that_no_peer_would_tell_of_their_copies_get_no_plain_vouch`.
