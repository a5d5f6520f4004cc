# An export times out where its pieces go in slices (open)

An outside tester (a model) found it at b888fd6, as `hosts4-8-export-times-out-where-pieces-go-in-slices`.

**How it showed.** The replicas' paths carried large datagrams, and the client's only 1,500 bytes. An export of
4 MiB timed out at 20 Mbit/s behind a queue of 16 KB, and at 100 Mbit/s with 10% loss. With
`max_datagram_bytes=1472` it took 3 to 4 s.

**Cause.** `Courier::piece_bytes` follows the replicas' paths, up to 16 KiB. Such a piece reaches the client as
12 slices, and is lost with any one of them.

**Why it is open.** No fix was tried. Pieces should follow the client's path, but the same size decides which
answers get a digest and a kept copy, so the change reaches every reply and needs timing. Also open: progress does
not extend a call's deadline, so a page of 4 MiB times out on any link that is too slow for `--timeout`, and the
message blames the group.

**Test.** `sim.Seeds/Answers.ThatGoInSlicesAreExpectedToFailToCrossALossyPathSoon`, with
`ThatAreLargeCrossALossyPathInSmallPieces` as its control. They model the loss. The short queue and the deadline have no test.
