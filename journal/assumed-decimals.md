# Events that were stored without decimals

Release 14945a9 used `--decimals` to read a file, and did not keep it. Later builds took its events to have two. On an event in yen, the page
showed 5,000 as 50.00, and `amend --price 6000` stored 600,000.

| Option | Why not |
|---|---|
| Guess from the prices | 5000 is a common price in cents and in yen |
| A flag on each command that reads a price | Whoever forgets it is wrong in silence, and the page stays wrong |
| Mark the events that a format 1 entry created | One replica has the event in a checkpoint while another replays its creation, so they would differ |
| **The packed manifest says whether it has them** | Chosen. New ones always hold the byte. The digest still leaves out the usual two, so repeating an old creation finds its event |

The cost falls on old events in euros too, which show minor units until one `amend --decimals 2`. Events with two decimals from the builds in
between cannot be told from them, and are treated alike.
