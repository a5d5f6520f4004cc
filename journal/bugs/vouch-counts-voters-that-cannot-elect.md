# `vouch` counted voters that could not elect a leader

An outside tester (a model) found it. Its script is `votes-known-H10`. Another found the second case by reading.

**How it showed.** `vouch` refused because three others "can elect a leader". One of them was an earlier incarnation, or a new one whose admission was never committed.

**Cause.** It believed each replica's own list of members.

**Fix.** A replica is left out if newer committed members do not name it, and `status` warns of it. The command then refuses only if some candidate would get a majority of the votes that it counts. Asking for a majority that all count each other was rejected: an election needs only the candidate's count.
A replica of 0.3.0 reports no last term, so it gets the benefit of the doubt both as a candidate and as a voter. Beside those, the second case may still be refused.

**Test.** `scenarios.whose_vote.an_earlier_incarnation_does_not_count_as_a_voter`, and `server.Vouch.*`.
