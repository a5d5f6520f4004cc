# Tests that went with the client's own window

Known issue 36, from reading the history: 94c3671 deleted tests along with their mechanism. I matched them to successors by reading, and changed none.

| Deleted | What holds it now |
|---|---|
| `AStalledGroupIsSentFewBodies`, `CallsThatTimeOutMakeNoRoom`, `ReplicasThatAreNotHeard` | `Batching.SilenceStopsAClient` allows no body at all while calls time out, where they allowed 12 to 16. `APauseBetweenCallsIsNoSilence` has the rest |
| `Allowances.*`, `Window.*`, and the `Batching` tests of the window | `TheWindowBoundsWhatIsUnanswered`, `TheGrantSetsHowOften`, `sim.Rush` and `sim.LongPaths` |
| `Lateness.*`, `AKeeperThatWasOftenLate`, `AStandingQueueBringsFewerCopies` | `PayloadsGoWhereTheSharesSay` and `sim.Crowding` |
| `Doors.*` | `sim.Doors` |

The first row was compared line by line, and the others by what they claim.
