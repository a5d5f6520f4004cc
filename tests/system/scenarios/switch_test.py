"""`tessera upgrade finish`, and where it meets new groups, moves, backups and restores."""

import json
import signal
import subprocess
import time
from functools import partial
from pathlib import Path

import scenario
from previous_release_test import LONG_GAP_S, WORKLOAD
from rig import Cluster, addresses, drop, ip_of, settings, tessera
from scenario import PATIENCE_S, eventually

NEW = 6


def just_upgraded(groups, old):
    """Each group has one event, which is named after it and has sold a seat."""
    lists = [word for group in range(groups) for word in ("--group", addresses(group, 3))]
    tessera("init", "cluster", *lists, "--log-format", old, *settings())
    cluster = Cluster()
    cluster.start_all()
    Path("venue.csv").write_text(
        "section,row,seat,price\n" + "".join(f"S,A,{seat},10\n" for seat in range(1, 9)))
    for group in range(groups):
        cluster("event", "create", f"show-{group}", "--csv", "venue.csv", "--group", group)
        cluster.sell(f"show-{group}", 1)
    return cluster


def expect_formats(cluster, *formats):
    eventually(lambda: [group["format"] for group in cluster.json("status", check=False)["groups"]]
               == list(formats), f"the formats {formats}")


def add_group(cluster):
    group = len(cluster.groups())
    cluster("add-group", addresses(group, 1))
    cluster.start(group, 0)


def restored(backup, groups, site):
    lists = [word for group in range(groups) for word in ("--group", addresses(group, 1, site))]
    tessera("restore", backup, f"site-{site}", *lists, *settings())
    cluster = Cluster(f"site-{site}")
    cluster.start_all()
    return cluster


def switch_only_group_0(cluster):
    # The operator hears this follower, but its leader does not.
    unheard = (cluster.leader(1) + 1) % 3
    drop(f"ip saddr {ip_of(1, unheard)} ip daddr 127.1.1.0/24")
    finishing = cluster.spawn("finish", "upgrade", "finish", "--config", cluster.file,
                              stdout=subprocess.PIPE)
    assert b"Group 0 has switched" in finishing.stdout.readline()
    finishing.kill()


def test_it_switches_no_group_while_a_member_is_down_and_may_be_repeated(old=5):
    cluster = just_upgraded(2, old)
    cluster.stop((1, 2))
    expect_formats(cluster, old, old)
    refused = cluster("upgrade", "finish", check=False)
    assert refused.returncode == 1 and "replica 2 of group 1 does not answer" in refused.stderr
    refused = cluster("keys", "add", "--wait-s", 0, check=False)
    assert refused.returncode == 1 and "the upgrade is not finished" in refused.stderr
    assert cluster.json("status", check=False)["upgrade"] == [
        "replica 2 of group 1 does not answer", "the last step is: tessera upgrade finish"]
    expect_formats(cluster, old, old)

    # An empty place holds nothing up, and its new machine joins in the new format.
    cluster("replace", "--group", 1, "--replica", 2, "127.1.1.9:10190")
    assert cluster("upgrade", "finish").stdout.count("has switched") == 2
    assert cluster("upgrade", "finish").stdout.count("has switched") == 0
    cluster.start_all()
    cluster.stop()
    cluster.start_all()
    assert {one["log_format"] for one in cluster.status()} == {NEW}
    assert cluster.json("status")["upgrade"] == []


def test_new_groups_and_backups_keep_to_the_clusters_format(old=5):
    cluster = just_upgraded(1, old)
    add_group(cluster)
    expect_formats(cluster, old, old)
    cluster("backup", "before")
    cluster("upgrade", "finish")
    add_group(cluster)
    expect_formats(cluster, NEW, NEW, NEW)
    eventually(lambda: (done := cluster("status", "--json", check=False)).returncode == 0
               and json.loads(done.stdout)["groups"][2]["state"] == "open")
    cluster("event", "move", "show-0", "--to", 2)
    cluster("backup", "after")

    for site, backup, formats in ((2, "before", (old, old)), (3, "after", (NEW, NEW, NEW))):
        copy = restored(backup, len(formats), site)
        expect_formats(copy, *formats)
        copy("upgrade", "finish")
        expect_formats(copy, *(NEW for _ in formats))
        copy.sell("show-0", 2)
        assert len(copy("event", "export", "show-0", "--json").stdout.splitlines()) == 2


def test_a_cluster_that_is_half_switched_sells_and_is_backed_up_but_moves_wait(old=5):
    cluster = just_upgraded(2, old)
    switch_only_group_0(cluster)
    add_group(cluster)
    expect_formats(cluster, NEW, old, NEW)
    for source, target in ((0, 1), (1, 0)):
        refused = cluster("event", "move", f"show-{source}", "--to", target, check=False)
        assert refused.returncode != 0 and "upgrade" in refused.stderr + refused.stdout, refused
        cluster.sell(f"show-{source}", 2)
    cluster("backup", "midway")
    copy = restored("midway", 3, site=2)
    expect_formats(copy, NEW, old, NEW)

    drop()
    for one in (cluster, copy):
        one("upgrade", "finish")
        expect_formats(one, NEW, NEW, NEW)
        for source, target in ((0, 1), (1, 0)):
            one("event", "move", f"show-{source}", "--to", target)
            assert len(one("event", "export", f"show-{source}", "--json").stdout.splitlines()) == 2


def test_a_series_that_only_group_0_takes_has_its_name_and_an_unknown_outcome():
    cluster = just_upgraded(2, 5)
    switch_only_group_0(cluster)
    create = partial(cluster.gateway(), "POST", "/v1/series", {"name": "tour", "group": 1}, "key")
    _, early = create()
    assert early["outcome"] == "unknown" and "upgrade finish" in early["detail"], early
    drop()
    cluster("upgrade", "finish")
    assert create()[0] == 201


def test_format_4_switches_no_group_while_a_member_is_down():
    test_it_switches_no_group_while_a_member_is_down_and_may_be_repeated(4)


def test_format_4_is_kept_by_new_groups_and_backups():
    test_new_groups_and_backups_keep_to_the_clusters_format(4)


def test_format_4_sells_and_is_backed_up_beside_groups_that_have_switched():
    test_a_cluster_that_is_half_switched_sells_and_is_backed_up_but_moves_wait(4)


def test_format_3_switches_no_group_while_a_member_is_down():
    test_it_switches_no_group_while_a_member_is_down_and_may_be_repeated(3)


def test_format_3_is_kept_by_new_groups_and_backups():
    test_new_groups_and_backups_keep_to_the_clusters_format(3)


def test_format_3_sells_and_is_backed_up_beside_groups_that_have_switched():
    test_a_cluster_that_is_half_switched_sells_and_is_backed_up_but_moves_wait(3)


def test_the_benchmark_checks_holds_across_an_outage_before_the_switch():
    cluster = Cluster.up(replicas=1, flags=("--log-format", 3))
    Path("load.toml").write_text(WORKLOAD)
    bench = cluster.spawn("bench", "bench", "load.toml", "--config", cluster.file, "--rate", 400,
                          "--timeout", 30, "--report", "report.json")
    eventually(lambda: cluster.status()[0].get("last_index", 0) > 60 or bench.poll() is not None)
    cluster.processes[0, 0].send_signal(signal.SIGSTOP)
    time.sleep(LONG_GAP_S)
    cluster.processes[0, 0].send_signal(signal.SIGCONT)
    bench.wait(3 * PATIENCE_S)
    check = json.loads(Path("report.json").read_text())["check"]
    assert check["ok"], check


if __name__ == "__main__":
    scenario.main()
