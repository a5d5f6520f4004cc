"""Damage and replacements stop no group while a majority of its logs is sound."""

import scenario
from data_files import flip
from machines import Machine, all_ready, hold, sell, selling, start, stop
from readiness_test import REJOINS, await_checkpoints, buy_with_payloads, damage_payload, payload
from scenario import PATIENCE_S, eventually, known_issue, promise, within


def state_files(machine, pattern):
    found = list(machine.data.glob(f"state/[0-9]*/{pattern}"))
    assert found, f"the state has no {pattern}"
    return found


def flip_the_manifest(machine):
    for manifest in state_files(machine, "MANIFEST-*"):
        flip(manifest, 0)


def expect_a_needed_vote_to_outlast(damage, checkpointed=True):
    cluster, machines = selling(3)
    damaged, _, down = machines
    order = sell(cluster)["order"]
    if checkpointed:
        await_checkpoints(machines)
    else:  # Its log must show that something has been committed.
        eventually(lambda: damaged.metric("commit_index") > 1, "its commit")
        down.stop()
        sell(cluster, 5)
    stop(down, damaged)
    damage(damaged)
    damaged.start()
    eventually(lambda: REJOINS in damaged.log() or damaged.is_ready(), "its start")
    promise(REJOINS not in damaged.log(), "it gave up a needed vote")
    assert "going on without its state" in damaged.log(), "it met no damage"
    cluster("order", "gala", order, "--timeout", "60s")
    assert len(list(damaged.data.glob("state/[0-9]*"))) == 1, "the damaged files are still there"
    damaged.stop()
    damaged.start()
    sell(cluster, 4)


def test_a_state_that_cannot_be_opened_keeps_a_needed_vote():
    expect_a_needed_vote_to_outlast(flip_the_manifest)


def test_a_state_without_its_tables_keeps_a_needed_vote():
    expect_a_needed_vote_to_outlast(
        lambda machine: [table.unlink() for table in state_files(machine, "*.sst")])


def test_damage_before_the_first_checkpoint_costs_no_needed_vote():
    expect_a_needed_vote_to_outlast(flip_the_manifest, checkpointed=False)


def test_a_state_that_cannot_be_opened_is_given_up_once_the_others_are_ready():
    cluster, machines = selling(3)
    sell(cluster)
    damaged = machines[0]
    damaged.stop()
    for current in state_files(damaged, "CURRENT"):
        current.unlink()
    damaged.start()
    eventually(lambda: all_ready(*machines), "their readiness")
    machines[1].stop()
    sell(cluster, 4)


def damage_each_replica():
    cluster, machines = selling(3)
    orders = buy_with_payloads(cluster, 3)
    await_checkpoints(machines)
    stop(*machines)
    for machine in machines:
        damage_payload(machine, machine.place)
    start(*machines)
    eventually(lambda: all("is damaged" in machine.log() for machine in machines), "checks")
    promise(within(PATIENCE_S, lambda: all_ready(*machines)), "the group stays down")
    return cluster, machines, orders


def test_a_group_sells_if_each_replica_has_another_payload_damaged():
    cluster, machines, orders = damage_each_replica()
    sell(cluster)
    status = cluster("status", check=False)
    promise(status.returncode != 0 and "is damaged" in status.stdout, "status does not warn")
    for number, order in enumerate(orders):
        cluster("order", "gala", order, "--save-payload", f"payload-{number}", "--timeout", "60s")
        assert open(f"payload-{number}").read() == payload(number)
    sell(cluster, 4)
    promise(not any(REJOINS in machine.log() for machine in machines), "one gave up its copy")


@known_issue
def test_replicas_that_each_have_another_payload_damaged_mend_each_other():
    cluster, _, _ = damage_each_replica()
    promise(cluster("backup", "backup", check=False).returncode == 0,
            "no replica has a sound state")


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
