# Queries with thousands of parameters passed the bound on memory

An outside tester (a model) found it in 0.3.0. Its script was `gateway-10`.

**How it showed.** 9,000 waiting requests with 2,600 parameters each took 170 KiB a connection.

**Cause.** A call keeps its parsed query outside every room, and unknown parameters were refused only after the look-up.

**Fix.** Over 16 parameters are refused at once. An import has one for each tier, so its query counts in the uploads' room.

**Test.** `scenarios.crowds.a_query_of_many_parameters_is_refused_before_it_waits`.
