# An event's own file was refused when places were added

An outside tester (a model) found it by reading.

**How it showed.** 0.3.0 made an event of a file with a column that it ignored, such as `Odd/Even`. After the upgrade, `add-seats` refused that file, with or without new lines. Correcting the old lines did not help, since the file must list every place that the event has.

**Cause.** Each line was judged as if its places were new.

**Fix.** No column is held against a line whose places the event has, since nothing in the file can change them. New lines are judged as before. A doubt about a heading, or about the file as a whole, counts only if the file adds places.

A pool counts as one that the event has if all its lines together give its size. The first version compared each line alone, so a pool with a channel never did (`venues-4-a-pool-with-a-channel-is-never-settled`). The second still doubted such a pool's name and channel (`aisles-6-an-events-own-pool-is-doubted-again`).

Dropping every doubt that names an old line was rejected: the doubt whether prices are in cents names the first line, but holds for the new ones too.

**Cost.** If someone changes only an ignored column of an old line, no places are added. The answer says so, and lists the column as ignored.

**Tests.** `manifest.Wordings.AnEventTakesItsOwnFileThoughAColumnIsNowRefused` and `scenarios.previous_imports.its_event_takes_its_own_file_with_new_lines`.
