"""While no running replica has a state, nobody can pay, so no hold ages."""

import time
from datetime import datetime

import scenario
from machines import all_ready, selling, start, stop
from readiness_test import await_checkpoints
from scenario import eventually, promise

OUTAGE_S = 7


def test_calls_and_elections_in_such_an_outage_age_no_hold():
    cluster, machines = selling(3)
    *damaged, sound = machines
    hold = cluster.json("hold", "gala", "--buyer", 1, "--best", 1, "--timeout", "60s")["hold"]
    await_checkpoints(machines)

    def deadline():
        shown = cluster.json("show-hold", "gala", hold, "--timeout", "60s")
        return datetime.fromisoformat(shown["expires_at"]).timestamp()
    before = deadline()
    stop(*machines)
    began = time.time()
    for machine in damaged:
        for path in machine.data.glob("state/*/MANIFEST*"):
            content = bytearray(path.read_bytes())
            content[20] ^= 1
            path.write_bytes(content)
    start(*damaged)
    eventually(lambda: any("leader in term" in machine.log().partition("without its state")[2]
                           for machine in damaged), "a leader without a state")
    elected = time.time()
    while time.time() < elected + OUTAGE_S:
        done = cluster("event", "list", "--timeout", "1s", check=False)
        assert done.returncode != 0, done
    outage = time.time() - began
    start(sound)
    eventually(lambda: all_ready(sound), "the sound replica")
    returned = deadline() - before
    promise(returned >= outage - 0.5, f"the hold got back {returned} s of {outage}")


scenario.main()
