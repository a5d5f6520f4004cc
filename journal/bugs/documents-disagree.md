# The documents disagreed in 24 places

An outside reader (a model) listed them while collecting the promises of 0.3.0. Each was settled by the stronger promise, unless that one was a slip. No test compares prose; the tests that are named check the product's side.

| | Subject | What stands |
|---|---|---|
| 1 | Payloads on corrections | They are allowed, and openapi.yaml says so |
| 2 | Which faults can give a wrong answer | The known issues list every case, a fault in memory too |
| 3 | Two rollbacks | The second need only come before the first has caught up |
| 4 | A move never ages a hold | It holds from format 4. The known issues say that a group has the faults of its format |
| 5 | `expires_at` | It is the earliest end unless the clocks are set back. Gaps of up to 5 s count as time, and "only while its buyer could pay" was a slip |
| 6 | An overload of purchases | It ends in timeouts until 128 MiB wait in one client |
| 7 | The end of a rush, and paths of 250 ms | The promises stand, and the misses are known issues |
| 8 | Placement | By demand if the event has one, and otherwise by the fewest events |
| 9 | An MTU of 576 | It works. The setting stays at 1200 or more, and the path is found |
| 10 | Requests that need the ID under a reused name | Those with a key, a cursor or an order's number, and archiving |
| 11, 12 | Archiving | It needs no key. The command gives `event_archived` to a retry, which every front end takes for success |
| 13, 14 | Answers that are not stored | An error without a `position` leaves the key unused. "Not done" speaks of the tries that were sent |
| 15 | Callbacks | Each runs once, but for those that are submitted without end during a close |
| 16 | `kNotDone` without an answer | Only if the client made the ID |
| 17 | A group that the client lacks | A command to the group itself is rejected at once. An event is looked for |
| 18 | `Retry-After` | It comes with 429 and 504 |
| 19 | Types and lengths in openapi.yaml | `buyer` may be a number, and `maxLength` counts bytes |
| 20 | `vacate` in an upgrade | The changelog's steps point to the runbook |
| 21 | The library's version and headers | The manual asks for 0.4. The short paths are the public ones, and a test builds against them |
| 22 | The figures | One run was not checked, and the least peak is 1,000,000 |
| 23 | Socket buffers | 64 MiB |
| 24 | A p99 of 20 ms | It is the project's own goal, and is missed |
