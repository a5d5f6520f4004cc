"""A disk that has more to do than it can."""

import itertools
import json
import os
import re
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import scenario
from rig import Cluster, Web, port_of
from scenario import BIN, PATIENCE_S, eventually, known_issue, promise, system, within

PURCHASES = """users = 1_000_000
clients = 4
inventory = {events=2, sections=40, rows=40, seats_per_row=25, max_per_buyer=8, hold_ttl_s=600}
traffic = {party_size = [[1, 1.0]], payload_bytes = [[16000, 1.0]]}
mix = {hold_best = 1.0}
after_hold = {purchase = 1.0, release = 0.0, abandon = 0.0, think_ms = [1, 10]}
"""


def init_in_memory(**shape):
    """The machine's own disk is shared, and would add stalls of its own."""
    Path("memory").mkdir()
    system("mount", "-t", "tmpfs", "memory", "memory")
    return Cluster.init(folder="memory/cluster", **shape)


def start_on_a_disk_that_can_slow_down(cluster):
    for replica in range(len(cluster.groups()[0])):
        Path(f"disk-{replica}").mkdir()
        cluster.start(0, replica, cwd=f"disk-{replica}",
                      env=os.environ | {"LD_PRELOAD": str(BIN / "libslow_disk.so")})
    cluster.wait_ready()
    assert "libslow_disk" in Path(f"/proc/{cluster.processes[0, 0].pid}/maps").read_text()


def slow_down(*replicas):
    for replica in replicas:
        Path(f"disk-{replica}/slow").touch()


def buy_too_fast(cluster, seconds):
    Path("load.toml").write_text(f"duration_s = {seconds}\n{PURCHASES}")
    cluster.spawn("bench", "bench", "load.toml", "--config", cluster.file, "--rate", 2500,
                  "--timeout", 30, "--dir", ".")


def metrics(replica):
    text = Web(port_of(0, replica) + 2)("GET", "/metrics")[1]
    return {name: float(value) for name, value in re.findall(r"^tessera_(\w+)\S* (.*)", text, re.M)}


def watch_for_silence(replica):
    """Returns a look that fails if entries have waited for 500 ms, and none has committed."""
    seen, changed = None, time.monotonic()

    def look():
        nonlocal seen, changed
        asked, now = time.monotonic(), metrics(replica)
        if now["commit_index"] != seen or seen == now["last_index"]:
            seen, changed = now["commit_index"], time.monotonic()
        promise(asked <= changed + 0.5, "nothing committed for 500 ms")
        return now
    return look


def test_an_overloaded_disk_causes_no_silence():
    cluster = init_in_memory(replicas=1, log_bytes=128 << 20)
    start_on_a_disk_that_can_slow_down(cluster)
    slow_down(0)
    buy_too_fast(cluster, PATIENCE_S)
    look = watch_for_silence(0)
    eventually(lambda: look()["requests_shed_total"] > 0, "an overload")
    within(8, lambda: not look())


def test_overloaded_disks_cause_no_hand_over_through_their_checkpoints():
    cluster = init_in_memory(log_bytes=32 << 20)
    start_on_a_disk_that_can_slow_down(cluster)
    slow_down(0, 1, 2)
    buy_too_fast(cluster, PATIENCE_S)
    eventually(lambda: metrics(0)["requests_shed_total"] > 0, "an overload")
    before = metrics(0)["checkpoints_total"]
    eventually(lambda: metrics(0)["checkpoints_total"] >= before + 2, "two checkpoints")
    logs = "".join(cluster.log(0, replica) for replica in range(3))
    handed_over = re.search("handing over leadership: the (log|disk)", logs)
    promise(not handed_over, "a leader handed over")


def test_a_disk_that_only_answers_late_sheds_nothing():
    """The load is 10 MB/s. In frames of 4 MiB and with its small writes, the log can take 20."""
    cluster = init_in_memory(replicas=1, log_bytes=256 << 20)
    start_on_a_disk_that_can_slow_down(cluster)
    Path("load.toml").write_text(f"duration_s = 8\n{PURCHASES}")
    bench = cluster.spawn("bench", "bench", "load.toml", "--config", cluster.file, "--rate", 600,
                          "--timeout", 30, "--dir", ".", "--report", "report.json")
    eventually(lambda: metrics(0)["requests_applied_total"] > 200, "the load")
    late = Path("disk-0/late_writes")
    late.touch()
    eventually(lambda: metrics(0)["requests_applied_total"] > 4200
               or metrics(0)["requests_shed_total"] > 0, "most of the load")
    late.unlink()  # The benchmark's last check would wait for a checkpoint.
    bench.wait(PATIENCE_S)
    report = json.loads(Path("report.json").read_text())
    promise(report["answered"] == report["offered"], report["outcomes"])
    assert report["latency_ms"]["p50"] > 120, report["latency_ms"]


def test_a_leader_whose_disk_alone_is_overloaded_hands_over_where_syncs_are_slow():
    cluster = init_in_memory(log_bytes=128 << 20)
    start_on_a_disk_that_can_slow_down(cluster)
    for replica in range(3):
        Path(f"disk-{replica}/slow_syncs").touch()
    leader = cluster.leader()
    slow_down(leader)
    buy_too_fast(cluster, PATIENCE_S)
    promise(within(PATIENCE_S, lambda: not metrics(leader)["is_leader"]), "the slow leader stayed")


@known_issue
def test_a_leader_whose_disk_alone_is_overloaded_hands_over_after_a_slow_spell():
    """The followers' syncs stay slow, so they do not look idle."""
    cluster = Cluster.init(log_bytes=128 << 20)
    start_on_a_disk_that_can_slow_down(cluster)
    leader = cluster.leader()
    slow_down(0, 1, 2)
    buy_too_fast(cluster, PATIENCE_S)
    eventually(lambda: metrics(0)["requests_shed_total"] > 0, "an overload")
    for follower in {0, 1, 2} - {leader}:
        Path(f"disk-{follower}/slow").rename(f"disk-{follower}/slow_syncs")
    promise(within(5, lambda: not metrics(leader)["is_leader"]), "the slow leader stayed for 5 s")


def retry_old_keys(slowness):
    """Starts 100 retries whose keys only the disk knows. Returns a timed hold at another event."""
    cluster = init_in_memory(replicas=1)
    cluster.start_all()
    for name in ("old", "gala"):
        cluster("event", "create", name, "--grid", "10x50x50")
    web = cluster.gateway()

    def hold(event, key):
        began = time.monotonic()
        answer = web("POST", f"/v1/events/{event}/holds", {"buyer": "1", "best": {"count": 1}},
                     f"k{key}")
        return time.monotonic() - began, answer

    with ThreadPoolExecutor(32) as pool:
        list(pool.map(hold, itertools.repeat("old"), range(5000)))
    cluster("backup", "saved")  # For its checkpoint.
    cluster.stop((0, 0))
    start_on_a_disk_that_can_slow_down(cluster)
    hold("gala", "first")
    Path(f"disk-0/{slowness}").touch()
    for key in range(0, 5000, 50):
        threading.Thread(target=hold, args=("old", key)).start()
    return lambda: hold("gala", "second")


def test_retries_of_old_keys_hold_up_no_other_event():
    """It may wait for under four reads. They are long, so that a late process does not count."""
    wait, answer = retry_old_keys("late_reads")()
    promise(wait < 4 * 0.5, f"a hold waited {wait:.1f} s behind another event's retries")
    promise(answer[0] == 201, answer)


@known_issue
def test_retries_of_old_keys_hold_up_no_other_event_on_a_disk_with_few_reads():
    hold = retry_old_keys("few_reads")
    within(5, lambda: (now := metrics(0))["commit_index"] > now["applied_index"])
    wait, _ = hold()
    promise(wait < 0.2, f"a hold waited {wait:.1f} s behind another event's retries")


scenario.main()
