# An export timed out where its pieces went in slices

An outside tester (a model) found it at b888fd6, as `hosts4-8-export-times-out-where-pieces-go-in-slices`.

**How it showed.** The replicas' paths carried large datagrams, and the client's only 1,500 bytes. An export of
4 MiB timed out at 20 Mbit/s behind a queue of 16 KB, and at 100 Mbit/s with 10% loss. With
`max_datagram_bytes=1472` it took 3 to 4 s.

**Cause.** `Courier::piece_bytes` follows the replicas' paths, up to 16 KiB. Such a piece reaches the client as
12 slices, and is lost with any one of them.

**Fix.** The pieces of a parcel that takes several follow the client's path, which the host already knew. The size
that decides which answers get a digest and a kept copy is unchanged, so no small reply is touched. An answer of up to
16 KiB still goes in slices.

**Test.** `sim.Seeds/Answers.ThatAreLargeFollowTheClientsPath*`. It models the loss, and not the short queue.
