# A pool grew although its file misstated the channels

An outside tester (a model) found this on real processes: `sale-13`.

**How it showed.** A file with 250 places for the general sale passed, and gave 200.

**Cause.** Only the file's channels were compared, and only where they rose.

**Fix.** From format 5 on, a share that the file lowers or leaves out is a `mismatch`. A check in the front ends would have missed the library, and raced with a change of the channel.

**Tests.** `ChannelChanges.APoolGrowsOnlyIfItsFileListsTheSharesAsTheyAre`.
