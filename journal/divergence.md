# Noticing that replicas differ

**Problem.** After a rollback two histories could run side by side, and all five replicas reported ready. A follower never compared entries at or below its commit, and a term and an index no longer name one entry once a vote is forgotten.

| Question | Chosen | Not chosen |
|---|---|---|
| What names an entry? | A hash chain, and an era that each leader draws | Term and index. The forgotten term is usually the very next one to be used |
| And once the log is trimmed? | Each checkpoint lists where its last 4,096 eras began | Keeping hashes, which grow with the log |
| How are states compared? | A running checksum of results after each entry, and one event's seats at every 16th | A digest of the whole state, which would hold up the apply thread |
| Who stops for two histories? | All who learn of it | The minority. Its sales were confirmed too, and the majority is selling their seats |
| Who stops for two states? | The minority | All. One bad memory module would stop the sale |

## The commit that nobody had recorded

A witness objected only to the loss of what it knew to be committed, and it recorded that at most every 20 ms. With a power cut right after the sale, D and E came back with what looked like an ordinary uncommitted tail, and overwrote it.
The test on real processes found this, and was wrongly given a wait of 500 ms before the cut. The wait is gone.

| Option | Verdict |
|---|---|
| Sync the commit before answering | No. It is the only complete cure, and costs every sale a second round of syncs |
| Record the commit with every entry | **Chosen.** It shares the entry's sync, for about 35 bytes. Only the last entries in flight are left in doubt, and a purchase always shows its hold |
| Two eras in one term are proof | **Chosen.** It covers a sale made just after an election, in whose term nothing is known to have committed |
| Let A and B expose C | **Chosen**, as [receipts](probation.md#receipts). It prevents the loss, where the others only report it |
| Each replica keeps a lineage of its runs, and a witness stops if a rolled-back peer's lineage lacks one while its own tail is overwritten | No. The tail may have been lost fairly, before a harmless rollback, and a healthy group would stop. It also needs C to be alive when D returns |

What is left is in [the guarantees](../docs/guarantees.md#a-whole-machine-rolled-back). Its core cannot be seen by anyone. Take a run in which C loses power just before an entry reaches it, and another in which C syncs the entry, the sale is answered, and C is
rolled back to that moment. If D and E sync nothing more, all five disks are the same in both, and in the first the group must go on.

## Details that the manual leaves out

As they stood at 66795804.

- *Replicas that differ stop.* If one replica's state differs from a majority's, as after a fault in its memory, that one stops. It keeps
  its files until you choose what stands. With fewer to compare, only the larger side answers, and at a tie neither does.
- *Replicas that differ stop.* This detects damage, but does not prevent it: a damaged replica may answer wrongly until the next comparison.
  The samples cover every write's result and, now and then, an event's seats. Other damage shows only once it changes a result. A replica
  that has missed over 4,096 elections and returns of other replicas cannot be compared.
- *Ordering.* Each entry has its leader's **era**, a random number drawn for the term, and a hash of all earlier entries. One equal hash
  proves that two logs agree, even if a rollback gave a term two leaders. After a trim only eras, and the last entries of the newest ones,
  can be compared. So from format 5 a leader also begins one whenever a peer restarts or returns, which is what it sees after a restore with
  its memory.
- *Log records.* A `CheckpointMeta` starts with the bytes 0 and 2. It keeps the last 4,096 eras and the ballots of the last 256 elections,
  so that histories can be compared after a trim. It also keeps 16 bits of the hash of each era's last 256 entries, for the newest 2,048
  such entries. After a recovery it ends with the generation, and those that it continues.
