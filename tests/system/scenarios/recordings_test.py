"""Datagrams that the network delivers again, long after they were sent, change nothing."""

import socket
import struct
import threading
import time
from datetime import datetime, timezone

import scenario
from machines import hold, recover, sell, selling, start, start_and_hear, stop
from rig import Cluster, port_of
from scenario import eventually, promise

PORTS = {port_of(0, replica) + peers for replica in range(5) for peers in (0, 1)}
HOLDS, HOLD = "/v1/events/gala/holds", {"buyer": "1", "best": {"count": 1}}


def record(seconds, least=101):
    """What the replicas send each other. It takes no key."""
    tape, began = [], time.monotonic()
    with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM) as tap:
        tap.bind(("lo", 0x800))
        while (at := time.monotonic() - began) < seconds:
            packet = tap.recv(1 << 17)
            ports = struct.unpack("!HH", packet[20:24])
            if packet[9] == socket.IPPROTO_UDP and PORTS.issuperset(ports):
                tape.append((at, packet[28:], (socket.inet_ntoa(packet[16:20]), ports[1])))
    assert len(tape) >= least
    return tape


def play(tape):
    def deliver():
        began = time.monotonic()
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as out:
            for at, datagram, to in tape:
                time.sleep(max(0, began + at - time.monotonic()))
                out.sendto(datagram, to)

    player = threading.Thread(target=deliver)
    player.start()
    return player


def test_they_do_not_reopen_a_closed_sale():
    cluster = Cluster.up(1, 5)
    web = cluster.gateway()
    tape = record(3)
    cluster("event", "create", "gala", "--grid", "1x50x50",
            "--closes-at", datetime.now(timezone.utc).isoformat())
    time.sleep(6)  # Log time goes back only for a step of over 5 s.
    cluster.stop(*[(0, replica) for replica in range(5)])
    cluster.start_all()
    player = play(tape)
    codes = []
    while player.is_alive():
        codes.append(web("POST", HOLDS, HOLD)[1].get("code"))
    promise("closed" in codes and None not in codes, f"{codes.count(None)} holds were granted")


def test_they_do_not_keep_a_dead_leader_in_office():
    cluster = Cluster.up(1, 5)
    web = cluster.gateway()
    cluster("event", "create", "gala", "--grid", "1x50x50")
    tape = record(15)
    leader = cluster.leader()
    places = [(0, (leader + step) % 5) for step in range(3)]
    cluster.stop(*places)
    player = play(tape)
    for place in places[1:]:
        cluster.start(*place)
    eventually(lambda: web("POST", HOLDS, HOLD)[0] == 201, "a sale")
    promise(player.is_alive(), "nothing sold until the recording had ended")


def test_they_do_not_stop_a_group_whose_two_histories_have_been_mended():
    cluster, (a, b, c, d, e) = selling()
    stop(a, b, c)
    image = c.image()
    start(c)
    sell(cluster)
    stop(c, d, e)
    c.reboot()
    c.roll_back(image)
    start_and_hear(a, b, c)
    assert c.vouch().returncode == 0  # The operator's mistake.
    sell(cluster, 4)
    d.start()
    eventually(lambda: all(one.metric("diverged") for one in (a, b, c)), "the stops")
    tape = record(2, least=1)
    d.stop()
    recover(cluster, "--accept-loss", "--group-count", 1, "--from", a.address)
    play(tape).join()
    promise("conflict" in hold(cluster, 4).stdout, "the group does not answer with its sale")
    promise(not any(one.metric("diverged") for one in (a, b, c)), "it has stopped again")


scenario.main()
