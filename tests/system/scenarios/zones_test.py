"""Zones: what is refused, what can be stopped, and the loss of a whole one."""

import os
import time
from pathlib import Path

import scenario
from rig import Cluster, addresses, settings, tessera
from scenario import eventually, promise


def spread(group, zones, site=1):
    return ",".join(f"{name}@{zone}" for name, zone in zip(
        addresses(group, len(zones), site).split(","), zones))


def founded(*layouts):
    lists = [f"--group={spread(group, zones)}" for group, zones in enumerate(layouts)]
    tessera("init", "cluster", *lists, *settings(log_bytes=16 << 20))
    cluster = Cluster()
    cluster.start_all()
    return cluster


def expect_refusal(done, text):
    promise(done.returncode == 1 and text in done.stderr, done)


def test_no_command_puts_a_majority_in_one_zone():
    for listed, text in ((spread(0, "aAabc"), "zone a would have 3"),
                         (spread(0, "abb"), "zone b would have 2"),
                         (spread(0, "ab") + ",127.0.0.1:7000", "or none"),
                         (spread(0, ("a", "b", "")), "must be made of letters")):
        expect_refusal(tessera("init", "cluster", "--group", listed, check=False), text)
        assert not Path("cluster").exists()
    crowded = tessera("init", "crowded", "--group", "10.9.0.1:7000,10.9.0.1:7010,10.9.0.2:7000")
    promise("10.9.0.1 has most" in crowded.stderr, crowded)

    cluster = founded("abc")
    before = cluster.file.read_text()
    replace = "replace", "--group", 0, "--replica", 2
    expect_refusal(cluster("add-group", spread(1, "cac"), check=False), "zone c")
    expect_refusal(cluster(*replace, "127.1.0.9:10090@a", check=False), "zone a")
    expect_refusal(cluster(*replace, "127.1.0.9:10090", check=False), "@ZONE")
    cluster("backup", "saved")
    expect_refusal(tessera("restore", "saved", "copy", "--group", spread(0, "aab", 2), check=False),
                   "zone a")
    assert cluster.file.read_text() == before and cluster("status")

    cluster(*replace, "127.1.0.9:10090@d")
    cluster.stop((0, 2))
    cluster.data(0, 2).rename("left")
    cluster("add-group", spread(1, "abd"))
    cluster.start_all()
    promise([one["zone"] for one in cluster.status()] == list("abdabd"), "other zones")
    (cluster.folder / "older.toml").write_text(before)
    eventually(lambda: "lacks group 1" in cluster(
        "can-stop", "--zone", "a", file=cluster.folder / "older.toml", check=False).stderr)


def test_a_replacement_that_a_file_has_missed_does_not_keep_the_old_machines_zone():
    cluster = founded("aabbc")
    older = cluster.folder / "older.toml"
    older.write_text(cluster.file.read_text())
    cluster("replace", "--group", 0, "--replica", 0, "127.1.0.9:10090@c")
    cluster.stop((0, 0))
    cluster.data(0, 0).rename("left")
    cluster.start_all()
    cluster("add-group", spread(1, "abc"), file=older)  # It records the replacement.
    cluster.file.write_text(older.read_text())
    cluster.start_all()
    done = cluster("can-stop", "--zone", "c", "g0-r2", check=False)
    promise(done.returncode == 3 and "would have 2" in done.stdout, done)


def test_no_zone_is_written_while_a_replica_may_go_back():
    cluster = Cluster.up(replicas=1, flags=("--log-format", 5))
    before = cluster.file.read_text()
    expect_refusal(cluster("add-group", spread(1, "abc"), check=False), "upgrade finish")
    expect_refusal(tessera("init", "other", "--group", spread(0, "abc"), "--log-format", 5,
                           check=False), "upgrade finish")
    assert cluster.file.read_text() == before and not Path("other").exists()


def test_can_stop_counts_who_is_down_and_who_keeps_no_proof():
    cluster = founded("aabbc")

    def expect(code, *words, saying=""):
        done = cluster("can-stop", *words, check=False)
        promise(done.returncode == code and saying in done.stdout + done.stderr, done)

    expect(0, "--zone", "a")
    expect(3, "--zone", "a", "g0-r4", saying="would have 2")
    for words in ("--zone", "d"), ("g0-r5",), ("g0-r0", "g1-r0"), ():
        expect(1, *words)
    cluster("hand-over", "--group", 0, "--to", 0)
    cluster.wait_ready()
    cluster.stop((0, 4))
    expect(3, "--zone", "a", saying="g0-r4 does not answer")
    expect(0, "--zone", "c")
    expect(0, "g0-r1")
    cluster.start(0, 4, prefix=("unshare", "--mount", "sh", "-ec",
                                'mount -t tmpfs shm /dev/shm; exec "$@"', "sh"))
    cluster.wait_ready()
    expect(2, "--zone", "a", saying="g0-r4 would come back")
    expect(0, "g0-r1")
    expect(0, "g0-r1", "g0-r4")


def test_five_groups_lose_each_of_three_zones_under_load():
    """With RATE set, this measures: it prints the longest silence, and what was shed."""
    layouts = "aabbc", "bbcca", "ccaab", "abcab", "cabca"
    cluster = founded(*layouts)
    report = cluster.on_sale(seconds=20, rate=int(os.environ.get("RATE", 500)))
    for zone in "abc":
        cluster("can-stop", "--zone", zone)
        lost = [(group, replica) for group, zones in enumerate(layouts)
                for replica, its in enumerate(zones) if its == zone]
        cluster.stop(*lost)
        for one in lost:
            next(Path("/dev/shm").glob("*/*-g%d-r%d.proof" % one)).unlink()
        for group in range(5):
            cluster("event", "create", f"{zone}{group}", "--grid", "1x1x1", "--group", group)
            cluster.sell(f"{zone}{group}", 1)
        time.sleep(1)
        cluster.start_all()
    result = report()
    print({key: result[key] for key in ("longest_silence_ms", "outcomes", "elections", "valid")})
    promise(result["check"]["ok"], result["check"])


scenario.main()
