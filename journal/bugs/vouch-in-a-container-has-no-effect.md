# `vouch` in a container reported a success that had no effect

An outside tester (a model) found it. Its script is `container-restart-loses-proof-and-vouch`.

**How it showed.** With a new `/dev/shm` for each start, the group stayed silent after a vouch.

**Cause.** The vouch is kept in `/dev/shm`, so that no snapshot can bring it back.

**Fix.** `vouch` refuses, and a start warns, if the proof is on a file system that no other process has mounted. Both name the mount that mends it. Keeping the vouch on disk would let a snapshot bring it back, and `serve --vouch` would vouch at every start of the container.
A container with a second process is not noticed. One that shares all of the host's `/dev/shm`, but none of its processes, is refused until it mounts the folder too.

**Test.** `scenarios.containers.vouch_refuses_a_memory_that_ends_with_it_and_names_the_remedy`. Containers are imitated with mounts.
`scenarios.blind_guards.vouch_refuses_a_memory_that_ends_with_its_containers_shell` has the second process (script `copies-6`), and is expected to fail.
