# Remarks that changed a column's meaning passed

An outside tester (a model) found this on real processes: `sale-11`.

**How it showed.** `Seat (per row)` with 20 sold one seat, and `Capacity (m²)` sold an area.

**Cause.** Outside prices, a remark passed unless it had one of twelve words.

**Fix.** Each column has a list of harmless words (`remarks.cpp`). A longer list of harmful ones would never be complete. The cost: an unusual harmless remark must be taken out.

**Tests.** `Remarks.OnlyThoseKnownToBeHarmlessPass`.
