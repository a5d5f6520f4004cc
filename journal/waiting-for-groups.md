# Which calls may wait for a group

A gateway has only so many connections, open requests and bytes. Calls for a group that has stopped keep theirs for 5 s, and could take all of them from the groups that still sell.

Two lines of work had each made a rule for this, and they met when HTTP/2 and batches were merged.

| Rule | What it missed |
|---|---|
| 0.4.0: a group that has been silent for 100 ms may fill three quarters of what the others leave. Each call counts as a connection | An item of a batch takes no connection, so with 16 connections only 12 items could wait. And at 400,000 calls a second, 100 ms bring 40,000 items, which is more than the 32,000 that a gateway holds |
| The shelf: a group may have no more open calls than there is room left for | It counted only open requests, not connections or bodies. It guessed the other threads' counts, and only `serve_command` asked it |

Merged as they were, a call whose event was cached skipped the first rule. Packages' look-ups and the consumers' routes skipped both.

There is now one, in `gateway/waiting.cpp`. A call counts its share of whatever it could use up: its body, its connection, or its place among the open requests. A lone call counts once its group is silent. A sale in a batch or over HTTP/2 always counts, since those come faster than a silence shows.
Counting every lone call too would have been simpler, but one healthy group could then never use the last quarter of the connections.

Public maps need no token. Had they counted like buyers, a crowd could have filled a group's part during a failover, and buyers would have got 429 where they now wait. So they stop at a third of it.

Dates exposed a second gap. The router reports a move under the series' ID, and the gateway looked a date up under its own. After a move it charged the date's calls to the old group. `Homes` and `Silences` now go by the series.

`tests/frontends/gateway/silence_test.py` has these cases.

## Dates' names

Only the catalogue has names, and they can change. Putting them into every answer would have made a retry's bytes differ after a rename, and every sale of a series depend on group 0. Echoing the name that the caller gave fails too, since a retry may give the ID. So only reads show names. They come from a copy that lasts a second, and are left out while group 0 is silent.

## Details that the manual leaves out

As they stood at 66795804.

- *Running a gateway (limit; default).* Calls that wait for a group which has not answered for 100 ms: Three quarters of what other groups
  leave of those connections and of the sales' memory, and half of what they leave of the open requests. Public maps get a third of that.
  More get 429. Sales and reads for one group that answers, in batches or over HTTP/2: The same, and a sixth more for calls on an existing
  hold.
- *Creating an event.* If you name a group that is down, waiting or being drained, you get `group_closed`. From format 5, only what your own
  client finds decides that. While any group is down, a creation takes a second longer.
- *Managing events.* Large creations reach a group a few at a time, so that its other events go on selling. While a creation waits for its
  turn, its timeout counts from the group's last answer to another. `archive_event` also undoes a creation that was cut short.
