# `bench` reported a false flaw after an outage in format 3 and a switch

A developer (a model) found it in 0.3.0.

**How it showed.** A group of format 3 had an outage during a run, and then switched. The check called its holds late.

**Cause.** Such a group lists no standstills, so `bench` reads them from the events' feeds. It did that only for groups that still had format 3 at the end.

**Fix.** It reads the feeds if any group had that format at any time, and leaves out the gaps that a group has listed since.

**Test.** `scenarios.bench.it_passes_an_outage_in_format_3_before_a_switch`.
