# Telling a copy of a process from its original

A process that is restored or cloned with its memory repeats whatever it counts. That gave
[one buyer another's hold](bugs/restored-gateway-gets-anothers-hold.md).

## The rule

**What must be unique depends on a number that the kernel gave after the thing existed.** Then two copies either
have different numbers, or are handling the very same thing, which the protocol already treats as a duplicate.

The other way is to detect the restore, by `vm_generation_counter` and a fork handler. That misses CRIU,
kernels without the device, and a restore between the look and the send. The sealer's abort after a fork is gone.
`Client` keeps its own, because the child has no thread.

`getentropy` takes 0.44 µs here, too much for each request or datagram, so a burst shares a draw.
OpenSSL's generator lives in the process, so IDs no longer come from it. TLS reseeds it for each connection, in 11 µs.

All figures are from three cores of an AMD EPYC that was busy with other work.

## Nonces

| Option | Cost | Result |
|---|---|---|
| A random counter for each batch | A new key at each end, 4.7 µs | Worse than before. At 10,000 batches a second, 64 bits collide on one day in 25 with no copy at all |
| A counter that leaps at random | The same | One process never repeats. Copies do about once in 2^32 datagrams |
| 8 bytes of salt in the nonce | One draw for a batch, and 8 bytes | Copies repeat once in 2^64 |

We salt after the switch. Before it callers leap, which 0.2.0 opens. Replicas do not leap: every answer would cost
its client a key, and a replica that is restored with its memory is outside the fault model anyway.

The first plan was to draw at the start of a turn. But after a snapshot in mid-turn both copies have that salt and go
on to write different messages. So the outbox now holds plain text, and is sealed in place as it is flushed.
The salt also keeps two copies' slices from being joined into one message.

The salt first went after the message, with its flag in the key kind. Then two copies' headers were still equal, and the
tester's check could not have seen the fix. It is now in the header.

## Request IDs

`service_speed 14000000 50 80`, with the range of three runs. The second row is one run with 0 clients.

| Option | Apply, µs a request | Checkpoint and compaction, µs | On disk, with payloads |
|---|---|---|---|
| A plain count, as before | 0.62 to 0.86 | 0.27 to 0.31 | 1,030 MiB |
| A random key for each call | 2.39 | 4.30 | 1,765 MiB |
| Strands | 0.89 to 1.05 | 0.29 to 0.34 | 1,030 MiB |

A new client for each burst was not built. With 80 events a burst has about one request for each, so it is the second row.
Storing the draw beside each result would add up to 8 bytes to 14.

A strand's result has no new bytes, since the draw takes half of the 64 bits that stood for the content. That has a price:

- A caller who retries such an ID with other content gets the first result, in place of `id_reused`, once in 2^32. Keys keep all 64 bits.
- A copy's call is taken for a reuse once in 2^32, and ends as unknown. To get another call's answer still takes all 64.

A copy whose place is taken is not told to try a new ID. A call that was in flight at the snapshot is in both copies, and each
would run it under an ID of its own. The group files it as a key instead. A strand ends after 4,095 counters, so that
lasts only so long, and nobody has to tell the client.

At first every repeat on a strand read its place on the apply thread, since it might prove to be new. But the on-sale
repeats one request in a hundred after up to 30 s, which at full rate is past the shelves. Now only a request that is flagged
as new waits for the store. A retry gets `id_reused` from the fetch thread, and the router repeats it with the flag.

Format 3 would file a strand's ID under its whole client, where a retry after the switch would not look. So a client uses keys
until an entry of format 4 has answered it in that event. It goes by the event and not the group, because the event may
have moved to a group that has not switched. Until then it pays the second row's price.

## Answers

An answer names 64 bits of its body's digest. That is enough against accidents, and whoever has the key can forge an answer anyway.
The digest alone was not enough: a read has no ID, so a restored client's read had the same digest as the one before, and got
its old answer. So the calls' draws are in the core.

Right answers were not enough either. Replicas send to the address that a run last used, and drop a body whose number is below the
run's highest until a probe asks for it. So a client takes a new run when it hears an answer with another name, or a number that it
never sent. Replicas of 0.2.0 name nothing, so towards them sequence numbers leap by up to 2^24. Gaps then show no loss,
which is the likely cause of the third row's p99 below.

## What it costs

`onsale.toml` on one group at 25,000 requests a second for 8 s, with 4 clients, 1% loss and every answer checked. Bodies
held about 7 requests, so draws were shared far less than at full rate. The new build has other changes too.

| Clients | Replicas | Generator and clients, µs a request | Five replicas, µs | p99, ms |
|---|---|---|---|---|
| 620845a | 620845a | 13.6, 13.0, 12.8 | 17.1, 15.0, 15.4 | 15, 25, 19 |
| New | New | 14.4, 14.1, 13.7 | 15.7, 15.2, 15.1 | 34, 23, 20 |
| New | 620845a | 12.8, 13.9, 13.8 | 15.6, 15.9, 15.8 | 37, 42, 42 |
| 620845a | New | 12.6 | 15.1 | 28 |

A profile of the clients gives 2.2% to drawing and making IDs, without the system calls' entry and exit. Nothing was measured at full rate.

## What no rule can mend

- A request that had reached the process, but not its client, is two requests afterwards. Only the caller's key joins them.
- A call that was unsent at the snapshot may be sent by one copy, and shed as "not done" by the other.
- A TLS connection that goes on in two copies repeats TLS's own nonces.

## A wrong guess

In the simulator, clones waited over a second. The protocol was not at fault: the simulator's sockets did not follow a run to its latest address,
as the server's do. Now they do.

## Details that the manual leaves out

As they stood at 66795804.

- *Snapshots, clones and forks.* One copy's `kNotDone` without an answer then speaks only for that copy.
- *Snapshots, clones and forks.* The kernel's random numbers differ between copies if the hypervisor signals the copy, as with a VM
  generation ID. Otherwise only the clock's nanoseconds tell them apart. If two copies do draw the same number, the second call gets
  `id_reused`, or the first one's answer if the calls are identical.
- *Snapshots, clones and forks.* and an inherited `EmbeddedClient` is slow while the parent uses the same socket.
- *Strands.* For an event that it calls less than twice a second, the library makes up idempotency keys instead, since each strand costs a
  page at each checkpoint.
- *Strands.* The result is filed under the strand and the counter, with half of the draw in its content hash. A request that finds another
  draw there comes from a clone, and is filed like an idempotency key. Checking that may cost a read, which is made only for requests
  flagged as new. An unflagged one that would have to run gets `id_reused`, and the library sends it again with the flag. Format 3 has no
  strands. If such an ID reaches a group of that format, as a retry after a restore can, its results stay filed under the whole client part,
  even after the switch.
- *Sealed datagrams.* A seal without a salt has the counter in its place, and takes the header's last 12 bytes as the nonce. Replicas use it
  in format 3, and a caller until the group has answered it with a salt. Until then a caller counts from 2^63, and skips up to 2^33 counters
  at random before each batch. Two copies then share a nonce about once in 2^32 datagrams.
- *Sealed datagrams.* If an authentic caller has another wire version, or the secret that was retired last, the receiver tells it so,
  without a salt. A caller of 0.2.0 counts from 0, and is dropped too. It gets no notice.
