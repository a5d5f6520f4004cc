"""A move of group 0's replicas is called off, in a cluster whose events move between groups."""

import scenario
from machines import Machine, bring_up, hold, sell, stop
from rig import Cluster
from scenario import eventually, known_issue, promise


def with_gala_in_group_0(groups=2):
    cluster = Cluster.init(groups, 3, log_bytes=16 << 20, balance="off")
    originals = [Machine(cluster, place) for place in range(3)]
    for machine in originals:
        cluster.data(0, machine.place).rename(machine.data)
        for group in range(1, groups):
            cluster.start(group, machine.place)
    bring_up(*originals)
    cluster.wait_ready()
    create(cluster, "gala", group=0)
    return cluster, originals


def create(cluster, name, group):
    return cluster.json("event", "create", name, "--grid", "1x1x50", "--group", group,
                        "--timeout", "60s")


def move_gala(cluster, to):
    cluster("event", "move", "gala", "--to", to, "--timeout", "60s")


def run_on_copies(cluster, originals, work):
    """Follows the runbook, does the work, and leaves the copies vacated."""
    stop(*originals)
    for original in originals:
        original("vacate")
    copies = [original.copy(site=2) for original in originals]
    for copy in copies:
        copy.get_file()
        copy("vouch", "--yes")
    bring_up(*copies)
    cluster.wait_ready()
    work()
    stop(*copies)
    for copy, original in zip(copies, originals):
        copy("vacate")
        cluster.file.write_text(cluster.file.read_text().replace(copy.address, original.address))
    for original in originals:
        original.get_file()


def call_off(original, *flags):
    return original("vouch", "--yes", "--accept-loss", *flags, check=False)


def test_it_is_refused_once_the_copies_have_given_an_event_away():
    cluster, originals = with_gala_in_group_0()
    run_on_copies(cluster, originals, lambda: move_gala(cluster, to=1))
    for original in originals:
        # The operator's word does not outweigh a group that answers.
        done = call_off(original, "--stopped-groups", 1)
        promise(done.returncode != 0 and "moved to group 1 after these files end" in done.stderr,
                f"it says: {done.stdout}{done.stderr}")


def test_so_it_is_if_the_event_left_through_a_group_that_has_retired():
    cluster, originals = with_gala_in_group_0(groups=3)

    def work():
        move_gala(cluster, to=1)
        move_gala(cluster, to=2)
        cluster("group", "retire", 1)

    run_on_copies(cluster, originals, work)
    done = call_off(originals[0])
    promise(done.returncode != 0 and "moved to group 2 after these files end" in done.stderr,
            f"it says: {done.stdout}{done.stderr}")


def test_it_is_taken_if_the_event_left_before_the_replicas_moved():
    cluster, originals = with_gala_in_group_0()
    move_gala(cluster, to=1)
    sell(cluster)
    commit = max(original.metric("commit_index") for original in originals)
    eventually(lambda: all(original.metric("commit_index") >= commit for original in originals),
               "the move to reach every log")
    run_on_copies(cluster, originals, lambda: None)
    for original in originals:
        done = call_off(original)
        promise(done.returncode == 0, f"it says: {done.stderr}")
    bring_up(*originals)
    promise("conflict" in hold(cluster).stdout, "the sale was lost")


def test_a_silent_group_must_be_named():
    cluster, originals = with_gala_in_group_0()
    stop(*originals)
    cluster.stop(*((1, replica) for replica in range(3)))
    originals[0]("vacate")
    done = call_off(originals[0])
    promise(done.returncode != 0 and "--stopped-groups 1" in done.stderr,
            f"it says: {done.stdout}{done.stderr}")
    promise(call_off(originals[0], "--stopped-groups", 1).returncode == 0, "it is still refused")


@known_issue
def test_it_is_refused_once_the_copies_have_created_an_event_elsewhere():
    cluster, originals = with_gala_in_group_0()
    run_on_copies(cluster, originals, lambda: create(cluster, "matinee", group=1))
    promise(call_off(originals[0]).returncode != 0,
            "the catalogue may forget an event that still sells")


@known_issue
def test_it_is_refused_once_an_event_has_come_to_the_copies():
    cluster, originals = with_gala_in_group_0()
    move_gala(cluster, to=1)
    run_on_copies(cluster, originals, lambda: move_gala(cluster, to=0))
    promise(all(call_off(original).returncode != 0 for original in originals),
            "the event may end in no group")


scenario.main()
