"""A group whose replicas run and reach each other answers, whichever of them is not yet ready."""

import scenario
from machines import all_ready, bring_up, sell, selling, start, stop, unused
from rig import drop
from scenario import PATIENCE_S, eventually, promise, within

REJOINS = "joining as a new incarnation"


def payload(number):
    return f"<receipt {number}>" * 80


def buy_with_payloads(cluster, count):
    def buy(number):
        held = cluster.json("hold", "gala", "--buyer", number, "--seats", "S1", 1, 100 + number,
                            "--timeout", "60s")
        return cluster.json("buy", "gala", held["hold"], "--payload", payload(number),
                            "--timeout", "60s")["order"]
    return [buy(number) for number in range(count)]


def await_checkpoints(machines):
    goal = max(machine.metric("commit_index") for machine in machines)
    eventually(lambda: all(machine.metric("checkpoint_index") >= goal for machine in machines),
               "checkpoints")


def damage_payload(machine, number):
    damage_payload_in(machine.data / "state", number)


def damage_payload_in(state, number):
    found = [(path, at) for path in state.glob("*/*")
             if (at := path.read_bytes().find(payload(number).encode())) >= 0]
    assert found, "the payload is in no file"
    for path, at in found:
        with path.open("r+b") as file:
            file.seek(at + 100)
            file.write(b"!")


def test_a_damaged_replica_keeps_its_vote_while_a_peer_waits_for_witnesses():
    cluster, machines = selling(3)
    damaged, leader, rebooted = machines
    buy_with_payloads(cluster, 1)
    await_checkpoints(machines)
    rebooted.reboot()
    damage_payload(damaged, 0)

    def a_backup_finds_it():  # It reads a follower's files first.
        cluster("hand-over", "--group", 0, "--to", leader.place)
        cluster("backup", f"backup-{leader.metric('term')}", check=False)
        return "It will rejoin once" in damaged.log()
    eventually(a_backup_finds_it, "word of the damage")
    drop(f"ip saddr {leader.ip} ip daddr {rebooted.ip}")
    rebooted.start()
    eventually(lambda: "it waits for" in rebooted.log(), "its wait")
    promise(not within(2, lambda: REJOINS in damaged.log()), "it gave up a needed vote")
    drop()
    eventually(lambda: REJOINS in damaged.log() and all_ready(*machines), "its rejoining")


def damage_a_majority():
    """Each in another order, so that every payload has four sound copies."""
    cluster, machines = selling()
    orders = buy_with_payloads(cluster, 4)
    await_checkpoints(machines)
    for machine in machines[:3]:
        damage_payload(machine, machine.place)
    return cluster, machines, orders


def expect_every_order(cluster, machines, orders):
    promise(within(PATIENCE_S, lambda: all_ready(*machines)), "the group is gone")
    for order in orders:
        cluster("order", "gala", order, "--timeout", "60s")


def test_a_majority_that_meets_damage_in_an_erasure_recovers():
    cluster, machines, orders = damage_a_majority()
    cluster("event", "erase-payload", "gala", orders[3], "--timeout", "60s")
    eventually(lambda: all("is damaged" in machine.log() for machine in machines[:3]), "rewrites")
    expect_every_order(cluster, machines, orders)


def test_a_majority_that_meets_damage_at_its_start_recovers():
    cluster, machines, orders = damage_a_majority()
    stop(*machines)
    start(*machines)
    eventually(lambda: all("is damaged" in machine.log() for machine in machines[:3]), "checks")
    expect_every_order(cluster, machines, orders)


def test_a_waiting_founder_joins_a_majority_that_has_begun():
    cluster, (a, b, c, d, late) = unused()
    start(a, b, c, d)
    eventually(lambda: f"waiting for {late.address}" in d.log(), "the other three's answers")
    # The fourth never hears the fifth, which hears it.
    drop(f"ip saddr {late.ip} ip daddr {d.ip} udp sport {late.port + 1}")
    bring_up(late)
    promise(within(PATIENCE_S, d.is_ready), "the fourth still waits")
    stop(a, late)
    cluster("event", "create", "gala", "--grid", "1x1x9", "--timeout", "60s")
    sell(cluster)


if __name__ == "__main__":
    scenario.main()
