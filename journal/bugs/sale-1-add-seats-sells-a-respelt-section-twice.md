# `add-seats` sold a respelt section twice

An outside tester (a model) found it: sale-1-add-seats-sells-a-respelt-section-twice.

**How it showed.** A later file wrote `PARTERRE SÜD` for `Parterre Süd`, used a no-break space, or wrote `A1` for `A01`.
The seats went on sale again: 10 tickets for 6 seats.

**Cause.** There were two rules for labels that look alike. The importer's used ICU. The replicas' folded only ASCII.

**Fix.** Both use `compare::likeness`, and a new row that looks like one of its section's is refused too.
Replicas must agree whatever their release of ICU. `NFKC_Casefold` depends on a list of ignorable characters that
Unicode may change, so the rule asks ICU only for decomposition and case folding, which are frozen, and only for the
characters of Unicode 14. Requests of format 2 keep the old rule.

Dropping every accent was rejected: Spanish venues have rows N and Ñ. Accents count in words of one or two letters.
Within one file `1` and `01` stay two seats, as the manual promises, since its author listed both.

**Cost.** A file with the rows `1` and `01` in one section is refused. `api::difference` left the client library, so that
the library needs no ICU.

**Tests.** `Corrections.ASeatThatIsSpeltAnotherWayIsNotAddedAgain`, `Corrections.ALoggedAdditionKeepsItsEffect` and
`Likeness.*`, one of which pins the fold of every character.
