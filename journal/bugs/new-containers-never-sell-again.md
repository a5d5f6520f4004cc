# A group of containers never sold again once they were made anew

An outside tester (a model) found it. Its script is `recreated-containers-never-sell-again`.

**How it showed.** Each container had one volume, at `--data`. In new containers all five set their files aside.

**Cause.** The mark's last resort was beside the data, in the container's own layer.

**Fix.** The mark then goes to `own-marks` within the data. Refusing was rejected: it is the usual layout, and a pod's second volume is snapshotted with its first. A copy is still exposed by its birth, and a rollback of the volume by the proof.

**Test.** `scenarios.containers.new_containers_sell_again_with_one_volume_each`.
