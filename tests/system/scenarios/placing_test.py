"""A creation that names a group goes by what its own client has heard of that group."""

import itertools
import threading

import scenario
from rig import Cluster, addresses
from scenario import eventually, promise

MANIFEST = {"tiers": [{"name": "t", "price": 100}],
            "pools": [{"name": "P", "tier": "t", "capacity": 100}]}


def create(web, name, **more):
    return web("POST", "/v1/events", {"name": name, "manifest": MANIFEST} | more, key=name)


def test_a_host_that_cannot_reach_a_group_has_no_other_hosts_creation_refused():
    cluster = Cluster.up(2, 1, balance="off")
    blind = cluster.folder / "blind.toml"
    blind.write_text(cluster.file.read_text().replace(addresses(1, 1), addresses(9, 1)))
    web, cut_off = cluster.gateway(), cluster.gateway(port=8081, file=blind)
    eventually(lambda: cluster("event", "create", "first", "--grid", "1x1x1", "--group", 1,
                               check=False).returncode == 0, "group 1")
    reports = []

    def report():
        for turn in itertools.count():
            reports.append(create(cut_off, f"other-{turn}")[0])

    threading.Thread(target=report, daemon=True).start()
    eventually(lambda: 201 in reports, "the first report that group 1 is silent")
    before = len(reports)
    for turn in itertools.takewhile(lambda turn: turn < 20 or len(reports) < before + 20,
                                    itertools.count()):
        status, answer = create(web, f"named-{turn}", group=1)
        promise((status, answer.get("group")) == (201, 1), (turn, answer))
    refused = create(cut_off, "its-own", group=1)[1]
    promise(refused.get("code") == "group_closed", refused)


scenario.main()
