# When set-aside files may go

Three bugs of `vouch` and founding lost sales for good only because the replicas that had them rejoined, became ready, and
deleted `set-aside/`. Being admitted says nothing about what the group has.

Now a replica that is ready compares each folder with the group's history. Entries are chained, so two of them speak for a
folder: the last that it knew to be committed, and the last with requests. An entry is in the history if the era at its index is
its own. The usual reason for a rejoin is damage, so the log is salvaged frame by frame, and not read as a chain.

| Option | Why not |
|---|---|
| Keep every folder until an operator deletes it | Each rejoin would leave a log and a state, with payloads that erasure never reaches |
| Keep only for entries known to be committed | A replica learns of a commit after the buyer does, so the last sales before a crash would not count |

The cost of the rule chosen: a replica that rejoins after it logged requests which never committed keeps that folder, since it cannot tell them
from lost sales. That gets a line in its log. Only committed entries make `status` warn. Entries of format 1 have no chain, and are compared by
index alone. The comparison reads the set-aside log once, in the background.

## Details that the manual leaves out

As they stood at 66795804.

- *Set-aside files.* If it has a file that no replica wrote, move that away and restart the replica.
