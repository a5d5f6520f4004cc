"""`group drain` waits for as long as events are on their way out."""

import base64
import os

import scenario
from groups_test import states
from rig import Cluster
from scenario import PATIENCE_S, eventually, promise

RATE = 64 << 10
PAYLOAD_BYTES = 16_000
COPY_S = 38  # The command gives up after 30 s without progress.


def test_a_drain_outlasts_a_long_copy_after_another_move_has_failed():
    cluster = Cluster.up(3, 1, move_bytes_per_s=RATE)
    web = cluster.gateway()
    cluster("group", "drain", 2)
    for name in ("gala", "play"):
        cluster("event", "create", name, "--grid", "1x10x30", "--group", 1)
    cluster("event", "pin", "play")
    for buyer in range(1, RATE * COPY_S // PAYLOAD_BYTES):
        held = web("POST", "/v1/events/gala/holds", {"buyer": str(buyer), "best": {"count": 1}})[1]
        payload = base64.b64encode(os.urandom(PAYLOAD_BYTES)).decode()
        bought = web("POST", f"/v1/events/gala/holds/{held['hold']}/purchase",
                     {"payload_base64": payload})
        assert bought[0] == 201, bought
    drain = cluster.spawn("drain", "group", "drain", 1, "--config", cluster.file)
    eventually(lambda: states(cluster) == ["open", "draining", "draining"], "the drain")
    assert cluster("event", "move", "play", "--to", 2, check=False).returncode == 2
    cluster("event", "move", "play", "--to", 0)
    promise(drain.wait(3 * PATIENCE_S) == 0, (cluster.folder / "drain.out").read_text())


scenario.main()
