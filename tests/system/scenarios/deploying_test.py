"""The manual's steps for firewalls, renumbering and replacing, followed as written."""

import re
import shutil
import time

import scenario
from names_test import publish
from rig import Cluster, Web, addresses, settings, tessera
from scenario import PATIENCE_S, ROOT, eventually, promise, system, within

MANUAL = (ROOT / "docs/hosts.md").read_text()
OPERATOR = "10.9.0.100"


def run(*lines):
    for line in lines:
        system(*line.split())


def machines(count):
    """On one bridge with the operator. Returns a prefix for the commands of each, by address."""
    run("mount -t tmpfs tmpfs /run", "ip link add hub up type bridge",
        f"ip address add {OPERATOR}/24 dev hub")
    for n in range(1, count + 1):
        run(f"ip netns add m{n}", f"ip link add m{n} type veth peer eth0 netns m{n}",
            f"ip link set m{n} master hub up", f"ip -n m{n} address add 10.9.0.{n}/32 dev eth0",
            f"ip -n m{n} link set eth0 up", f"ip -n m{n} link set lo up",
            f"ip -n m{n} route add 10.9.0.0/24 dev eth0")
    return {f"10.9.0.{n}": ("nsenter", f"--net=/run/netns/m{n}") for n in range(1, count + 1)}


def is_well(cluster):
    return within(PATIENCE_S / 2, lambda: cluster("status", check=False).returncode == 0)


def test_a_stateless_firewall_needs_only_the_listed_ports():
    hosts = machines(3)
    first, second, gateway = hosts
    table = dict(re.findall(r"^\| ([^|]*UDP[^|]*) \| (.*) \|$", MANUAL, re.MULTILINE))
    callers = {"group 0": first, "operators": OPERATOR, "gateways": gateway}
    allowed = ",".join(ip for who, ip in callers.items() if who in table["UDP P + 1"])
    rules = ["iif lo", "udp dport 7000", f"udp dport 7001 ip saddr {{ {allowed} }}"]
    if "Any ephemeral UDP port" in table:
        rules.append("udp sport { 7000, 7001 } udp dport >= 32768")
    chain = "".join(f"{rule} accept\n" for rule in rules)
    tessera("init", "cluster", "--group", f"{first}:7000", "--group", f"{second}:7000", *settings())
    cluster = Cluster()
    for group, ip in enumerate((first, second)):
        system(*hosts[ip], "nft", "-f", "-", input="table ip wall {\nchain in {\n"
               f"type filter hook input priority 0; policy drop;\n{chain}}}\n}}\n")
        cluster.start(group, 0, prefix=hosts[ip])
    promise(is_well(cluster), cluster("status", check=False).stdout)
    cluster("event", "create", "gala", "--grid", "1x1x2", "--group", 0)
    cluster("event", "move", "gala", "--to", 1)

    cluster.spawn("gateway", "gateway", "--config", cluster.file, "--address", gateway,
                  "--allow-plain-http", "--threads", 1, prefix=hosts[gateway])
    web = Web(8080, (cluster.folder / "keys/operator.token").read_text().strip(), gateway)
    eventually(lambda: web("GET", "/healthz")[0] == 200, "the gateway")

    def sees_all():
        status, view = web.raw("GET", "/v1/cluster")
        return status == 200 and b'"down"' not in view

    promise(within(PATIENCE_S / 2, sees_all), web("GET", "/v1/cluster"))


def test_a_machine_sells_after_each_step_of_its_renumbering():
    (old, host), = machines(1).items()
    new = "10.9.0.2"
    publish(one=old)
    tessera("init", "cluster", "--group", "one:7000", *settings())
    cluster = Cluster()
    cluster.start(0, 0, prefix=host)
    cluster.wait_ready()
    cluster("event", "create", "gala", "--grid", "1x1x9")
    web = cluster.gateway("--call-timeout-ms", 1000 * PATIENCE_S // 2)

    def list_and_wait(ips):
        publish(one=ips)
        time.sleep(5)  # As the step says. A hosts file has no time to live.

    actions = {
        "Add the new address to the machine":
            lambda: system(*host, "ip", "address", "add", f"{new}/32", "dev", "eth0"),
        "List both addresses under the name": lambda: list_and_wait(f"{old} {new}"),
        "Take the old address off the name": lambda: list_and_wait(new),
        "Remove the old address from the machine":
            lambda: system(*host, "ip", "address", "del", f"{old}/32", "dev", "eth0"),
    }
    steps = re.findall(r"^\d\. ([^,.]*)", MANUAL.split("To renumber")[1], re.MULTILINE)[:4]
    promise(sorted(steps) == sorted(actions), f"the manual's steps are {steps}")
    for buyer, step in enumerate(steps, 1):
        actions[step]()
        held = web("POST", "/v1/events/gala/holds", {"buyer": str(buyer), "best": {"count": 1}})
        promise(held[0] == 201, (step, held))


def test_a_file_that_missed_a_replacement_is_mended_before_it_is_handed_out():
    cluster = Cluster.up()
    old, laptop = cluster.folder / "old.toml", cluster.folder / "laptop.toml"
    shutil.copy(cluster.file, old)
    cluster.stop((0, 2))
    cluster("replace", "-g", 0, "-r", 2, "127.9.9.2:9000")
    shutil.rmtree(cluster.data(0, 2))
    shutil.rmtree(cluster.marks(0, 2))
    cluster.start_all()
    dead = addresses(0, 3).split(",")[2]
    shutil.copy(old, laptop)
    for words in (("add-group", addresses(1, 1)), ("group", "retire", 1),
                  ("replace", "-g", 0, "-r", 1, "127.9.9.1:9000")):
        laptop.write_text(laptop.read_text().replace("127.9.9.2:9000", dead))
        told = cluster(*words, file=laptop).stderr
        promise(dead not in laptop.read_text(), (words, laptop.read_text()))
        promise("replica 2 of group 0 is at 127.9.9.2:9000" in told, (words, told))


if __name__ == "__main__":
    scenario.main()
