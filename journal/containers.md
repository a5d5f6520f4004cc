# Containers

**Problem.** With one volume at `--data`, the mark went to the container's own layer, and a group of new containers never sold again. With Docker's own `/dev/shm`, `vouch` reported a success that ended with its container.

## The mark

| Option | Verdict |
|---|---|
| Refuse the layout, and ask for a second volume | No. It is the usual layout, and a second volume of one pod is snapshotted with the first |
| **Put the mark within the data directory** | Chosen, as the last resort. The ban on that was older than [the proof](proof-in-memory.md), which exposes a rollback of the mark too. A copy is still exposed by its birth |

## The proof

A flag for its folder had been rejected, because a proof that was left in another folder could prove an old disk. [Stays](stale-proofs.md) ended that, so there is now `--proofs`.

| For a `vouch` whose memory ends with it | Verdict |
|---|---|
| Keep its word on the disk | No. A snapshot would bring it back |
| `serve --vouch` | No. A container keeps its command, so every later start would vouch |
| Fail if the tmpfs is younger than the process | No. A script that mounts and then vouches would fail at random |
| Fail if the replica last ran with another memory | No. So it did, after every move |
| **Fail if the folder is a whole file system that no other process has mounted** | Chosen. It still writes the mark. From inside a container, the host's whole `/dev/shm` looks the same, so `--proofs` is believed |

That misses a container with a second process. The image therefore names `/proofs`, which is no tmpfs unless one is mounted there.

`--proofs` was never released. 0.4.0 mended the same faults with `own-marks`, and with a mount at `/dev/shm/tessera-UID`, so the image and the manifests use those.

## The machine's generation

A replica reads `/dev/vmclock0` to notice that its machine was restored with its memory. A pod lacks that device, and so would miss the rollback in silence.
A `hostPath` does not help, since the pod's control group denies devices, and a privileged pod is too high a price. So the pod refuses to start if `/sys` shows the device and `/dev` lacks it, and the operator names a device plugin's resource.

## Founders in Kubernetes

A pod cannot tell a new volume from a lost one. If the founders' identities stayed in a ConfigMap, five lost volumes would found the group again, empty. So `found` deletes them once the group is ready.

## Memory

Warming ahead gave each thread a whole touched segment: 369 MiB under a limit of 512. Below 3 GiB it now warms once, a quarter of the limit. Three replicas that answered 20,000 requests a second for 30 s then peaked at 352 MiB under that limit, where an outside tester (a model) had seen 557, and at 802 MiB under 2,048.
The caches of results and payloads do not yet follow the limit.

## What was tested

No Docker engine ran on our machine, and `crun` refused its control groups. So `scenarios.pods` runs the manifests' commands, volumes and probes in namespaces, and `found` against a fake `kubectl`.
The image was never built. Scheduling, the disruption budget, user 700 and the `chown` of the proofs' folder are untested, and the limits come from a mock of `/sys/fs/cgroup`.

## Details that the manual leaves out

As they stood at 66795804.

- *Marks and proofs.* Without `--marks` a new replica takes the first lasting, writable folder among `$XDG_STATE_HOME/tessera/marks`,
  `/var/lib/tessera-marks`, `~/.local/state/tessera/marks` and `/var/tmp/tessera-marks-UID`, preferably off the data's volume. Failing
  those, it uses `marks` beside its data, or `own-marks` within it if the data directory is a container's only volume. It logs its choice.
  Exempt that folder from any cleaning.
- *Marks and proofs.* So make a folder in the host's `/dev/shm` that only the replica's user can write, and mount it at that path. Otherwise
  the replica warns, unless another program that runs in the container hides that from it.
- *Limits on memory and processors.* Tessera reads the limits of its container or service. It warms at most a quarter of the memory limit,
  and below 3 GiB it warms only once, at the start. Unless you set them, a replica's `pool_bytes` and `retained_bytes` each take at most a
  sixteenth. A CPU quota counts as that many cores, rounded up, when it chooses how many threads to run.
- *Containers.* **The image has never been built, and neither Docker nor Kubernetes has run any of this.** The tests run `found` and the
  manifests' commands, variables, volumes and probes in Linux namespaces. They do not cover scheduling, disruption budgets, users, limits,
  the init container or a real `/dev/vmclock0`.
- *Kubernetes.* `found` stores the cluster file and the keys, and starts each new group and three gateways. Group 1's names have `g1`, and
  so on. Repeat it whenever the cluster file changes.
- *Kubernetes.* The manifests need Kubernetes 1.30, five nodes in three zones, and a namespace that allows a `hostPath`. Their disruption
  budget lets one replica of a group go at a time.
