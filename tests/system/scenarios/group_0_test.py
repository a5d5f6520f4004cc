"""Group 0 has the catalogue, but is not on the path of another group's sale."""

import scenario
from rig import Cluster
from scenario import eventually, promise

NAMES = ("stayed", "left", "toured")


def with_events_elsewhere():
    """One is where it was born, one came from group 0, and one from another group."""
    cluster = Cluster.up(3, 1)
    events = []
    for name, (born, home) in zip(NAMES, ((1, 1), (0, 1), (1, 2))):
        created = cluster.json("event", "create", name, "--grid", "1x10x20", "--group", born)
        events.append(created["event"])
        if home != born:
            cluster("event", "move", name, "--to", home)
    return cluster, events


def sell(web, event, buyer):
    holds = f"/v1/events/{event}/holds"
    status, held = web("POST", holds, {"buyer": str(buyer), "best": {"count": 1}}, key=f"h{buyer}")
    promise(status == 201, (event, held))
    status, order = web("POST", f"{holds}/{held['hold']}/purchase", {}, key=f"p{buyer}")
    promise(status == 201, (event, order))


def test_its_work_does_not_follow_the_sales():
    cluster, events = with_events_elsewhere()
    web = cluster.gateway()

    def applied():
        return [one["requests_applied"] for one in cluster.status()]

    before = applied()
    for buyer in range(1, 51):
        for event in events:
            sell(web, event, buyer)
    first, *others = (now - then for now, then in zip(applied(), before))
    assert sum(others) >= 300, others
    # Each thread of the gateway learns once where an event has gone, or asks if a group is slow.
    promise(first <= 30, f"group 0 took {first} requests for 300 calls to other groups")


def test_old_and_new_callers_sell_while_it_is_down():
    cluster, events = with_events_elsewhere()
    old = cluster.gateway()
    for name in NAMES:
        sell(old, name, 1)
    cluster.stop((0, 0))
    new = cluster.gateway(port=8081)
    eventually(lambda: new("GET", "/readyz")[0] == 200, "the new gateway")
    # Only a gateway that has met a name knows it now.
    for name, event in zip(NAMES, events):
        sell(old, name, 2)
        sell(new, event, 3)
        cluster.sell(event, 4)


scenario.main()
