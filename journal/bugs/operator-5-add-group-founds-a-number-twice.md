# `add-group` founded a second group under a number in use

`operator-5-add-group-founds-a-number-twice`. An outside tester (a model) found it on real processes.

**How it showed.** With an old cluster file it said "Added group 1" a second time. The twin denied the first one's event, and sold its seats again.

**Cause.** The number came from the caller's file, and nobody was asked.

**Fix.** The number is claimed in group 0's log before anything is written; see [the roster](../roster-of-groups.md). `group retire` and `replace`, whose file is
handed to every host, refuse an old one too. The cost: `add-group` needs the operator's key and a running group 0.

**Tests.** `scenarios.groups.no_number_is_given_out_twice`, `a_group_that_was_founded_unannounced_makes_itself_known`,
`TicketService.ACatalogueThatKeptNoCountKnowsTheGroupsOfItsEvents`.
