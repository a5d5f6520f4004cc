# Names and addresses

**Problem.** Names were resolved once, when the file was read, and a failure was fatal. Answers left from whatever address and port
was handy. Both hold only on a flat network of fixed machines.

**Resolving.** `getaddrinfo` can hang for many seconds on one name. One resolver thread would let that name hold up the others, just
when a dead machine's name is the one that hangs. So each look-up has a short-lived thread, and begins only when someone asks for a
name whose answer is old. An idle process asks nothing. Asking only for silent replicas was considered: a client that sends little
hears from few replicas, so it would have asked more often, not less. The periods are 1 s for replicas and 5 s for clients, by
arithmetic and not by measurement: a thousand web processes and 25 names make 5,000 questions a second.

**Where to listen.** Binding every address by default would cover every case, but it opens a public interface unasked, and breaks two
replicas that share a port on two addresses of one machine. Falling back to it when the name leads elsewhere is worse: a replaced machine that
restarts with the new file would speak under its successor's name. So that case waits and says why, which also covers a name server that
lags behind a restart.

**Whom to answer.** The entry names a client as the leader saw it. The first test behind a forwarder passed, but took 40 s: with a
different port at each replica, each of its calls with the leader muted took 1.1 to 1.9 s, and one took 7.9 s. The same happens to a command on a Debian
leader's own machine, which the leader sees at 127.0.0.1. Each replica now answers where it last heard that run, and the test takes 4 s.

**Vouching.** The guard asked for a leader, and took silence for none. An ICMP refusal looks like proof that nothing runs, but
`reject` rules send the same. Making all the vouches run at once and answer each other would break any script that goes host by host.
So silence counts as a voter, unless the port is on this machine and free, or the operator names that replica as stopped.

**Announcing a start.** Peers wait while a replica says that it is starting, so it must not say so on a hung disk. Counting steps
would need a hook in each part of a start, RocksDB's too, and one long step would look like a hang. The announcer watches the process's own
processor time and disk blocks instead. With it switched off, `faults.Rollbacks.LoseNothingWhenAllFiveStartAndTheWitnessesAreSlowest` loses the sale.
A disk that crawls but moves is still waited for.

**What the loud stop cannot see.** The first real-process test of it cut the witnesses' power right after the purchase was answered, and
nothing stopped: they had the entry, but had not yet recorded it as committed, so they let it be overwritten like any uncommitted tail. The
test of the stop itself gives them 500 ms.

## Details that the manual leaves out

As they stood at 66795804.

- *Names.* Running processes notice a changed file within a second, and take it if it has the same `id` and still has every group.
- *Names.* A replica listens where its own name in the file leads. It listens on every address if that name has several, does not resolve,
  or leads to loopback while its peers are elsewhere.
- *Names.* If its name leads to another machine, a replica waits, because it may have been replaced. With another machine's literal address
  it exits.
- *Replace machines.* An address may have 100 bytes. If the file has missed an earlier `replace`, the command writes that in too, as do
  `add-group` and `group retire`.
