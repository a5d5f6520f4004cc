# A failed deletion left an erased payload in a backup

`operator9-2-backup-keeps-an-unpurged-scratch-copy`. An outside tester (a model) found it on real processes.

**How it showed.** One deletion on the backup's disk failed. The command succeeded, and the backup held a scratch copy with a payload that had been erased before it began.

**Cause.** Scratch copies lie inside the backup's draft, and are removed by a destructor, which ignores errors.

**Fix.** Before a draft takes its final name it removes what those have left, and fails if it cannot.

**Tests.** `DraftFolder.WhatAnInnerDraftLeftIsNotPublished`.
