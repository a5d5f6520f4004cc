# A block of many rows stopped its group

An outside tester (a model) found it: sale2-6-block-of-many-rows-stops-the-group.

**How it showed.** Blocking 4,000 rows of a section that had 250,000 held up every event of the group for 2.8 s.

**Cause.** Each area read through all the rows of its section.

**Fix.** One pass over the rows serves all the areas of a command. It costs nothing else.

**Test.** `Corrections.ManyRowsCostLittleMoreThanOne`.
