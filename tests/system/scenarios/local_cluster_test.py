"""Clusters that share one machine, and `tessera cluster up`."""

import os
import resource
import shutil
import signal
import socket
import subprocess
from pathlib import Path

import scenario
from rig import PROGRAM, Cluster, tessera
from scenario import PATIENCE_S, eventually, promise

ONE = ("--groups", 1, "--replicas", 1)


def lease_all_ports_but_for(groups):
    """Takes the leases that tools/cluster/ports.cpp would, until the result is dropped."""
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    leases = []
    for first in range(10_000, 32_000 - 20, 21)[groups:]:
        leases.append(socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM))
        leases[-1].bind(f"\0tessera-ports-{first}".ljust(108, "\0"))
    return leases


def finds_ports(folder):
    done = tessera("init", folder, *ONE, check=False)
    assert done.returncode == 0 or "no free ports" in done.stderr, done.stderr
    return done.returncode == 0


def test_ports_stay_with_a_cluster_until_it_is_deleted():
    leases = lease_all_ports_but_for(groups=4)
    tessera("cluster", "up", "first", *ONE)
    tessera("backup", "saved", "-c", "first/cluster.toml")
    tessera("restore", "saved", "restored", "--replicas", 1)
    tessera("add-group", "-c", "first/cluster.toml")
    assert finds_ports("unstarted")
    tessera("cluster", "down", "first")
    promise(not finds_ports("late"), "it was given another cluster's ports")
    shutil.rmtree("restored")
    promise(finds_ports("late"), "a deleted cluster keeps its ports")
    del leases


def test_up_starts_a_replica_that_was_still_ending():
    tessera("cluster", "up", "local", "--groups", 1, "--replicas", 3)
    files = [Path(f"local/run/g0-r{replica}.pid") for replica in (0, 2)]
    slow, quick = (int(file.read_text().split()[0]) for file in files)
    before = files[1].read_text()
    os.kill(slow, signal.SIGSTOP)
    os.waitpid(slow, os.WUNTRACED)
    os.kill(quick, signal.SIGKILL)
    os.waitpid(quick, 0)
    up = subprocess.Popen([PROGRAM, "cluster", "up", "local"])
    eventually(lambda: files[1].read_text() != before, "it to pass over the first replica")
    os.kill(slow, signal.SIGKILL)
    promise(up.wait(PATIENCE_S) == 0, "it gave up on a replica that it had not started")


def test_up_passes_over_a_group_whose_retirement_did_not_mark_the_file():
    tessera("cluster", "up", "local", "--groups", 2, "--replicas", 1)
    file = Path("local/cluster.toml")
    unmarked = file.read_text()
    tessera("group", "retire", 1, "-c", file)
    file.write_text(unmarked)
    tessera("cluster", "down", "local")
    done = tessera("cluster", "up", "local", check=False)
    promise(done.returncode == 0 and "tessera group retire 1" in done.stderr, done)


def test_a_local_cluster_keeps_to_the_ports_that_it_is_given():
    refused = tessera("init", "narrow", "--groups", 2, "--ports", "7000-7030", check=False)
    promise(refused.returncode == 1 and "from 7000 to 7030" in refused.stderr, refused)
    tessera("cluster", "up", "cluster", "--groups", 2, "--replicas", 1, "--ports", "7000-7041")
    promise(sorted(Cluster().groups()) == [["127.0.0.1:7000"], ["127.0.0.1:7021"]], "other ports")


def test_up_keeps_the_port_that_its_gateway_was_given():
    def url_after_up(*flags):
        tessera("cluster", "up", "local", *flags)
        url = Path("local/gateway.url").read_text().strip()
        tessera("cluster", "down", "local")
        return url

    promise(url_after_up(*ONE, "--gateway-port", 7100).endswith(":7100"), "another port")
    promise(url_after_up().endswith(":7100"), "it forgot the port")
    promise(url_after_up("--gateway-port", 7101).endswith(":7101"), "the old port won")
    promise(url_after_up().endswith(":7101"), "it forgot the new port")


if __name__ == "__main__":
    scenario.main()
