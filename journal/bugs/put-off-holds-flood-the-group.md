# Holds that waited for the clocks flooded their group

An outside tester (a model) found it in the [fix for split clocks](two-clocks-against-two.md), before any release. Its script was `damage-2`.

**How it showed.** In a bare majority with one clock an hour ahead, one hold made 3,440 entries in 5 s, and another event's buyers got 429. The retry of a hold that had been granted earlier timed out.

**Cause.** A call that is put off is told that its event is here. The router asked where the event was, heard the same, and sent the call again at once. And the group put a write off before it looked for a stored result.

**Fix.** The router holds such a call back for as long as it has already taken, from 250 ms to 1 s. The group puts a write off only once its ID has proved new, and still stores nothing for it.

| Option | Verdict |
|---|---|
| Say that the event is underway | No. All of its calls would wait, purchases too |
| A new kind of answer | No. Clients of 0.3.0 could not read it |

A hold may now wait up to a second beyond the doubt.

**Clients of 0.3.0** have the old router, so only a replica can slow them. It now holds its answer to a `Locate` back for 100 ms, if that asks about an event whose sale is in doubt. Such a client's other calls to that event, purchases too, wait up to that long.
Holding the put-off answer itself back was rejected: today's clients would keep those calls open, and their other calls would wait for room.

**Test.** `scenarios.put_off`, `scenarios.previous_hosts.its_client_pauses_before_it_repeats_a_hold_that_was_put_off` and `service.TimeInDoubt.AnswersARetryAsTheFirstTime`.
