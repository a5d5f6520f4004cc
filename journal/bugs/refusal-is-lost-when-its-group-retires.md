# A refused write took effect after its group retired

An outside tester (a model) found it, with the script `library-4`.

**How it showed.** A creation was cut short after its reservation, and a hold got `unknown_event` and "not done". The group retired, the creation was finished in group 0, and the hold's retry succeeded.

**Cause.** The refusal was stored in the group that retired. Its bequest told only where events are.

**Fix.** From format 5, a group that has closed first sends group 0 all the results that it still has, in `Refusals` steps. Group 0 passes over the IDs that it knows, so a step may be repeated.
It answers for the event only after the bequest, and so has them all by then. A retirement takes one more commit in group 0 for each 48 KiB of them.

| Rejected | Why |
|---|---|
| Store no `unknown_event`, and call it "unknown" | A mistyped ID could never be settled, and programs of 0.3.0 would still read "not done" |
| Archive a reserved event when its group retires | Format 2 did, and a creation that raced the retirement was lost |
| Send only the refusals of events in the catalogue | The catalogue may reserve one between that check and the bequest |

**Test.** `MoveScripts.ARefusalFromBeforeTheCreationOutlastsItsGroup`, `Enrolment.TheHeirRepeatsTheRefusalsOfAnEventThatItCreates`, and the simulator's `--seasons`.
