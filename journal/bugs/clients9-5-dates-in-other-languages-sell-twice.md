# A section that had become a date in another language went on sale twice

An outside tester (a model) found it on real processes, with dates that it typed as spreadsheets write them.

**How it showed.** `add-seats` took `3月4日`, `03월 04일`, `03.Nis` and `03-Απρ` for new sections beside `3-4`, and `1:00 AM` beside `1 A`.

**Cause.** The guard needed the new name to be a date by itself, going by a list of months, and looked for the day among its words.

**Fix.** Beside an area that is two numbers, any word with one of those numbers counts as a month. Numbers are compared as runs of digits, and times count too. Such a word counts for rows and seats as well, within their section or row.

**Cost.** A true `3-Left` or `Box-12` is refused beside `3-12`, unless the file lists both.

**Tests.** `Meaning.ARowOrASeatAndItsDateInAnyLanguageAreNotBothOnSale`, `Meaning.AnAreaAndTheDateMadeOfItAreNotBothOnSale`.
