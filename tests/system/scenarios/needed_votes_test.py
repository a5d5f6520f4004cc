"""Damage and replacements that stop a group although a majority of its logs is sound."""

import scenario
from data_files import flip
from machines import Machine, all_ready, hold, sell, selling, start, stop
from readiness_test import REJOINS, await_checkpoints, buy_with_payloads, damage_payload
from scenario import eventually, known_issue, promise, within


@known_issue
def test_a_state_that_cannot_be_opened_keeps_a_needed_vote():
    cluster, machines = selling(3)
    damaged, _, down = machines
    sell(cluster)
    await_checkpoints(machines)
    stop(down, damaged)
    manifests = list(damaged.data.glob("state/*/MANIFEST-*"))
    assert manifests, "the state has no manifest"
    for manifest in manifests:
        flip(manifest, 0)
    damaged.start()
    eventually(lambda: REJOINS in damaged.log() or damaged.is_ready(), "its start")
    promise(REJOINS not in damaged.log(), "it gave up a needed vote")


@known_issue
def test_a_group_recovers_if_each_replica_has_another_payload_damaged():
    cluster, machines = selling(3)
    buy_with_payloads(cluster, 3)
    await_checkpoints(machines)
    stop(*machines)
    for machine in machines:
        damage_payload(machine, machine.place)
    start(*machines)
    eventually(lambda: all("is damaged" in machine.log() for machine in machines), "checks")
    # A damaged replica waits 5 s before it asks for a snapshot.
    promise(within(8, lambda: all_ready(*machines)), "the group stays down")


@known_issue
def test_replace_keeps_a_live_vote_when_two_others_have_just_died():
    # A peer passes for alive for three heartbeats.
    cluster, machines = selling(heartbeat_ms=700, election_timeout_ms=2100)
    leader = machines.pop(cluster.leader())
    replaced, _, *dying = machines
    successor = Machine(cluster, replaced.place, site=2)
    stop(*dying)
    command = cluster.spawn("replace", "replace", "-c", cluster.file, "-g", 0, "-r", replaced.place,
                            successor.address)
    eventually(lambda: command.poll() is not None or "lost touch with a quorum" in leader.log(),
               "its outcome")
    promise(hold(cluster, timeout="2s").returncode == 0, "three of five run, and nothing sells")


scenario.main()
