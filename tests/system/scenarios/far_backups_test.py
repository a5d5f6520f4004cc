"""The operator takes a backup from beyond a narrow link."""

import os
from pathlib import Path

import scenario
from following_test import follow, next_point, said
from overload_test import start_beyond_a_link
from scenario import promise, system


def sell_beyond(link):
    cluster = start_beyond_a_link()
    cluster("event", "create", "gala", "--grid", "1x1x20")
    for buyer in range(1, 17):
        Path("payload").write_bytes(os.urandom(16_000))
        hold = cluster.json("hold", "gala", "--buyer", buyer, "--best", 1)["hold"]
        cluster("buy", "gala", hold, "--payload-file", "payload")
    system(*f"tc -n far qdisc add dev eth0 root tbf burst 16k {link}".split())
    return cluster


def back_up_through(link):
    cluster = sell_beyond(link)
    done = cluster("backup", "saved", check=False)
    promise(done.returncode == 0, done)
    assert max(file.stat().st_size for file in Path("saved").rglob("*")) > 60 << 10


def test_a_backup_passes_a_queue_that_is_shorter_than_an_answer():
    back_up_through("rate 20mbit latency 5ms")


def test_a_following_backup_passes_that_queue_too():
    cluster = sell_beyond("rate 20mbit latency 5ms")
    follow(cluster)
    promise(next_point(cluster) > 250_000 and "failed" not in said(cluster), said(cluster))


def test_a_backup_does_not_crowd_a_slow_link_with_repeats():
    back_up_through("rate 2mbit latency 400ms")


if __name__ == "__main__":
    scenario.main()
