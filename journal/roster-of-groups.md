# Which groups a cluster has

**Problem.** `backup` and `add-group` took the caller's cluster file for the list of groups. With an old file, one left a group out and the
other founded a twin. Running clusters already have groups that nothing recorded.

| Option | Why not |
|---|---|
| A generation in the file, compared with the replicas' | Their files are the last to be updated, by the manual's own steps |
| An identity for each group, checked by its clients and peers | It tells twins apart once both exist. It does not help a backup |
| Work the groups out from the catalogue's entries alone | It misses a group that has had no event yet |
| Group 0 keeps a count, and `add-group` claims the next number in its log | **Chosen**, with the last as a floor |

Groups from `init`, `restore` and earlier releases make no claim. So each new leader tells group 0 that its group has begun, and how many its
file lists. The roster is the highest of that, of the claims, and of every group that an entry or a move has named. Only a group that an earlier
release added, that has had no event, that no running leader's file lists and that has not run since the upgrade is unknown to it.

A claim and the file's edit cannot be atomic. If the command dies between them, every file is old for good. So the newest claim keeps its
addresses until that group has begun, and the same claim may be repeated until then. Two sets of directories for the same addresses cannot both run.

A backup that finds its file old could fetch the missing addresses and go on. But group 0 does not hear of replaced machines, so it fails and says why.
