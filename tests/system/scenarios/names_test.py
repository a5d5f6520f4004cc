"""Where a replica listens, as its name and its machine's addresses change."""

import ctypes
import errno
import platform
import shutil
import signal
import socket
import struct
import time
from contextlib import contextmanager, nullcontext
from pathlib import Path

import scenario
from rig import Cluster, drop, settings, tessera
from scenario import PATIENCE_S, eventually, promise, system, within


def publish(**names):
    hosts = Path("hosts")
    is_new = not hosts.exists()
    text = "".join(f"{ip} {name}\n" for name, ips in names.items() for ip in ips.split())
    with open(hosts, "w" if is_new else "r+") as file:
        file.write(text.ljust(200))  # In place, since it is mounted.
    if is_new:
        Path("host.conf").write_text("multi on\n")
        system("mount", "--bind", hosts, "/etc/hosts")
        system("mount", "--bind", "host.conf", "/etc/host.conf")


def start(*groups, wait=True):
    """Each group is its replicas' host names, with spaces between."""
    for last in range(1, 6):
        system("ip", "address", "add", f"10.9.0.{last}/32", "dev", "lo")
    lists = (",".join(f"{name}:7000" for name in group.split()) for group in groups)
    tessera("init", "cluster", *(word for one in lists for word in ("--group", one)), *settings())
    cluster = Cluster()
    cluster.start_all("--http", "off", wait=wait)
    return cluster


def rename(cluster, old, new):
    cluster.file.write_text(cluster.file.read_text().replace(f'"{old}', f'"{new}'))


def let_names_be_seen():
    time.sleep(3)  # A replica looks them up every second.


def is_well(cluster):
    return within(PATIENCE_S / 2, lambda: cluster("status", check=False).returncode == 0)


def test_a_replica_on_a_shared_port_follows_its_name():
    publish(one="10.9.0.1", two="10.9.0.2")
    cluster = start("one", "two")
    publish(one="10.9.0.1 10.9.0.3", two="10.9.0.2")
    let_names_be_seen()
    publish(one="10.9.0.3", two="10.9.0.2")
    promise(is_well(cluster), "it stays on its old address")


def test_renumbering_leaves_a_neighbour_its_port():
    publish(one="10.9.0.1", two="10.9.0.2")
    cluster = start("one", "two")
    publish(one="10.9.0.1 10.9.0.3", two="10.9.0.2")
    cluster.stop((1, 0), how=signal.SIGTERM)
    let_names_be_seen()
    cluster.start(1, 0, "--http", "off")
    promise(is_well(cluster), "the neighbour cannot start again")


def test_a_replica_on_a_shared_port_restarts_while_it_is_renumbered():
    publish(one="10.9.0.1", two="10.9.0.2")
    cluster = start("one", "two")
    publish(one="10.9.0.1 10.9.0.3", two="10.9.0.2")
    cluster.stop((0, 0), how=signal.SIGTERM)
    cluster.start(0, 0, "--http", "off")
    promise(is_well(cluster), "it cannot start again")


@contextmanager
def silent_name_server():
    with socket.socket(type=socket.SOCK_DGRAM) as server:
        server.bind(("127.0.0.1", 53))
        Path("resolv.conf").write_text("nameserver 127.0.0.1\noptions timeout:30\n")
        system("mount", "--bind", "resolv.conf", "/etc/resolv.conf")
        yield


def test_a_new_groups_slow_name_takes_no_address_from_a_running_replica():
    publish(one="10.9.0.1 10.9.0.3")
    with silent_name_server():
        cluster = start("one")
        with open(cluster.file, "a") as file:
            file.write('\n[[group]]\nreplicas = ["slow:7000"]\n')
        let_names_be_seen()
        promise("0.0.0.0:7000" in system("ss", "-lun", capture_output=True).stdout,
                "it has left an address")


def restart_without_the_neighbours_name(name_server):
    publish(one="10.9.0.1", two="10.9.0.2", three="10.9.0.4", four="10.9.0.5")
    for last in range(1, 6):
        system("ip", "address", "add", f"10.9.0.{last}/32", "dev", "lo")
    tessera("init", "cluster", "--group", "one:7000", "--group", "two:7000,three:7100,four:7200",
            *settings())
    cluster = Cluster()
    cluster.start_all("--http", "off")
    with name_server:
        publish(one="10.9.0.1 10.9.0.3", three="10.9.0.4", four="10.9.0.5")
        cluster.stop((0, 0), how=signal.SIGTERM)
        starts = cluster.log(0, 0).count("serving")
        replica = cluster.start(0, 0, "--http", "off")
        eventually(lambda: replica.poll() or cluster.log(0, 0).count("serving") > starts,
                   "its start or its end")
        promise(replica.poll() is None, "it cannot start again")


def test_a_neighbours_slow_name_stops_no_restart():
    restart_without_the_neighbours_name(silent_name_server())


def test_a_neighbours_unknown_name_stops_no_restart():
    restart_without_the_neighbours_name(nullcontext())


def test_a_name_that_never_resolved_can_be_corrected():
    publish(new="10.9.0.1")
    cluster = start("typo", wait=False)
    eventually(lambda: "listening on 0.0.0.0" in cluster.log(0, 0))
    rename(cluster, "typo", "new")
    let_names_be_seen()
    publish(typo="10.9.0.99", new="10.9.0.1")
    let_names_be_seen()
    promise(is_well(cluster), "it has gone mute")


def test_status_forgets_the_name_from_before_a_rename():
    publish(old="10.9.0.1", new="10.9.0.1")
    cluster = start("old")
    rename(cluster, "old", "new")
    publish(new="10.9.0.1")
    let_names_be_seen()
    promise(is_well(cluster), "it warns of the old name")


def test_a_successor_can_take_the_name_that_its_place_has_left():
    others = {"db0": "10.9.0.1", "db1": "10.9.0.2"}
    publish(**others, db2="10.9.0.3", spare="10.9.0.4")
    cluster = start("db0 db1 db2")
    cluster("replace", "--group", 0, "--replica", 2, "spare:7000")
    cluster.stop((0, 2))
    shutil.rmtree(cluster.data(0, 2))
    shutil.rmtree(cluster.marks(0, 2))
    cluster.start_all("--http", "off")
    publish(**others, db2="10.9.0.4", spare="10.9.0.4")
    rename(cluster, "spare", "db2")
    let_names_be_seen()
    publish(**others, db2="10.9.0.4", spare="10.9.0.99")
    let_names_be_seen()
    cluster.stop((0, 0))
    created = cluster("event", "create", "gala", "--grid", "1x1x9", check=False)
    promise(created.returncode == 0, "its peer still seeks it under the spare name")


def test_a_renamed_replica_outlives_its_old_name():
    publish(old="10.9.0.1", new="10.9.0.1")
    cluster = start("old")
    rename(cluster, "old", "new")
    publish(old="10.9.0.99", new="10.9.0.1")
    let_names_be_seen()
    promise(is_well(cluster), "it has gone mute")
    publish(old="10.9.0.1", new="10.9.0.3")
    promise(is_well(cluster), "it does not follow its new name")


def test_answers_leave_from_the_address_that_it_has_moved_to():
    publish(other="10.9.0.2")
    system("ip", "address", "add", "10.9.0.1/32", "dev", "lo")
    tessera("init", "cluster", "--group", "one:7000", *settings())
    cluster = Cluster()
    cluster.start(0, 0)
    eventually(lambda: "listening on 0.0.0.0" in cluster.log(0, 0))
    publish(one="10.9.0.1")
    cluster.wait_ready()
    cluster("event", "create", "gala", "--grid", "1x1x9")
    web = cluster.gateway("--call-timeout-ms", 1000)
    eventually(lambda: web("GET", "/v1/events/gala")[0] == 200)
    publish(one="10.9.0.3")
    eventually(lambda: "not an address of this machine" in cluster.log(0, 0))
    # The gateway keeps its own address, as on another host.
    system("ip", "address", "add", "10.9.0.3/32", "dev", "lo")
    system("ip", "route", "replace", "local", "10.9.0.3", "dev", "lo", "src", "10.9.0.1", "table",
           "local")
    drop("ip saddr 10.9.0.1 udp sport 7000")
    promise(within(PATIENCE_S / 2, lambda: web("GET", "/v1/events/gala")[0] == 200), "no answer")


def refuse_netlink():
    socket_call = {"x86_64": 41, "aarch64": 198}[platform.machine()]
    load, jump_if, give, netlink = 0x20, 0x15, 0x06, 16
    steps = [(load, 0, 0, 0), (jump_if, 0, 3, socket_call), (load, 0, 0, 16),
             (jump_if, 0, 1, netlink), (give, 0, 0, 0x50000 | errno.EAFNOSUPPORT),
             (give, 0, 0, 0x7fff0000)]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
    program = ctypes.create_string_buffer(struct.pack("HP", len(steps), ctypes.addressof(code)))
    set_seccomp, as_filter = 22, 2
    assert ctypes.CDLL(None).prctl(set_seccomp, as_filter, program, 0, 0) == 0


def test_listening_on_all_needs_no_list_of_addresses():
    system("ip", "address", "add", "10.9.0.1/32", "dev", "lo")
    tessera("init", "cluster", "--group", "10.9.0.1:7000", *settings())
    cluster = Cluster()
    cluster.start(0, 0, "--listen", "0.0.0.0", preexec_fn=refuse_netlink)
    promise(is_well(cluster), "it never listens")


if __name__ == "__main__":
    scenario.main()
