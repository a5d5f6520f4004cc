# `add-seats` revived a presale that had ended

An outside tester (a model) found it: sale2-5-add-seats-revives-an-ended-presale.

**How it showed.** A pool had 800 general places and 200 for a presale, which was ended. The file's 800 became 900, and all 100 new places went to the presale.

**Cause.** Each channel in the file got what it lacked of its share first, and one that has ended lacks all of it.

**Fix.** From format 3, a pool that grows is refused if the file lists a channel for it that the event lacks, or if its channels would grow by more than it does.
Comparing only the sums would not do: 1,000 and 200 could be a new presale, or 200 more general places beside the old line.

**Cost.** A new channel gets places of an existing pool through `set-aside`, and no longer through the file alone.

**Test.** `Corrections.AnOldFileGivesNoPlacesToAChannelThatHasChanged`.
