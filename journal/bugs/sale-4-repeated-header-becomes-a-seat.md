# A second header was sold as a seat

An outside tester (a model) found it: sale-4-repeated-header-becomes-a-seat.

**How it showed.** Two joined exports, each with a byte-order mark, sold row `Row`, seat `Seat`.

**Cause.** A repeated header was known only byte for byte.

**Fix.** Any line that would do as a header is one, and its columns hold for the lines below it. A line that is nearly one is refused, and a rule of dashes is skipped.

**Test.** `Meaning.AFurtherHeaderIsNoSeat`.
