"""A rolling upgrade from the real previous release, which scripts/build-previous builds.

TESSERA_PREVIOUS may name that release's program instead.
"""

import itertools
import json
import os
import re
import shutil
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import scenario
from new_requests import expect_refusals
from rig import PROGRAM as NEW, Cluster, addresses, settings, tessera
from scenario import PATIENCE_S, eventually, promise

OLD = Path(os.environ.get("TESSERA_PREVIOUS") or scenario.ROOT / "build/previous/bin/tessera")
GROUPS = (0, 1)
LONG_GAP_S = 6
GATEWAY = "http://127.0.0.1:8080"
WORKLOAD = """
duration_s = 6
users = 100_000
clients = 3
mix = { hold_best = 0.5, hold_seats = 0.3, read_availability = 0.1, read_order = 0.1 }

[inventory]
events = 6
sections = 4
rows = 20
seats_per_row = 25
max_per_buyer = 8
hold_ttl_s = 2

[traffic]
party_size = [[1, 0.3], [2, 0.5], [4, 0.2]]
payload_bytes = [[1000, 1.0]]
repeat_share = 0.05
repeat_after_ms = [0, 3000]

[after_hold]
purchase = 0.4
release = 0.4
abandon = 0.2
think_ms = [10, 300]
refund_share = 0.1
"""


def venue(rows):
    return "section,row,seat,price\n" + "".join(
        f"S,{row},{seat},10\n" for row in range(1, rows + 1) for seat in range(1, 101))


class Sale:
    """The previous release's C++ clients and gateway, which sell until they are stopped.

    Two of its benchmarks run in rounds, beside one of today's. Each round checks its answers and
    compares the replicas' states. One more buyer goes on between rounds, at an event that lasts
    through the whole upgrade, and refunds every other order. Short events come and go beside it.
    """

    def __init__(self, cluster, adds_seats):
        self.cluster = cluster
        self.web = cluster.gateway(program=OLD)
        assert self.web("POST", "/v1/imports?name=gala", venue(299), "gala")[0] in (200, 201)
        Path("load.toml").write_text(WORKLOAD)
        self.over = threading.Event()
        self.rounds = []
        self.calls = []
        self.archived = 0
        if adds_seats:
            self.post("imports", venue(300))
        pool = ThreadPoolExecutor(5)
        self.work = [pool.submit(self.bench, "library", OLD, ("--set", "moves_per_s=1")),
                     pool.submit(self.bench, "http", OLD, ("--gateway", GATEWAY)),
                     pool.submit(self.bench, "today", NEW, (
                         "--set", "moves_per_s=1", "--set", 'traffic.request_ids="random"')),
                     pool.submit(self.buy), pool.submit(self.archive)]

    def bench(self, name, program, flags):
        while not self.over.is_set():
            file = Path(f"{name}-{len(self.rounds)}.json")
            # A busy machine may void the timing, which is not under test.
            ran = self.cluster("bench", "load.toml", "--rate", 400, "--timeout", 30, *flags,
                               "--report", file, program=program, check=False)
            assert file.exists(), ran
            report = json.loads(file.read_text())
            assert report["check"]["ok"], (name, report["check"])
            assert report["answered"] == report["offered"] > 0, (name, report["outcomes"])
            self.rounds.append(report)

    def post(self, path, body):
        call = ("POST", f"/v1/events/gala/{path}", body, f"key-{len(self.calls)}")
        status, answer = self.web(*call)
        assert status in (200, 201), (call, status, answer)
        self.calls.append((call, answer))
        return answer

    def buy(self):
        for buyer in itertools.count(1):
            held = self.post("holds", {"buyer": str(buyer), "best": {"count": 1}})
            order = self.post(f"holds/{held['hold']}/purchase", {})["order"]
            if buyer % 2 == 0:
                self.post(f"orders/{order}/refund", {})
            if self.over.wait(0.05):
                return

    def archive(self):
        """The two releases' command lines take turns."""
        for program in itertools.cycle((OLD, NEW)):
            def run(*words):
                return self.cluster(*words, "--json", "--timeout", "60s", program=program)
            event = json.loads(run("event", "create", f"short-{self.archived}", "--grid", "1x1x5")
                               .stdout)["event"]
            held = json.loads(run("hold", event, "--buyer", 1, "--best", 2).stdout)
            run("buy", event, held["hold"])
            run("event", "pause", event)
            seen = re.search(r"seen: (\d+)", run("event", "export", event).stderr)[1]
            run("event", "archive", event, "--yes", "--seen", seen)
            self.archived += 1
            if self.over.wait(0.5):
                return

    def expect_agreement(self):
        """Waits for a round that ends later than now, with equal states on every replica."""
        now_ms = time.time() * 1000

        def agreed():
            for work in self.work:
                assert not work.done(), work.result()
            return any(report["started_at_ms"] + 1000 * report["duration_s"] > now_ms
                       and report["check"]["replicas_compared"] == 5 * len(GROUPS)
                       for report in self.rounds)
        eventually(agreed, "a round that compares every replica", 3 * PATIENCE_S)

    def stop(self):
        self.over.set()
        for work in self.work:
            work.result()


def every_status(cluster):
    """`status` waits a second, which a replica on a busy machine may miss."""
    def complete():
        statuses = cluster.status()
        return all("error" not in one for one in statuses) and statuses
    return eventually(complete, "every replica's status")


def restart(cluster, replica, program, wipe=False, how=signal.SIGTERM):
    """Restarts that replica of each group, one at a time. Returns their statuses."""
    for group in GROUPS:
        cluster.stop((group, replica), how=how)
        if wipe:
            shutil.rmtree(cluster.data(group, replica))
        cluster.start(group, replica, program=program)
        cluster.wait_ready()
    statuses = [one for one in every_status(cluster) if one["replica"] == replica]
    assert all(one["rejoins"] == wipe for one in statuses), statuses
    return statuses


def lead_with(cluster, replica):
    for group in GROUPS:
        cluster("hand-over", "--group", group, "--to", replica)


def formats(cluster):
    return {one["log_format"] for one in every_status(cluster)}


def files_in(*folders):
    return {file: file.read_bytes() for folder in folders for file in folder.rglob("*")
            if file.is_file()}


def mix_the_releases(cluster, sale):
    """Leaves replicas 1, 2 and 3 upgraded, after faults under leaders of both releases."""
    restart(cluster, 0, NEW)
    for leader, program, wiped, its_program in ((4, OLD, 0, NEW), (0, NEW, 4, OLD)):
        lead_with(cluster, leader)
        restart(cluster, leader, program, how=signal.SIGKILL)
        lead_with(cluster, leader)
        sale.expect_agreement()
        # All its peers run the other release.
        statuses = restart(cluster, wiped, its_program, wipe=True, how=signal.SIGKILL)
        assert all(one["snapshots_installed"] > 0 for one in statuses), statuses
        if program == OLD:
            for replica in (1, 2, 3):
                restart(cluster, replica, NEW)
    eventually(lambda: all(one["checkpoints"] for one in every_status(cluster)
                           if one["replica"] == 0), "checkpoints of this release")
    restart(cluster, 0, OLD)


def expect_the_previous_rules(cluster, sale, web, old_format):
    refused = cluster("upgrade", "finish", check=False)
    assert refused.returncode == 1 and "replica 4 of group 1 still runs 0.4.0" in refused.stderr
    assert "replica 0 of group 0 still runs 0.4.0" in cluster("status").stdout
    status, answer = web("POST", "/v1/events/gala/imports", venue(301), "early")
    if old_format == 3:
        assert (status, answer["outcome"]) == (400, "not_done"), answer
        assert "tessera upgrade finish" in answer["detail"], answer
    else:
        assert status == 200, answer
    first, answer = sale.calls[0]
    assert answer.items() <= web(*first)[1].items()
    cluster.sell("gala", 1_000_000)
    event = cluster.json("event", "create", "play", "--grid", "1x1x9")["event"]
    cluster.sell(event, 1, "--seats", "S1", 1, 1, 2)
    expect_refusals(web, event, "early")
    cluster("backup", "before")
    tessera("verify-backup", "before", program=OLD)
    assert formats(cluster) == {old_format}


def expect_the_old_gateway_to_follow(cluster, old, new):
    """It meets a hold that a move has lengthened, and the refusal of a part of a venue."""
    gala = "/v1/events/gala"
    hold = old("POST", f"{gala}/holds", {"buyer": "2000000", "best": {"count": 1}})[1]["hold"]
    cursor = old("GET", f"{gala}/seat-map")[1]["cursor"]
    for group in GROUPS:
        cluster("event", "move", "gala", "--to", group, program=OLD)
    for path in (gala, f"{gala}/holds/{hold}", f"{gala}/changes?after={cursor}", "/v1/cluster"):
        assert old("GET", path)[0] == 200, (path, old("GET", path))
    assert len({web("GET", f"{gala}/holds/{hold}")[1]["expires_at"] for web in (old, new)}) == 1
    status, problem = old("POST", f"{gala}/imports", "section,row,seat,price\nT,1,1,10\n", "part")
    assert (status, problem["outcome"]) == (409, "not_done"), problem


def expect_no_way_back(cluster):
    cluster.stop((1, 2), how=signal.SIGTERM)
    files = files_in(cluster.data(1, 2), cluster.marks(1, 2))
    assert cluster.start(1, 2, program=OLD).wait(PATIENCE_S) == 1
    assert "these files are in format 6" in cluster.log(1, 2)
    assert files_in(cluster.data(1, 2), cluster.marks(1, 2)) == files

    shutil.rmtree(cluster.data(1, 2))
    cluster.start(1, 2, program=OLD)
    eventually(lambda: "g1-r2: its group has switched" in cluster("status", check=False).stdout)
    cluster("backup", "after")
    assert "in format 6" in tessera("verify-backup", "after", program=OLD, check=False).stderr
    by_old = cluster("backup", "by-old", program=OLD, check=False)
    assert by_old.returncode == 1 and "newer tessera" in by_old.stderr, by_old
    assert every_status(cluster)[5 + 2]["last_index"] == 0
    cluster.stop((1, 2))
    cluster.start_all()


def upgrade_while_it_sells(old_format):
    groups = [word for group in GROUPS for word in ("--group", addresses(group, 5))]
    tessera("init", "cluster", *groups, "--log-format", old_format,
            *settings(retained_bytes=1 << 20), program=OLD)
    cluster = Cluster()
    for place in itertools.product(GROUPS, range(5)):
        cluster.start(*place, program=OLD)
    cluster.wait_ready()
    sale = Sale(cluster, adds_seats=old_format > 3)
    # Only after one does a wiped replica need a snapshot.
    eventually(lambda: all(one["checkpoints"] for one in every_status(cluster)), "checkpoints")

    mix_the_releases(cluster, sale)
    web = cluster.gateway(port=8081)
    expect_the_previous_rules(cluster, sale, web, old_format)
    sale.expect_agreement()

    for replica in (0, 4):
        restart(cluster, replica, NEW)
    assert formats(cluster) == {old_format}
    cluster("upgrade", "finish")
    eventually(lambda: formats(cluster) == {6})
    sale.expect_agreement()
    early = web("POST", "/v1/events/gala/imports", venue(301), "early")
    assert early[0] == (400 if old_format == 3 else 200), early
    assert web("POST", "/v1/events/gala/imports", venue(302), "in-time")[0] == 200
    expect_the_old_gateway_to_follow(cluster, sale.web, web)
    expect_no_way_back(cluster)
    sale.expect_agreement()
    sale.stop()

    for call, answer in sale.calls:
        again = web(*call)[1]
        assert answer.items() <= again.items(), (answer, again)
    orders = cluster("event", "export", "gala", "--json").stdout.splitlines()
    made = [call[1].rpartition("/")[2] for call, _ in sale.calls]
    assert len(orders) == made.count("purchase") + 1
    refunds = [json.loads(order)["refunded"]["total"] for order in orders]
    assert len(refunds) - refunds.count(0) == made.count("refund")
    print(sum(report["answered"] for report in sale.rounds) + len(sale.calls), "requests,",
          sum(len(report["moves"]) for report in sale.rounds), "moves,", sale.archived,
          "archived, longest silence",
          max(report["longest_silence_ms"] for report in sale.rounds), "ms")


def test_it_is_upgraded_while_it_sells():
    upgrade_while_it_sells(5)


def test_it_is_upgraded_while_it_sells_in_format_4():
    upgrade_while_it_sells(4)


def test_it_is_upgraded_while_it_sells_in_format_3():
    upgrade_while_it_sells(3)


def test_its_own_switch_leaves_upgraded_replicas_the_way_back():
    tessera("init", "cluster", "--group", addresses(0, 3), "--log-format", 3, *settings(),
            program=OLD)
    cluster = Cluster()
    cluster.start(0, 0, program=OLD)
    cluster.start_all()
    cluster("hand-over", "--group", 0, "--to", 1)
    cluster("upgrade", "finish", program=OLD)
    eventually(lambda: formats(cluster) == {5}, "format 5")
    cluster.stop()
    for replica in range(3):
        cluster.start(0, replica, program=OLD)
    cluster.wait_ready()


def hold(web, buyer, seat):
    seats = [{"section": "S1", "row": "1", "seat": str(seat)}]
    return web("POST", "/v1/events/gala/holds", {"buyer": str(buyer), "seats": seats})


def one_old_replica(*terms):
    """It has an event with two live holds. Returns the cluster, its gateway and the holds."""
    tessera("init", "cluster", "--group", addresses(0, 1), *settings(), program=OLD)
    cluster = Cluster()
    cluster.start(0, 0, program=OLD)
    cluster.wait_ready()
    web = cluster.gateway(program=OLD)
    cluster("event", "create", "gala", "--grid", "1x1x9", *terms, program=OLD)
    return cluster, web, [hold(web, buyer, buyer)[1] for buyer in (1, 2)]


def test_a_spare_that_it_restored_gives_out_no_lost_cursor():
    cluster, web, _ = one_old_replica()
    cluster("backup", "saved", program=OLD)
    hold(web, 3, 3)
    lost = web("GET", "/v1/events/gala/seat-map")[1]["cursor"]
    cluster.stop()
    tessera("restore", "saved", "spare", "--group", addresses(0, 3, 2), *settings(), program=OLD)
    time.sleep(LONG_GAP_S)
    spare = Cluster("spare")
    spare.start_all()
    status = spare.gateway()("GET", f"/v1/events/gala/changes?after={lost}")[0]
    promise(status == 410, "a lost cursor was given out again")
    # A replica that goes back replays that entry to the same state.
    spare.stop((0, 2))
    spare.start(0, 2, program=OLD)
    spare.wait_ready()
    spare("hand-over", "--group", 0, "--to", 2)
    spare.sell("gala", 4)
    spare.wait_ready()


def test_a_hold_that_it_left_to_run_out_ends_only_once():
    cluster, web, (seen, _) = one_old_replica("--hold-time", "3s")

    def buy(held):
        return web("POST", f"/v1/events/gala/holds/{held['hold']}/purchase", {})

    eventually(lambda: b'"expired"' in web.raw("GET", f"/v1/events/gala/holds/{seen['hold']}")[1])
    unseen = hold(web, 3, 3)[1]
    time.sleep(LONG_GAP_S)
    cluster.stop((0, 0))
    cluster.start_all()
    answers = [buy(unseen)[0], hold(web, 4, 3)[0]]
    promise(sum(status in (200, 201) for status in answers) == 1, answers)
    promise(buy(seen)[1]["code"] == "expired", "a hold that was shown to have ended is back")


def retry_through_it(path, body, existing=None):
    cluster = Cluster.up(replicas=1)
    new, old = cluster.gateway(), cluster.gateway(port=8081, program=OLD)
    if existing:
        assert new("POST", "/v1/imports?name=gala", existing, "first")[0] in (200, 201)
    status, answer = new("POST", path, body, "key")
    assert status in (200, 201), answer
    again = old("POST", path, body, "key")
    promise(again[0] == status and again[1].get("revision") == answer.get("revision"), again)


def test_its_retry_of_an_addition_gets_the_first_answer():
    retry_through_it("/v1/events/gala/imports", venue(3), existing=venue(2))


def test_its_retry_of_a_file_with_two_sides_gets_the_first_answer():
    retry_through_it("/v1/imports?name=gala", "section,row,seat,price\n" + "".join(
        f"S,A,{seat},10\n" for seat in (1, 3, 2, 4)))


def main():
    if "TESSERA_PREVIOUS" not in os.environ and not OLD.exists():
        print(f"There is no {OLD}. scripts/build-previous makes it, in a checkout with history.")
        sys.exit(scenario.SKIPPED)
    os.environ["TESSERA_PREVIOUS"] = str(OLD.absolute())
    scenario.main()


if __name__ == "__main__":
    main()
