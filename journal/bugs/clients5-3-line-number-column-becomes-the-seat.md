# A column of line numbers became the seat

An outside tester (a model) found it on real processes.

**How it showed.** `No.,Section,Row,Seats` made 3 seats of 60, and so did `Section,Row,Seat,Seat end`.

**Cause.** Any column of seats displaced a column of ranges or a loosely named last seat, however vague its own name.

**Fix.** `No.` and `Number` give way to any column that gives runs. Of the names for a last seat, only `End` gives way to a column of seats.

**Test.** `Headings.AVagueOneDisplacesNoRun`.
