# `vouch` took a file that was cut short, once `log_bytes` was lowered

**How it showed.** An outside tester (a model) saw it by reading, and a unit test then showed it. A copy with no mark, whose newest segment was cut between two
frames, passed if `log_bytes` had been lowered since.

**Cause.** A file was taken for full once it had the size that the setting gives, though the others were larger.

**Fix.** A file that ends with a frame is full only if it has exactly that size, or no other is larger. A sound log whose last record is larger than a segment,
beside a still larger one, is now refused.

**Left.** A cut file still passes if it is the only one of the old size, and is longer than the new ones.

**Tests.** `storage.Vouch.RefusesAFileThatWasCutBetweenFramesThoughTheBudgetWasLowered`.
