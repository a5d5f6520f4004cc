# A correction cut off what the clerk was typing

An outside tester (a model) found it at d131133. Its folder is
`page-5-correction-cuts-off-a-typed-reference`.

**How it showed.** The reference `card-4711-0815` was stored as `card-47`, and a zoomed map jumped
under the pointer.

**Cause.** A new revision was treated as another event, which disables every field and fits the map.

**Fix.** A new revision changes the manifest in place. Seats keep their places, and added ones lie
below them until the map is fitted.

**Test.** In `tests/frontends/gateway/page_basket_test.py`:
`test_a_correction_does_not_cut_off_typing`, `test_a_correction_moves_no_seat`.
