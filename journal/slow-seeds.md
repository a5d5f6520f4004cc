# Seeds that missed a time limit

Five of 25,000 random seeds gave right answers too late. Further sweeps found more of the same kinds, and three new ones. Each kind now has a script, which failed before its fix.

| Kind | Seeds | Cause | Fix |
|---|---|---|---|
| A follower asks for nothing | 202962 | It had been paused before it had timed its peer, so 2 s in its own socket passed for distance. A repair was lost, and its timeout of 3.6 s had been fixed when it was asked | A round trip far below the mean distance restarts the mean. A search's wait is cut to what the present estimate allows |
| The log outruns a transfer | `--rollbacks` 400754, 401383, 403597 | Two slots of 2 KiB on a round trip of 8 ms carry less than the load. The defaults would do the same on a path of 240 ms, at 8 MB/s of cores | Chunks double after each second in which entries came at under twice the log's pace, and after each snapshot round that was outrun. The pull window still bounds them |
| Peers keep less than one round | `--rollbacks` 4011248 | Thrice `retained_bytes` was about 50 ms of the load | After a peer has been catching up for 5 s, at least 64 MiB are kept for it. With the defaults that changes nothing |
| A witness names a dead leader | `--rollbacks` 4008720 | Its disk hung before it had recorded the term, and only the election timer, which waits for that sync, cleared the leader. Replicas on probation waited for that leader instead of copying its log | It forgets the leader after an election timeout regardless |
| A client clings to a relay that is cut off | `--relays` 301104 | The relay answered promptly that it had no leader, and the client asked nobody else | [`RelayWatch`](admission.md) asks another replica |
| A client ignores a new leader's requests | `FarFollowers.MakeTheMajorityAfterAPowerCutOfAll`, seed 2 | It took the last bytes of its reserve for a tiny reserve, and charged itself up to 4 s for one call | The charge goes by the whole reserve |

Our first guess for 202962, a full log or a foothold, was wrong.

## Dead ends

- **Timing the 5 s by the roster's lag.** That ends when the snapshot is installed, just as the entries are needed.
- **Ending a catch-up by round trips.** It ends within an eighth of `catch_up_entries` of the commit. A follower whose round trip holds more entries than that stays in it while the load lasts, and is not ready.
  We allowed it two round trips' worth, and four before the next catch-up. It then swung between the two, and `FarFollowers.MakeTheMajorityAfterAPowerCutOfAll` took 3.9 s on 3 seeds of 10, against none before.
  Such a follower joins the quorum as soon as the commit waits for it, so we left it.

## Still open

One seed of 6,000 with `--slow-snapshots 5000` (8401814) missed the 3 s, and none of an earlier 15,000. The majority needed a replica on probation that was far behind. It alone was in touch with a better log, which could not be elected, so it had to
copy that log, and first to fetch a snapshot. Only a leader offers footholds. A witness could offer one too, but we did not build that.
