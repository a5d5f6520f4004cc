# Streams lacked the cluster's headers

Found by an outside tester (a model).

**How it showed.** A stream of changes had neither `Tessera-Cluster` nor `Tessera-Group`, which the manual gives to reads.

**Cause.** Its head did not pass through `Call::respond`.

**Fix.** Both use `Call::add_origin`.

**Test.** The gateway's harness checks every stream that it opens.
