"""Group 0 goes back to machines that it has left, while events move between groups."""

import os
import shutil
import tempfile

import scenario
from machines import (Machine, bring_up, hold, move_by_recover, places_of, promise_the_sale,
                      recover, recover_with_loss, sell, start_and_hear, stop)
from rig import Cluster
from scenario import PATIENCE_S, eventually, known_issue, promise


def with_gala_in_group_0(groups=2):
    cluster = Cluster.init(groups, 3, log_bytes=16 << 20, balance="off")
    old = [Machine(cluster, place) for place in range(3)]
    for machine in old:
        cluster.data(0, machine.place).rename(machine.data)
        for group in range(1, groups):
            cluster.start(group, machine.place)
    bring_up(*old)
    # A group is no witness to a recovery until group 0 has accepted it.
    eventually(lambda: all_are_accepted(cluster), "all groups")
    create(cluster, "gala", group=0)
    return cluster, old


def all_are_accepted(cluster: Cluster) -> bool:
    done = cluster("status", check=False)
    return done.returncode == 0 and "waiting" not in done.stdout


def create(cluster, name, group):
    return cluster.json("event", "create", name, "--grid", "1x1x50", "--group", group,
                        "--timeout", "60s")


def move_gala(cluster, to):
    cluster("event", "move", "gala", "--to", to, "--timeout", "60s")


def start_with_the_present_file(machines):
    for machine in machines:
        machine.get_file()
        machine.flags = "--name", machine.address
    start_and_hear(*machines)


def lose(cluster, old, work, with_the_new_file=True):
    """Group 0 does the work on new machines, which are then lost. The old ones run again."""
    stop(*old)
    new = move_by_recover(cluster, old, range(3))
    work(new)
    stop(*new)
    if with_the_new_file:
        start_with_the_present_file(old)
    else:
        start_and_hear(*old)


def go_back(cluster, old):
    done = recover_with_loss(cluster, places_of(old))
    cluster.wait_ready()
    return done


def promise_one_seller(cluster, web, old):
    """The gateway remembers where the event went, and a new caller asks group 0."""
    seats = [{"section": "S1", "row": "1", "seat": "7"}]
    eventually(lambda: web("POST", "/v1/events/gala/holds", {"buyer": "2", "seats": seats},
                           key="seat-7")[0] == 201, "a hold through the gateway")
    for seat in 3, 7:
        promise("conflict" in hold(cluster, seat).stdout, f"seat {seat} is not sold")
        stale = hold(cluster, seat, "2s", **old[0].as_a_stale_caller())  # It may lack a group.
        promise(stale.returncode != 0, f"seat {seat} was held again")
    cluster("backup", "saved")


def give_gala_away(groups, last_steps):
    cluster, old = with_gala_in_group_0(groups)
    web = cluster.gateway()

    def work(new):
        move_gala(cluster, to=1)
        last_steps(cluster)
        sell(cluster)
        eventually(lambda: web("GET", "/v1/events/gala")[0] == 200, "the gateway")

    lose(cluster, old, work)
    go_back(cluster, old)
    promise_one_seller(cluster, web, old)


def test_an_event_that_the_lost_machines_gave_away_has_one_seller():
    give_gala_away(2, lambda cluster: None)


def test_so_it_has_if_it_left_through_a_group_that_has_retired():
    give_gala_away(3, lambda cluster: (move_gala(cluster, to=2), cluster("group", "retire", 1)))


def test_an_event_that_left_before_the_replicas_moved_keeps_its_sale():
    cluster, old = with_gala_in_group_0()
    move_gala(cluster, to=1)
    sell(cluster)
    lose(cluster, old, lambda new: None)
    go_back(cluster, old)
    promise_the_sale(cluster)


def test_the_group_sells_nothing_until_a_silent_one_has_answered():
    cluster, old = with_gala_in_group_0()
    lose(cluster, old, lambda new: (move_gala(cluster, to=1), sell(cluster)))
    cluster.stop(*((1, replica) for replica in range(3)))
    recovering = cluster.spawn("recover", "recover", "-c", cluster.file, "-g", 0, places_of(old),
                               "--accept-loss", "--group-count", 2)
    eventually(lambda: "group 1" in (cluster.folder / "recover.out").read_text(), "its name")
    promise(hold(cluster, timeout="2s").returncode != 0, "the seat was held again")
    recovering.kill()
    for replica in range(3):
        cluster.start(1, replica)
    recover(cluster, places_of(old), "--accept-loss", "--group-count", 2)
    promise_the_sale(cluster)


def test_the_catalogue_learns_of_an_event_that_the_lost_machines_created_elsewhere():
    cluster, old = with_gala_in_group_0()
    created = []

    def work(new):
        created.append(create(cluster, "matinee", group=1)["event"])
        cluster.sell("matinee", 1)

    lose(cluster, old, work)
    go_back(cluster, old)
    again = cluster("event", "create", "matinee", "--grid", "1x1x50", "--json", check=False).stdout
    promise(created[0] in again or "placed_otherwise" in again, f"its seats exist twice: {again}")
    promise(created[0] in cluster("event", "list").stdout, "the catalogue has forgotten it")
    cluster("order", created[0], "--reference", "buyer-1")
    cluster("backup", "saved")


def test_an_event_that_came_to_the_lost_machines_is_reported():
    cluster, old = with_gala_in_group_0()
    event = create(cluster, "gala", group=0)["event"]
    move_gala(cluster, to=1)
    sell(cluster)
    lose(cluster, old, lambda new: move_gala(cluster, to=0))
    report = go_back(cluster, old).stdout
    promise(event in report, f"nothing tells of the event: {report}")
    answer = hold(cluster).stdout  # Group 1 may or may not have erased its copy by then.
    promise("conflict" in answer or "event_archived" in answer, answer)
    cluster("backup", "saved")


def test_an_event_that_went_to_a_group_which_the_file_lacks_has_one_seller():
    cluster, old = with_gala_in_group_0()
    web = cluster.gateway()

    def work(new):
        cluster("add-group", "127.1.2.1:10200")
        cluster.start(2, 0)
        for machine in new:
            machine.get_file()
        eventually(lambda: cluster("event", "move", "gala", "--to", 2, check=False).returncode == 0,
                   "the move")
        sell(cluster)

    lose(cluster, old, work, with_the_new_file=False)
    refused = recover(cluster, places_of(old), "--accept-loss", check=False)
    promise(refused.returncode == 1 and "lists 2 of the 3 groups" in refused.stderr, refused)
    stop(*old)
    start_with_the_present_file(old)
    go_back(cluster, old)
    promise_one_seller(cluster, web, old)


def test_a_forgotten_group_takes_a_false_count_and_status_then_says_so() -> None:
    cluster, old = with_gala_in_group_0(groups=1)

    def work(new: list[Machine]) -> None:
        cluster("add-group", "127.1.1.1:10100")
        cluster.start(1, 0)
        for machine in new:
            machine.get_file()
        eventually(lambda: cluster("event", "move", "gala", "--to", 1, check=False).returncode == 0,
                   "the move")
        eventually(lambda: cluster("status", check=False).returncode == 0, "a sound status")
        cluster.stop((1, 0))

    lose(cluster, old, work, with_the_new_file=False)
    stale = old[0].as_a_stale_caller()
    for count, refusal in ((), "add --group-count"), (("--group-count", 2), "file lists 1"):
        refused = recover(cluster, places_of(old), "--accept-loss", *count, check=False, **stale)
        promise(refused.returncode == 1 and refusal in refused.stderr, refused)
    recover(cluster, places_of(old), "--accept-loss", "--group-count", 1, **stale)  # That is false.
    cluster.start(1, 0)
    present = cluster.file.read_text()
    stale["file"].write_text(stale["file"].read_text() + present[present.rindex("[[group]]"):])

    def alarm() -> str:
        done = cluster("status", check=False, **stale)
        return str(done.stdout) if done.returncode == 4 else ""

    said = eventually(alarm, "the alarm")
    promise("SOLD TWICE: groups 0 and 1 each sell evt_" in said, said)


def test_a_file_that_lacks_a_group_which_has_called_is_refused() -> None:
    cluster, old = with_gala_in_group_0(groups=1)
    cluster("add-group", "127.1.1.1:10100")
    cluster.start(1, 0)
    stop(*old[1:])
    stale = old[0].as_a_stale_caller()

    def is_refused(*flags: str) -> bool:
        return "knows of group 1" in recover(cluster, *flags, check=False, **stale).stderr

    eventually(is_refused, "the word of the replica")
    old[0].stop()
    old[0].lend()
    eventually(is_refused, "the word of the lender")
    promise(is_refused("--accept-loss"), "the flag overrides it")


def test_no_loss_is_promised_until_another_group_runs_or_lends() -> None:
    cluster, old = with_gala_in_group_0()
    sell(cluster)
    stop(*old)
    cluster.stop(*((1, replica) for replica in range(3)))
    new = [machine.successor(site=2) for machine in old]
    for machine in old:
        machine.lend()
    start_and_hear(*new)
    refused = recover(cluster, places_of(new), check=False)
    promise(refused.returncode == 1 and "no other group" in refused.stderr, refused)
    for replica in range(2):
        cluster.spawn(f"lender-{replica}", "recover", "-c", cluster.file, "--lend",
                      cluster.data(1, replica))
        log = cluster.folder / f"lender-{replica}.out"
        eventually(lambda: "Lending" in log.read_text(), "a lender")
    promise("Nothing was lost" in recover(cluster, places_of(new)).stdout, "it reports a loss")
    promise_the_sale(cluster)


def forgetful(cluster: Cluster) -> dict[str, str]:
    """The environment of a host that has lost all that it had heard, and has only its log."""
    return os.environ | {"XDG_STATE_HOME": tempfile.mkdtemp(dir=cluster.folder)}


def lend_group_1(cluster: Cluster) -> None:
    cluster.stop(*((1, replica) for replica in range(3)))
    for replica in range(3):
        cluster.spawn(f"lender-{replica}", "recover", "-c", cluster.folder / "old.toml", "--lend",
                      cluster.data(1, replica), env=forgetful(cluster))
        log = cluster.folder / f"lender-{replica}.out"
        eventually(lambda: "Lending" in log.read_text(), "a lender")


def test_another_groups_log_tells_of_a_loss_that_left_these_machines_out() -> None:
    cluster, old = with_gala_in_group_0()
    shutil.copy(cluster.file, cluster.folder / "old.toml")
    stop(*old)
    copies = [machine.copy(site=2) for machine in old]
    start_and_hear(*copies)
    recover(cluster, "--accept-loss")
    sell(cluster)
    stop(*copies)
    lend_group_1(cluster)
    for machine in old:
        machine.lend()
    new = [machine.successor(site=3) for machine in old]
    start_and_hear(*new)
    refused = recover(cluster, places_of(new), check=False, **old[0].as_a_stale_caller())
    promise(refused.returncode == 1 and "does not continue it" in refused.stderr, refused)


def test_another_groups_log_tells_of_a_group_that_was_added() -> None:
    cluster, old = with_gala_in_group_0()
    shutil.copy(cluster.file, cluster.folder / "old.toml")
    lose(cluster, old, lambda new: cluster("add-group", "127.1.2.1:10200"), with_the_new_file=False)
    lend_group_1(cluster)
    refused = recover(cluster, places_of(old), "--accept-loss", "--group-count", 2, check=False,
                      **old[0].as_a_stale_caller())
    promise("group 1 knows of group 2" in refused.stderr, refused)


def settle_beside_machines_that_were_left_out(new_ones_lend: bool) -> None:
    cluster, old = with_gala_in_group_0()
    old_file = shutil.copy(cluster.file, cluster.folder / "old.toml")
    group_1 = [(1, replica) for replica in range(3)]
    stop(*old)
    cluster.stop(*group_1)
    for replica in group_1:
        shutil.copytree(cluster.data(*replica), f"earlier-{replica[1]}")
        cluster.start(*replica)
    new = [machine.copy(site=2) for machine in old]
    start_and_hear(*new)
    recover(cluster, "--accept-loss", "--group-count", 2)
    sell(cluster)

    # Group 1 forgets that loss, and no host has heard of it. Only the new machines' logs tell.
    cluster.stop(*group_1)
    stop(*new)
    for machine in new:
        shutil.rmtree(machine.home / "state", ignore_errors=True)  # It may have saved none yet.
        if new_ones_lend:
            machine.lend()
    for replica in group_1:
        shutil.rmtree(cluster.data(*replica))
        shutil.copytree(f"earlier-{replica[1]}", cluster.data(*replica))
        cluster.start(*replica, file=old_file, env=forgetful(cluster))
    bring_up(*old)
    eventually(lambda: sum("role" in one for one in cluster.status() if one["group"] == 1) == 3,
               "group 1's return")
    command = cluster.spawn("recover", "recover", "-c", cluster.file, "-g", 1, "--accept-loss")

    def waits() -> bool:
        return any("until group 0 answers" in cluster.log(*replica) for replica in group_1)

    eventually(lambda: waits() or command.poll() is not None, "the settlement")
    promise(waits(), "it has settled with them")
    stop(*new)
    start_and_hear(*new)
    promise(command.wait(2 * PATIENCE_S) == 0, "it does not settle with the new ones")
    promise_the_sale(cluster)


def test_a_group_does_not_settle_with_machines_that_an_earlier_loss_left_out() -> None:
    settle_beside_machines_that_were_left_out(new_ones_lend=True)


@known_issue
def test_nor_does_it_while_no_machine_that_knows_better_answers() -> None:
    settle_beside_machines_that_were_left_out(new_ones_lend=False)


scenario.main()
