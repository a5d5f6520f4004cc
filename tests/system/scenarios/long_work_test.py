"""Long work on one event ends, and stops no other event's sale."""

import itertools
import threading

import scenario
from rig import Cluster
from scenario import eventually, promise, within


def test_a_move_that_falls_behind_fails_and_says_why():
    cluster = Cluster.up(2, 1, move_bytes_per_s=65536)
    cluster("event", "create", "gala", "--grid", "4x50x50", "--group", 0)
    web = cluster.gateway()
    orders, stop = [], threading.Event()

    def sell(seller):
        for turn in itertools.takewhile(lambda _: not stop.wait(0.5), range(300)):
            held = web("POST", "/v1/events/gala/holds", {"buyer": "1", "best": {"count": 1}})[1]
            orders.append(web("POST", f"/v1/events/gala/holds/{held.get('hold')}/purchase",
                              {"payload": "x" * 16000}, f"buy-{seller}-{turn}")[1].get("order"))

    for seller in range(8):  # Together four times the move's pace.
        threading.Thread(target=sell, args=(seller,)).start()
    eventually(lambda: sum(map(bool, orders)) >= 8, "some orders")
    cluster("event", "move", "gala", "--to", 1, "--no-wait")
    problem = within(90, lambda: cluster.json("event", "where", "gala").get("problem"))
    stop.set()
    promise(problem and "faster than it can be copied" in problem, (problem, len(orders)))
    cluster.sell("gala", 2)


scenario.main()
