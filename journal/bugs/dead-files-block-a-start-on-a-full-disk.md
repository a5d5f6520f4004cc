# Files of no use kept a replica from starting on a full disk

An outside tester (a model) found it. Its script is `core-6`. [An earlier check](../independent-check-14.md) noted the case of `log_bytes`.

**How it showed.** Every start failed for lack of room, beside a dead spill, or segments that a lowered `log_bytes` no longer needed.

**Cause.** Both were deleted only after the state had been opened, which writes.

**Fix.** A start deletes them before it writes anything. Of the segments it deletes that early only those that hold no frame.

**Test.** `scenarios.vanished_files.a_dead_spill_makes_room_for_a_start` and `a_lower_log_bytes_makes_room_for_a_start`.
