"""Beside damaged peers, no replica goes ahead of a state that nobody could give it again."""

import json
import os

import scenario
from machines import all_ready, bring_up, get_ready, sell, selling, start, stop
from readiness_test import REJOINS, await_checkpoints, buy_with_payloads, damage_payload, payload
from scenario import PATIENCE_S, eventually, promise, within

FOOTHOLD = "ahead of its state"


def expect_those_that_missed_a_sale_to_mend_a_damaged_majority(size):
    cluster, machines = selling(size)
    damaged, sound = machines[:size // 2 + 1], machines[size // 2 + 1:]
    buy_with_payloads(cluster, len(damaged))
    await_checkpoints(machines)
    stop(*sound)
    sell(cluster)
    await_checkpoints(damaged)
    stop(*damaged)
    for machine in damaged:
        damage_payload(machine, machine.place)
    start(*machines)
    eventually(lambda: all("is damaged" in machine.log() for machine in damaged), "checks")

    def mended():
        return all_ready(*machines) and cluster("status", check=False).returncode == 0
    promise(within(PATIENCE_S, mended), "the sound states mend no other")
    cluster("backup", "backup")


def test_one_sound_replica_that_missed_a_sale_mends_two():
    expect_those_that_missed_a_sale_to_mend_a_damaged_majority(3)


def test_two_sound_replicas_that_missed_a_sale_mend_three():
    expect_those_that_missed_a_sale_to_mend_a_damaged_majority(5)


def three_that_sell_from_damaged_states(payloads=(0, 1, 2)):
    cluster, machines = selling(3)
    buy_with_payloads(cluster, 3)
    cluster("event", "create", "other", "--grid", "10x100x100", "--timeout", "60s")
    await_checkpoints(machines)
    stop(*machines)
    for machine in machines:
        damage_payload(machine, payloads[machine.place])
    start(*machines)
    eventually(lambda: all("tries its damaged" in machine.log() for machine in machines)
               and all_ready(*machines), "their return")
    return cluster, machines


def leave_one_behind():
    cluster, machines = three_that_sell_from_damaged_states()
    web = cluster.gateway()
    leader = machines.pop(cluster.leader())
    away, behind = machines
    behind.stop()
    goal = leader.metric("commit_index") + 1500
    while leader.metric("commit_index") < goal:
        for _ in range(100):
            web("POST", "/v1/events/other/holds", {"buyer": "1", "best": {"count": 1}},
                key=os.urandom(8).hex())
    away.stop()
    return cluster, leader, behind


def promise_that_it_goes_back(cluster, behind):
    promise(get_ready([behind], lambda: FOOTHOLD in behind.log()),
            "it never goes back to its state")
    sell(cluster)
    fetches = behind.log().count("fetching a snapshot")
    promise(fetches < 100, f"it began {fetches} snapshots")


def test_a_damaged_replica_that_is_behind_and_needed_goes_back_to_its_state():
    cluster, _, behind = leave_one_behind()
    behind.start()
    promise_that_it_goes_back(cluster, behind)


def test_so_does_one_that_starts_long_before_its_peers():
    cluster, leader, behind = leave_one_behind()
    leader.stop()
    starts = behind.log().count("without its state")
    behind.start()
    eventually(lambda: behind.log().count("without its state") > starts, "its start")
    assert not within(6, behind.is_ready)  # Longer than it waits to be spared.
    leader.start()
    promise_that_it_goes_back(cluster, behind)


def test_an_export_has_every_payload_if_each_replica_has_another_damaged():
    cluster, machines = three_that_sell_from_damaged_states()
    lives = [machine.log().count("without its state") for machine in machines]
    done = cluster("event", "export", "gala", "--json", "--timeout", "20s", check=False)
    promise(done.returncode == 0, done)
    shown = [json.loads(line).get("payload") for line in done.stdout.splitlines()]
    promise([text for text in shown if text] == [payload(number) for number in range(3)], shown)
    promise([machine.log().count("without its state") for machine in machines] == lives,
            "the export cost a replica its state")
    cluster("event", "pause", "gala")
    cluster("event", "archive", "gala", "--yes", "--force", "--seen", done.stderr.split()[-1])


def test_an_export_names_a_payload_that_is_damaged_on_every_replica():
    cluster, _ = three_that_sell_from_damaged_states(payloads=(1, 1, 1))

    def the_command_names_it():
        done = cluster("event", "export", "gala", "--json", "--timeout", "3s", check=False)
        print(done.returncode, done.stdout[-200:], done.stderr)
        assert done.returncode != 0 and payload(1) not in done.stdout, done
        return payload(0) in done.stdout and '"payload_damaged"' in done.stdout
    # A busy machine may also shed a read for waiting, or let it time out.
    promise(within(PATIENCE_S, the_command_names_it), "it blames something else")
    web = cluster.gateway(port=8081)

    def the_gateway_names_it():
        after = web("GET", "/v1/events/gala/orders?payloads=true")[1].get("next", "ord_0")
        status, page = web("GET", f"/v1/events/gala/orders?payloads=true&after={after}")
        print(status, page.get("code"))
        return (status, page.get("code")) == (500, "payload_damaged")
    promise(within(PATIENCE_S, the_gateway_names_it), "the gateway blames something else")


def test_damage_that_an_export_meets_is_mended():
    cluster, machines = selling(3)
    buy_with_payloads(cluster, 2)
    await_checkpoints(machines)
    stop(*machines)
    bring_up(*machines)
    damaged = machines[0]
    damage_payload(damaged, 1)

    def an_export_meets_it():
        lines = cluster("event", "export", "gala", "--json", "--timeout", "20s").stdout
        promise(payload(0) in lines and payload(1) in lines, lines)
        return "It will rejoin once" in damaged.log()
    # Before the background pass begins.
    promise(within(25, an_export_meets_it), "the damage goes unreported")
    eventually(lambda: REJOINS in damaged.log() and all_ready(*machines), "its rejoining")


scenario.main()
