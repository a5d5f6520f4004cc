# `vouch` took a grown log that lacked its newest file

**Problem.** Without a mark, `vouch` knew that a copy lacked a segment only by counting the files. A log whose checkpoint is late adds files, and nothing said how many. An outside tester (a model) saw that in the code.
A log of 18 files without its newest looks like a whole log of 17, and a vouch for it gives up the last sales without a word.

| Option | Verdict |
|---|---|
| Refuse every log that has no spare file | No. Whole copies would need `--accept-loss` |
| Keep the count in a file | No. The copy that lacks the segment may lack that too, or have an older one |
| **End the segment before with an empty frame of the next** | Chosen. `vouch` already refuses a log with remains of a later write, and 620845a reads past it in the same way |

It costs one block and one sync for each file past the budget. If the power fails between that frame and the next, `vouch` refuses as it does for any torn write.
