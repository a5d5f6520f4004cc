"""What release 0.2.0 left behind: a restored spare, a killed replica, and a caller's datagram.

To write the archive, run this file with `--record ARCHIVE`, and TESSERA_BIN set to its folder.
"""

import json
import os
import select
import socket
import sys
import tarfile
from pathlib import Path

import scenario
from rig import Cluster, addresses, ip_of, port_of, settings, tessera
from scenario import eventually, promise

ARCHIVE = Path(__file__).resolve().parent.parent / "old_data/releases/620845a-holds.tar.gz"
SMALL = {"log_bytes": 16 << 20}
LOCAL = (".out", "marks-folder")  # These name the folder in which it was recorded.
REPLICA = ip_of(0, 0), port_of(0, 0)


def hold(web, event, buyer, seat):
    seats = [{"section": "S1", "row": "1", "seat": str(seat)}]
    return web("POST", f"/v1/events/{event}/holds", {"buyer": str(buyer), "seats": seats})


def record(archive):
    cluster = Cluster.up(replicas=1, **SMALL)
    web = cluster.gateway()
    cluster("event", "create", "gala", "--grid", "1x1x9")
    hold(web, "gala", 1, 1)
    cluster("backup", "saved")
    hold(web, "gala", 2, 2)
    facts = {"lost": web("GET", "/v1/events/gala/seat-map")[1]["cursor"]}
    tessera("restore", "saved", "spare", "--group", addresses(0, 3, 2), *settings(**SMALL))

    cluster("event", "create", "play", "--grid", "1x1x9", "--hold-time", "3s")
    facts["seen"] = hold(web, "play", 1, 1)[1]["hold"]
    eventually(lambda: b'"expired"' in web.raw("GET", f"/v1/events/play/holds/{facts['seen']}")[1])
    facts["unseen"] = hold(web, "play", 3, 3)[1]["hold"]
    cluster.stop()
    with socket.socket(type=socket.SOCK_DGRAM) as stand_in:
        stand_in.bind(REPLICA)
        cluster("event", "list", "--timeout", "1s", check=False)
        facts["datagram"] = stand_in.recv(65536).hex()

    Path("facts.json").write_text(json.dumps(facts))
    with tarfile.open(archive, "w:gz") as out:
        for name in ("facts.json", "cluster", "spare"):
            out.add(name, filter=lambda file: None if file.name.endswith(LOCAL) else file)


def unpack():
    scenario.system("tar", "--no-same-owner", "-xf", ARCHIVE)
    return json.loads(Path("facts.json").read_text())


def start_the_killed_replica():
    cluster = Cluster()
    scenario.system(scenario.BIN / "adopt_mark", cluster.data(0, 0), cluster.marks(0, 0))
    cluster.start_all()
    return cluster


def test_a_spare_that_it_restored_gives_out_no_lost_cursor():
    lost = unpack()["lost"]
    spare = Cluster("spare")
    spare.start_all()
    status = spare.gateway()("GET", f"/v1/events/gala/changes?after={lost}")[0]
    promise(status == 410, "a lost cursor was given out again")
    spare.stop((0, 2))
    spare.start_all()
    spare("hand-over", "--group", 0, "--to", 2)
    spare.sell("gala", 4)
    spare.wait_ready()


def test_a_hold_that_it_left_to_run_out_ends_only_once():
    facts = unpack()
    cluster = start_the_killed_replica()
    web = cluster.gateway()

    def buy(name):
        return web("POST", f"/v1/events/play/holds/{facts[name]}/purchase", {})

    answers = [buy("unseen")[0], hold(web, "play", 4, 3)[0]]
    promise(sum(status in (200, 201) for status in answers) == 1, answers)
    promise(buy("seen")[1]["code"] == "expired", "a hold that was shown to have ended is back")


def test_its_caller_is_not_served_and_the_replica_names_it():
    datagram = bytes.fromhex(unpack()["datagram"])
    cluster = start_the_killed_replica()
    with socket.socket(type=socket.SOCK_DGRAM) as caller:
        for _ in ("before the switch", "after it"):
            caller.sendto(datagram, REPLICA)
            cluster("event", "list")  # So the replica has dealt with that datagram.
            promise(not select.select([caller], [], [], 0)[0], "it was answered")
            cluster("upgrade", "finish")
    eventually(lambda: "runs release 0.2.0" in cluster.log(0, 0), "the replica to name it")


if __name__ == "__main__":
    if sys.argv[1:2] == ["--record"]:
        os.environ["ARCHIVE"] = str(Path(sys.argv[2]).absolute())
        sys.argv[1:] = ["test_record"]
    if "ARCHIVE" in os.environ:
        globals()["test_record"] = lambda: record(os.environ["ARCHIVE"])
    scenario.main()
