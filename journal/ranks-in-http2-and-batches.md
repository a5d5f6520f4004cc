# Ranks for HTTP/2 and for batches

At a full gateway, the connection of a viewer or a reader gives way to a buyer's. That rule came from HTTP/1.1, where a connection has one request at a time and its head says what it is.
The work on HTTP/2 and batches had another rule, which kept the last eighth of the places for writers. Only one could stay.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who gets a place | Ranks, both for places and for the scarcer sessions of HTTP/2 | With the eighth, a crowd leaves buyers 1,250 of 10,000 places. With ranks they can have all |
| A batch's rank | That of each item, once the body has come. Until then a new connection is a stranger | As a writer, batches of reads would keep buyers out. As a reader, a batch of purchases would be refused at its head by a gateway full of readers |
| A stream on an HTTP/2 connection that has written | It lowers the rank only if nothing else is open there. The next write raises it again | If it always did, making way could cut off a purchase. If it never did, one write would keep a viewer's place for good |

The two sides also drained a refused body differently. One closed after a second of silence, but let a trickle go on for 266 s. The other, which stayed, gives the body the time that it would have had if it had been accepted.

`gateway.places_test` has each pair of crowd and buyer, in both versions of HTTP.
