# Some respellings passed the look-alike rule

An outside tester (a model) found it on real processes.

**How it showed.** `add-seats` took `Queen´s Box`, `Plyta` and `LàHaut` for new sections beside `Queen's Box`, `Płyta` and `Là Haut`.

**Cause.** `´` decomposes to a space and an accent. Letters with a stroke do not decompose. Words of two letters kept their accents.

**Fix.** The rule knows those apostrophes, strokes and ligatures, and takes the accents from words of two letters in a longer label. So `Fila NN` and `Fila ÑÑ` are now alike.
A letter that stands alone keeps its accent, or `Blok C` would be `Blok Ç`; joined to its neighbour it loses it, so that one respelling still passes.

**Test.** `Likeness.SpellingsOfOneLabelAreAlike`.
