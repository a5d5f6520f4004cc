# An outage that followed a hiccup shed a light load

An outside tester (a model) found it in 0.3.0. Its script was `record-2-an-outage-after-a-hiccup-sheds-a-light-load`.

**How it showed.** Three followers paused for 0.15 s, ran for 0.08 s and paused for 3 s. At 100 holds a second, 64 to 194 holds then got 429.

**Cause.** Any queue makes the grant name a longest wait for a while, whatever the load. A client took such a last grant for an overload, and so excused none of the outage that followed.

**Fix.** With each word from a group that has a leader, the client records whether it is overloaded: it has just shed calls, or the grant allows 100 ms or less, as it does in a rush. Only then is an outage no excuse. Going by shed calls alone was rejected, since a thin client in a rush may have shed none yet. What is left: above a light load, an outage that begins within 250 ms of a queue of under 70 ms is still not excused by the client, only by the next grant.

**Test.** `channel.OneWrite.KeepsTheCallBehindItThroughAnOutageThatFollowsAHiccup`.
