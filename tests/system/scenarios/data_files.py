"""What the tests of a replica's files share."""

import re
import shutil

from rig import HEARD, Cluster
from scenario import eventually

BLOCK = 4096
SMALL_LOG = {"log_bytes": 16 << 20}


def selling(**options):
    cluster = Cluster.up(**SMALL_LOG | options)
    cluster("event", "create", "gala", "--grid", "1x20x20")
    return cluster


def sell(cluster, buyer):
    """Waits out an election."""
    held = cluster.json("hold", "gala", "--buyer", buyer, "--best", 1, "--timeout", "60s")
    cluster("buy", "gala", held["hold"], "--reference", f"buyer-{buyer}", "--timeout", "60s")


def has_order(cluster, buyer):
    return cluster("order", "gala", "--reference", f"buyer-{buyer}", "--timeout", "30s",
                   check=False).returncode == 0


def start_and_hear(cluster, *replicas):
    """Returns once each answers operators, though it may never be ready."""
    def log(replica):
        file = cluster.folder / f"g0-r{replica}.out"
        return cluster.log(0, replica) if file.exists() else ""

    before = {replica: len(log(replica)) for replica in replicas}
    for replica in replicas:
        cluster.start(0, replica)
    eventually(lambda: all(re.search(HEARD, log(one)[before[one]:]) for one in replicas), "starts")


def vouch(cluster, replica):
    return cluster("vouch", "--group", 0, "--replica", replica, "--yes", check=False)


def contents(folder):
    return {file: file.read_bytes() for file in folder.rglob("*") if file.is_file()}


def replace_folder(folder, source):
    shutil.rmtree(folder)
    shutil.copytree(source, folder)


def flip(file, at):
    """In place, so that a running replica keeps the same file."""
    with open(file, "r+b") as opened:
        opened.seek(at)
        byte = opened.read(1)[0]
        opened.seek(at)
        opened.write(bytes([byte ^ 1]))
