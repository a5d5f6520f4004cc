# Paths narrower than their routes

**Problem.** Hosts sized datagrams from their routes. With routes of 9,000 and a path that silently dropped all over 1,500,
`status` was healthy and a benchmark did not finish in 45 s. Shrinking the protocol's size is not enough by itself: an entry
in the log cannot shrink, and a replica has a different path to each client.

| Option | Why not |
|---|---|
| Clear the don't-fragment bit | A switch or a bridge drops, and does not fragment. Firewalls drop fragments |
| Trust ICMP | It is the missing ICMP that makes the fault |
| Begin at 1,200 and grow | Every new client would begin a rush with up to 50 times the datagrams, on networks that are sound |
| Only name it in `status` | The paths between web hosts and replicas are not the operator's |

**Choice.** Two small parts in `net`, beneath the protocol. `Paths` believes the route, and checks it with padded probes. `Slice`s
carry whatever is too large for one receiver. The protocol reads one number, so that slices stay rare: with 1% loss, a message in
seven slices is lost 7% of the time.

A round's probes go largest first, so the echo of the smallest ends the round, and no timer has to guess the round trip. A probe is
sent as a packet of its own, because virtual links pass a segmented send whatever their MTU.

With that black hole, 20,000 requests a second were all answered, at a p50 of 3 ms. A new client's purchase of 16 KB, with its reads
and its repeat from three more new clients, took 0.4 and 1.2 s in two tests.

**A wrong guess.** The first version checked at the first large datagram, then whenever count times seconds reached 256, and read
the route each time. That is about one datagram in 150, so it looked free, and processor time did not move. But clients that start
together check together. With 200 clients at 100,000/s in namespaces, MTU 1,500, 8 s runs, interleaved:

| | Runs | Median p99 (ms) | Range |
|---|---|---|---|
| Before any of this | 15 | 27.5 | 20 to 40 |
| First version | 15 | 33.9 | 23 to 57 |
| The same with probes off | 4 | 24.5 | 19 to 25 |
| Before, in a later series | 6 | 23.8 | 20 to 117 |
| Final version, in that series | 6 | 24.9 | 18 to 36 |

The final version waits a random time before each check, checks half as often, and reads the route only when the kernel refuses a
send, when a probe is lost, or once a minute. Those three were not measured apart. In the last series a replica's median processor time was 12.9 s
before and 13.1 s after. A short command on a sound path now sends no probe at all.

**Between replicas, once a second.** A leader that sends 50 large entries a second took up to 6.5 s to check a path, and nothing committed meanwhile. It stepped down after 1.5 s, and its heir began the same wait.
In 36 runs of `NarrowPaths.ThatNarrowUnderLoad…` on a busy machine, 11 changed leader and two were silent for 3.6 and 3.7 s. Only clients are many enough to need rare and scattered checks, so replicas
now check each other every second in which they send a large datagram.
In 30 runs after that, the longest silence was 0.9 s.

## Details that the manual leaves out

As they stood at 66795804.

- *Ports and firewalls.* Answers leave from the address and port that were asked, so callers may be behind NAT or a stateful firewall.
  Gateways, clients and operators also get theirs on ephemeral ports.
- *Ports and firewalls.* Any MTU from 576 works, without ICMP or IP fragments. Finding that a path silently drops large packets takes about
  a second, or up to 10 s for a quiet client.
- *Paths.* First bytes from 252 to 255 belong to the sockets (`host/net/endpoint.cpp`): a slice, a size probe, its echo, and the notice of
  another version or a retired secret. A host that sends datagrams of over 548 bytes keeps checking the path. If a large probe is lost and a
  small one returns, it tries the usual MTUs. Between a caller and a replica each port has its own path, since machines behind NAT share an
  address. The protocol sizes its messages to the narrowest path in the group. A message that is still too large goes in slices, and is lost
  if one of them is.
