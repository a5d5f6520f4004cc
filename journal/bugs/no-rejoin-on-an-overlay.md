# A replica whose data is in an image's layer could not rejoin

An outside tester (a model) found it. Its script is `rejoin-fails-on-overlayfs`.

**How it showed.** Each start blamed the disk.

**Cause.** An overlay renames no folder of its lower layer.

**Fix.** The replica then moves the folder file by file, and the next start finishes a move that was cut short.

**Test.** `scenarios.containers.a_replica_whose_data_is_in_an_images_layer_rejoins`.
