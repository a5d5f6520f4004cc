# A total went on sale

An outside tester (a model) found it: sale-3-a-total-line-goes-on-sale.

**How it showed.** `Grand Total:,1500` became a third pool, and 3,000 tickets were sold for 1,500 places.

**Cause.** A few exact English spellings were looked for, in the section alone.

**Fix.** Words for a total, in the common languages, count in the section, the row and the seat, whatever their punctuation. Under any name, a standing line is refused
if it is the sum of those above and has no price or tier of its own. Refusing every such sum was rejected, since areas of 100, 100 and 200 are ordinary.

**Cost.** In a file without prices or tiers, a real last area that equals the sum of the others must be moved up.
A total under an unlisted word that carries an ordinary price still passes.

**Test.** `Meaning.ATotalIsRefusedHoweverItIsCalled`.
