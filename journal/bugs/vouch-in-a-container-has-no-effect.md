# `vouch` in a container reported a success that had no effect

An outside tester (a model) found it. Its script is `container-restart-loses-proof-and-vouch`.

**How it showed.** With a new `/dev/shm` for each start, the group stayed silent after a vouch.

**Cause.** The vouch is kept in `/dev/shm`, so that no snapshot can bring it back.

**Fix.** `vouch` refuses, and a start warns, if the proof is on a file system that no other process has mounted. Both name the mount that mends it. Keeping the vouch on disk would let a snapshot bring it back, and `serve --vouch` would vouch at every start of the container.
The parents of the process do not count while each is a shell or ends its command as its child does, as an init or `sudo` does (script `copies-6`). To leave out all parents was rejected: a supervisor that runs `vouch` and then `serve` does keep the vouch.
Nor do their other children that read its output, such as `tee`. Any other child may be a replica that keeps the container up.
So an entrypoint in another language, such as Python, is still taken to last. A container that shares all of the host's `/dev/shm`, but none of its processes, is refused until it mounts the folder too.

**Test.** `scenarios.containers.vouch_refuses_a_memory_that_ends_with_it_and_names_the_remedy`. Containers are imitated with mounts.
`scenarios.blind_guards.vouch_refuses_a_memory_that_ends_with_its_containers_shell` and `vouch_refuses_a_memory_that_ends_with_its_containers_init` have the parents, and `vouch_refuses_a_memory_that_only_its_own_pipeline_shares` the pipeline.
