# The proofs of deleted clusters piled up in `/dev/shm`

A developer (a model) noted it.

**How it showed.** Every replica of every benchmark and test left a file, which holds a page of memory until the next reboot. Once `/dev/shm` is full, a new replica has no proof.

**Cause.** Nothing removed them. A proof must outlive its process, and nothing tells that its directory is gone: the path may only be in another container.

**Fix.** A cluster that the program founds and deletes itself takes its proofs along. For the rest, a start keeps the newest 4,096 and those that a process holds.

**Cost.** A replica that stays stopped while 4,096 others of its user run and end starts as after a reboot.

**Test.** `scenarios.rollback.the_proofs_of_deleted_clusters_do_not_pile_up`.
