# A copy forgot what its original had sold after the vouch

A developer (a model) found it by reading, and showed it in the simulator.

**How it showed.** C was copied and vouched for. The original then started again with its proof, and sold with D and E. The copy started, and A, B and the copy could elect a leader without the sale.

**Cause.** A start with a proof begins no stay, so nothing overturned the vouch. The copy then voted on the operator's word alone.

**Fix.** A moved replica waits for all the others anyway, so it now hears them as witnesses too. Its vouch stands in for them only if all have answered and too few have a vote, as when a moved majority meets empty disks.
The cost is that its first start may take a new term, as one after a reboot does.

**Test.** `sim.Seeds/LeftBehind.ACopyForgetsNoSaleThatItsOriginalMadeAfterTheVouch`, and `AMovedMajorityNeedsNoWitnessesThatHaveLostTheirDisks` for the other side.
