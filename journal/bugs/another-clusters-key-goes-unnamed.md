# A replica with another cluster's key was shown as ready, or blamed its peers

A developer (a model) saw each once, while trying a lead about a lost key file.

**How it showed.** With another `sale.key`, a replica was ready and `status` exited with 0, though no client could hear it. With another `replica.key`, `status` said that it waited for the other replicas.

**Cause.** Nothing compared keys. A datagram under another key is dropped like noise.

**Fix.** A status carries 16 bits of a digest of the sale key. A replica whose key differs from a quorum's is not ready, says why, and gets no reply duty. It keeps its vote, since its log is sound.
The answer to `status` has such a tag of the replica key, and the command names the replica that differs from most.

Recording the keys in the state, as for the service key, was rejected: they could then never be changed. The cost is up to 3 bytes in a status. A replica with another `operator.key` still shows only as silent, since it can tell `status` nothing.

**Test.** `scenarios.wrong_keys`.
