"""Where a replica listens, as its name and its machine's addresses change."""

import ctypes
import errno
import platform
import struct
import time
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


def start(*names):
    for last in (1, 2, 3):
        system("ip", "address", "add", f"10.9.0.{last}/32", "dev", "lo")
    tessera("init", "cluster", *(word for name in names for word in ("--group", f"{name}:7000")),
            *settings())
    cluster = Cluster()
    cluster.start_all("--http", "off")
    return cluster


def is_well(cluster):
    return within(PATIENCE_S / 2, lambda: cluster("status", check=False).returncode == 0)


def test_a_replica_on_a_shared_port_follows_its_name():
    publish(one="10.9.0.1", two="10.9.0.2")
    cluster = start("one", "two")
    publish(one="10.9.0.1 10.9.0.3", two="10.9.0.2")
    eventually(lambda: "already in use" in cluster.log(0, 0), "its try for every address")
    publish(one="10.9.0.3", two="10.9.0.2")
    promise(is_well(cluster), "it stays on its old address")


def test_a_renamed_replica_outlives_its_old_name():
    publish(old="10.9.0.1", new="10.9.0.1")
    cluster = start("old")
    cluster.file.write_text(cluster.file.read_text().replace("old:", "new:"))
    publish(old="10.9.0.99", new="10.9.0.1")
    time.sleep(3)  # It looks its name up every second.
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
