# Seats that were sorted above the header were dropped

An outside tester (a model) found it: sale2-4-seats-sorted-above-the-header-are-dropped.

**How it showed.** A sheet that was sorted with its header gave 600 seats of 1,800, with no message.

**Cause.** Nothing looked at the lines above the header.

**Fix.** One that has the shape of places is refused. The others are listed in `ignored_lines`.

**Test.** `Meaning.PlacesAboveTheHeaderAreRefusedAndTitlesListed`.
