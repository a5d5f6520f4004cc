"""What `status`, the health checks and the metrics tell an operator."""

import re
import shutil
import time

import scenario
from rig import Cluster, Web, port_of
from scenario import eventually, promise, within


def test_a_stuck_start_is_not_live_but_one_that_waits_for_its_peers_is():
    stuck = Cluster.up(replicas=1)
    stuck.stop()
    waiting = Cluster.init(folder="waiting", site=2)
    waiting.start(0, 0)
    eventually(lambda: Web(port_of(0, 0, site=2) + 2)("GET", "/livez")[0], "its port")
    began = time.monotonic()
    stuck.start(0, 0, "--allow-faults", "--sync-delay-ms", 60000)
    web = Web(port_of(0, 0) + 2)
    promise(within(30, lambda: web("GET", "/livez")[0] == 503), "it is called live")
    promise(time.monotonic() > began + 10, "it was given no time")
    assert "tessera_term" not in web("GET", "/metrics")[1], "its start had ended"
    promise(Web(port_of(0, 0, site=2) + 2)("GET", "/livez")[0] == 200, "a wait is called stuck")


def test_status_sees_an_outdated_file_while_the_new_machine_leads():
    cluster = Cluster.up()
    old_file = shutil.copy(cluster.file, cluster.folder / "old.toml")
    place = (cluster.leader() + 1) % 3
    cluster.stop((0, place))
    for folder in (cluster.data(0, place), cluster.marks(0, place)):
        shutil.rmtree(folder)
    cluster("replace", "-g", 0, "-r", place, "127.9.9.1:9000")
    cluster.start_all()

    def seen_without_a_leader():
        cluster("hand-over", "-g", 0, "--to", place, check=False)
        rows = cluster.json("status", file=old_file, check=False)["replicas"]
        return [row.get("leader") for row in rows].count(place) == 2 and rows

    rows = eventually(seen_without_a_leader, "the new machine to lead")
    promise("has moved to 127.9.9.1:9000" in str(rows[place].get("warnings")), rows[place])


def metrics_of(cluster):
    cluster("event", "create", "gala", "--grid", "1x1x10")
    text = eventually(lambda: (text := Web(port_of(0, 0) + 2)("GET", "/metrics")[1])
                      and re.search(r"^tessera_ready\S* 1", text, re.M) and text, "metrics")
    samples = re.findall(r"^tessera_(\w+){.*} (.*)", text, re.M)
    return (re.findall(r"^# TYPE tessera_(\w+)", text, re.M),
            {name: float(value) for name, value in samples})


def test_metrics_are_in_base_units(*flags):
    names, values = metrics_of(Cluster.up(replicas=1, flags=flags))
    promise(len(set(names)) == len(names), names)
    short = [name for name in names if {"s", "ms", "us", "ns"} & set(name.split("_"))]
    promise(not short, short)
    promise(abs(values["clock_timestamp_seconds"] - time.time()) < 600, values)
    promise(0 < values["cpu_seconds_total"] < 600, values)


def test_so_are_they_before_the_switch():
    test_metrics_are_in_base_units("--log-format", 4)


scenario.main()
