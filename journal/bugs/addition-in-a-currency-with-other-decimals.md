# An addition in yen was priced as if it had cents

A developer (a model) confirmed a lead with a unit test.

**How it showed.** `add-seats` stored `5000` under `Price (JPY)` as 500,000 minor units in an event with two decimals.

**Cause.** The event's decimals counted as given by the operator, which ends all doubt about a currency.

**Fix.** An addition is refused if a heading, a price or a cell names a currency that cannot have the event's decimals. An event keeps no currency, so pounds still pass for euros.

**Cost.** An event that was created with `--decimals 0` for whole euros needs its additions without the currency's name and sign.

**Test.** `Meaning.AnAdditionIsNotInACurrencyWithOtherDecimalsThanTheEvents`.
