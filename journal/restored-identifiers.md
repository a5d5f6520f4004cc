# Identifiers after a restore

**Problem.** Back up; A holds; restore; B holds. Both were the event's next hold, so both got one ID, and A's purchase bought
B's seats. Orders, cursors, events' IDs and positions repeated in the same way. A backup cannot know what followed it, and one
backup may be restored several times.

| Option | Why not |
|---|---|
| A new cipher key for new holds | Covers holds only |
| Skip a fixed gap | Two restores of one backup skip to the same place |
| Skip a random gap | Later restores no longer sort after earlier ones, which exports and "latest position wins" rely on. An index has only 48 bits: gaps of 2^40 to 2^42 allow about 100 restores in a row, and two runs of 10^9 entries collide once in 1,600 |
| Skip to the clock times a rate that nothing reaches | **Chosen** |

Events use 4,096 a millisecond from 2020, which stays under 2^53 until 2089. Indexes and events' serial numbers have 48 bits, and use 64.

The first design took the time of `tessera restore`. That fails for a spare that is restored together with the main cluster, and
started after it has died. So the state only notes the restore, and leaps at the first entry with a fresh time. An index cannot wait for
that, so two clusters restored a second apart shared positions after 64,000 entries.

A position need not be the index, as moves had shown. A restored group now adds a lead, which follows the clock until its first write and is then fixed.
The first entry was the wrong moment for the other numbers too: a spare that was started at once, and idled, leapt to just above the main
cluster's base. They now leap again at the first write. The first leap stays, since expiries give out cursors with no write. The cost is that `dump-log`'s
positions are no longer the answers' in a restored group.

Inside, an event still counts from 1, so its tables stay dense. `inventory/numbering.h` maps counts to numbers, and costs an event that
was never restored one test for an empty list.

Found while writing it: the catalogue is copied last, so a backup can list an event that its group has not created. Creating it again
would count from 1 under the same ID. Such an event leaps at its creation.
