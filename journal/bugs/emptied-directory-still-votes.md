# A replica confirmed a sale into deleted files

**Problem.** The manual's remedy for a machine that is restored with its memory was to empty its data directory. Such a restore brings the replica back running. An outside tester (a model) followed the remedy,
and two replicas and the emptied one confirmed a purchase. A deleted file stays open, so every write and sync succeeded.

| Option | Verdict |
|---|---|
| Mend only the remedy | No. A stray `rm` does the same |
| Look four times a second | No. It confirms sales in between |
| The open file's count of links | No. It misses a directory that was renamed, or mounted over |
| `inotify` | No. A user has only 128 of them, and it cannot tell the replica's writes from another's |
| **After each sync, look up the path and compare the inode** | Chosen. It takes 1.6 µs for the segment, and as long for the mark |

No sync touches the identity or the state's folder, so those are looked up before each report, which takes 5.3 µs. Listing that folder each time made it 13.7 µs, so only the name that was last seen there is checked.
A `cp -a` over the directory keeps every inode and the times of writing, and a `chown` would change the other time. So the identity reserves space past its end, as the mark does, which such a copy frees.

The six tests in `scenarios.lost_files` confirm a hold on 620845a. One older segment or one table that is deleted alone is not noticed here. That is damage to one disk, and is found when it is read.
