# Recorded datagrams reopened a closed sale

An outside tester (a model) found it in 0.3.0. Its script was `guards-7`.

**How it showed.** After a restart of all five, a replay of their old datagrams set log time back, and 40 holds were granted after the closing. It took no key.

**Cause.** A replica knows its peers' earlier runs only from memory. After a restart a dead run's status was the newest, and since it echoed nothing, its round trip counted as 0 and its clock as timely.

**Fix.** A status that does not echo this run is only answered. Its sender counts as heard once one of that run has echoed this run within 5 s, and until then it displaces no run that has. A clock counts only in a status with such an echo.
A first version also kept a replica's door shut until then, which cost every start a heartbeat for no gain.
The other messages were read for the same mistake. Votes, testimonies, answers to clients and operators' calls name the run that asked. Appends, hand-overs and footholds are fenced by their term, and a client's request by its ID.

**Test.** `scenarios.recordings.they_do_not_reopen_a_closed_sale`, and `sim.Recordings`.
