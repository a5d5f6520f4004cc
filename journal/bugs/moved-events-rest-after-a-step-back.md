# The balancer ignored moved events after log time stepped back

An outside tester (a model) found it in 0.3.0. Its script was `clock-7`.

**How it showed.** Four events moved while all clocks were an hour fast. Once those were set right, the balancer left the four on one busy group.

**Cause.** An event rests for 10 s after it arrives. An arrival that was ahead of log time was reported as 0 ms ago, until log time got there again.

**Fix.** Such an arrival is reported with no age, so the event may move. Moving the stored time back with the step would be exact, but changes replicated state, so it would wait for the switch. The cost is that one rest may be cut short, and another comes when log time passes the arrival again.

**Test.** `service.TicketService.AnArrivalThatLogTimeHasSteppedBackPastIsNotRecent`.
