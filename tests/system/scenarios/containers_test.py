"""The layouts and limits of containers, made of mounts."""

import os
import re
import shutil
import signal
from pathlib import Path

import scenario
from data_files import SMALL_LOG, has_order, sell, selling
from rig import PROGRAM, Cluster
from scenario import eventually, promise, system, within


def in_container(*mounts):
    return ["unshare", "--mount", "sh", "-ec", "; ".join([*mounts, 'exec "$@"']), "sh"]


OWN_SHM = "mount -t tmpfs shm /dev/shm"


def test_new_containers_sell_again_with_one_volume_each():
    cluster = Cluster.init(**SMALL_LOG)
    layer = Path("/dev/shm/layer")

    def start_containers():
        for replica in range(3):
            prefix = in_container(
                OWN_SHM, f"mkdir -p {layer}/data",
                f"mount --bind {cluster.data(0, replica)} {layer}/data",
                f"cp -r {cluster.file} {cluster.folder}/keys {layer}", f"touch {layer}/tessera",
                f"mount --bind {PROGRAM} {layer}/tessera", "mount -t tmpfs layer /var")
            cluster.processes[0, replica] = cluster.spawn(
                f"g0-r{replica}", "serve", "-c", layer / "cluster.toml", "-g", 0, "-r", replica,
                "--data", layer / "data", prefix=prefix, program=layer / "tessera",
                env={"PATH": os.environ["PATH"]})

    start_containers()
    cluster.wait_ready()
    cluster("event", "create", "gala", "--grid", "1x1x5")
    sell(cluster, 1)
    cluster.stop(how=signal.SIGTERM)
    start_containers()
    promise(has_order(cluster, 1), "the group stays down")


def test_a_replica_whose_memory_ends_with_it_names_the_remedy():
    cluster = selling()
    remedy = "at /dev/shm/tessera-0"
    os.mkdir("hosts")
    system("mount", "--bind", "/dev/shm/tessera-0", "hosts")
    for mounts in (), ("mkdir /dev/shm/tessera-0", "mount --bind hosts /dev/shm/tessera-0"):
        cluster.stop((0, 0))
        cluster.start(0, 0, prefix=in_container(OWN_SHM, *mounts))
        cluster.wait_ready()
        promise(cluster.log(0, 0).count(remedy) == 1, "only the first start must warn")


def test_a_replica_whose_data_is_in_an_images_layer_rejoins():
    cluster = selling()
    cluster.stop((0, 2))
    shutil.rmtree(cluster.marks(0, 2))
    os.mkdir("layers")
    system("mount", "-t", "tmpfs", "layers", "layers")
    shutil.move(cluster.data(0, 2), "layers/image")
    for folder in "layers/upper", "layers/work", cluster.data(0, 2):
        os.mkdir(folder)
    system("mount", "-t", "overlay", "overlay", cluster.data(0, 2), "-o",
           "userxattr,lowerdir=layers/image,upperdir=layers/upper,workdir=layers/work")
    process = cluster.start(0, 2)
    eventually(lambda: process.poll() or cluster("status", check=False).returncode == 0)
    promise(process.poll() is None, "it exited")
    cluster.stop((0, 0))
    sell(cluster, 1)


def test_warming_takes_a_quarter_of_a_small_limit():
    system("mount", "-t", "tmpfs", "mock", "/sys/fs/cgroup")
    os.mkdir("/sys/fs/cgroup/memory")
    for name in "memory.max", "memory/memory.limit_in_bytes":
        Path("/sys/fs/cgroup", name).write_text(f"{512 << 20}\n")
    cluster = selling(replicas=1, warm_bytes=1 << 30)

    def resident_mib():
        status = Path(f"/proc/{cluster.processes[0, 0].pid}/status").read_text()
        return int(re.findall(r"RssAnon:\s*(\d+)", status)[0]) >> 10

    eventually(lambda: resident_mib() >= 128, "the warming")
    # The rest is the replica's own, in huge pages where the machine has them.
    promise(not within(3, lambda: resident_mib() > 128 + 96), f"it has {resident_mib()} MiB")


scenario.main()
