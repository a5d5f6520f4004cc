# The importer still misread odd files, and refused ordinary ones

A tester (a model) found it: sale4-5-importer-still-misreads-in-silence, and the note of sale4-3-import-from-before-the-upgrade-is-not-done.

**How it showed.** A quotation mark in the header swallowed 90 seats, a total with dashes in its empty cells went on sale, `Floor,12,000` gave 12 free places, and yen named in a column
were stored as hundredths. Meanwhile `Soma Lounge`, `The "Gods"` and a note of two lines were refused.

**Cause.** Each guard tested a stand-in for its question, such as a count of delimiters or a final digit, and only for the column or the line where the last bug had been.

**Fix.** Each line of a quoted cell, in headers too, is read as if the marks were not there. Any line with two headings is considered as a header. One guard for split numbers covers prices, capacities and counts,
and weighs the next column's heading and the other lines. One object hears every mention of a currency. Seats are compared by the rule for labels. A sum is an area only by something that sets it apart.

**Cost.** A real area that is first or last, equals the sum of the rest, and has nothing of its own and no plain name must be moved between the others. Seats such as `12a` and `12A` cannot share a row.

**Limits.** Some files cannot be told from ordinary ones. `Floor,1,200` under `Section,Capacity,Price` is one place at 200 if no other line leaves its price out. A last `Floor,1000` after `North,500` and `South,500` is an area.

**Tests.** In `manifest_test`, from `Meaning.TwoStrayQuotationMarksSwallowNoLineOfAnyShape` to `Meaning.ACellThatItsKindOfLineHasNoUseForIsListed`.
