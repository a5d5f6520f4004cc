# Calls are shed when the quorum comes to need newly far followers

`far8-5-newly-far-quorum-still-sheds`. An outside tester (a model) found it on real processes.

**How it showed.** Two followers got 190 ms farther each way, and the near ones died 2.5 to 6 s later. In about half of the rounds, up to 1,200 calls were shed
a second afterwards. With 100 ms none were.

**Cause.** Not traced.

**Fix.** None yet. Giving [a slot its round trip](slot-times-out-within-a-round-trip.md) did not help: four rounds of six still shed.

**Tests.** None. The same steps shed nothing on eight seeds of the simulator, and real processes show it too seldom for a test that must always fail.
