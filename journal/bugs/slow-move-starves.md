# A slow move starved into "interrupted"

A lead from an outside tester (a model), reproduced in the simulator. It has no folder.

**Cause.** Moves take turns to send a piece. A move lost its turn whenever the pace made it wait, so the same ones could be passed over until their target dropped the copy.

**Fix.** A move keeps its turn until it has sent.

**Test.** `SlowMoveScripts.EachOfManyMovesGetsItsTurns`.
