# Getting payloads off the disk

**Problem.** After an archive, `grep` found buyers' payloads in blob files, tables, trimmed log segments and later backups, and on an idle
cluster they stayed for good.

| Option | Verdict |
|---|---|
| Encrypt under a key for each event, and delete the key | Does nothing for one order, costs every purchase, and the key itself lies in the same files |
| Overwrite values inside blob files | Breaks their checksums, and the snapshots that share them |
| Payloads in a column family of their own | They are most of the state, so a rewrite would be little smaller |
| Rewrite the state, after a wait that grows with its size | **Chosen.** The rewrite existed already, to get space back |
| Never keep log bytes older than a minute | Doubles a slow sale's writes, and takes the log from lagging peers, even where nothing is ever erased |
| Wipe the log when the service has erased something | **Chosen** |

Three things held data on an idle replica, each until the next write, which never came:

- The store's view of the checkpoint before the last, which pins every value in it.
- The checkpoint's own entry, which the log keeps to show that it follows on, and with it the whole segment. A restart record now takes its place.
- A peer that is down, for which the log was kept.

A backup does not wait for the replicas. It rewrites its own copy, if the checkpoint's header says that the files may hold erased values.
That flag also carries the duty across restarts and snapshots.

Under load the log overwrites its own first few files within seconds. So wiping starts with the last file and goes downwards, and stops
where the log's new writes meet it.

## Details that the manual leaves out

As they stood at 66795804.

- *Erasure.* It also replaces the payload file with a copy that has zeros there, and rewrites RocksDB's live data. It spaces out those
  rewrites, so that erasures cost the disk at most about 5 MiB a second.
- *Erasure.* A retry can bring an erased payload into the log again. So any write whose payload nothing else would delete starts another
  wipe, as does an entry that was logged and then dropped.
- *Erasing a payload.* These times begin again when it restarts or installs a snapshot, and they need a working majority and room for the
  rewrite. Files that are being copied stay until the copy ends.
