"""Moves, drains and creations, where the hosts' cluster files or the moment matter."""

import shutil
import signal
import threading

import scenario
from rig import Cluster, addresses
from scenario import eventually, promise, within

MANIFEST = {"tiers": [{"name": "t", "price": 100}],
            "pools": [{"name": "P", "tier": "t", "capacity": 100}]}


def create(web, name, **more):
    return web("POST", "/v1/events", {"name": name, "manifest": MANIFEST} | more, key=name)


def replace(cluster, replica):
    """Gives that place in group 1 a new machine."""
    cluster.stop((1, replica))
    for folder in (cluster.data(1, replica), cluster.marks(1, replica)):
        shutil.rmtree(folder)
    name = addresses(1, 3, site=2).split(",")[replica]
    cluster("replace", "--group", 1, "--replica", replica, name)
    cluster.start_all()


def test_a_first_move_to_a_group_that_the_sources_file_lacks_is_undone():
    cluster = Cluster.init(1, 1)
    old_file = shutil.copy(cluster.file, cluster.folder / "old.toml")
    cluster.start(0, 0, file=old_file)
    cluster.wait_ready()
    assert create(cluster.gateway(), "gala")[0] == 201
    cluster("add-group", addresses(1, 1))
    cluster.start_all()
    cluster("event", "move", "gala", "--to", 1, "--no-wait")
    problem = within(20, lambda: cluster.json("event", "where", "gala").get("problem"))
    promise(problem and "cluster file lacks the target" in problem, problem)


def test_a_group_gets_no_event_from_the_moment_that_it_is_drained():
    cluster = Cluster.up(2, 1)
    web = cluster.gateway()
    for turn in range(3):
        assert create(web, f"before-{turn}", group=0)[0] == 201
        cluster("group", "drain", 1)
        named = create(web, f"named-{turn}", group=1)
        promise(named[1].get("code") == "group_closed", named)
        placed = create(web, f"placed-{turn}")
        promise(placed[1].get("group") == 0, placed)
        cluster("group", "open", 1)


def test_a_move_that_is_undone_pins_nothing():
    cluster = Cluster.up(2, 1)
    assert create(cluster.gateway(), "gala", group=0)[0] == 201
    cluster("group", "drain", 1)
    assert cluster("event", "move", "gala", "--to", 1, "--pin", check=False).returncode == 2
    promise(not cluster.json("event", "where", "gala")["pinned"], "it is pinned")
    cluster("group", "open", 1)
    promise(cluster.json("event", "move", "gala", "--to", 1, "--pin")["pinned"], "it is not pinned")


def test_a_retirement_that_cannot_end_shows_in_status_and_the_log():
    cluster = Cluster.up(2, 1)
    # Only a group that group 0 has accepted takes an event.
    cluster("event", "create", "gala", "--grid", "1x1x5", "--group", 1)
    cluster("event", "move", "gala", "--to", 0)
    cluster("group", "drain", 1)
    cluster.stop((1, 0))
    text = cluster.file.read_text()
    own_file = cluster.folder / "own.toml"
    own_file.write_text(text.replace(addresses(0, 1), addresses(0, 1, site=2)))
    cluster.start(1, 0, file=own_file)
    cluster.start_all()
    retirement = cluster.spawn("retire", "group", "retire", 1, "--config", cluster.file)
    reason = "cannot finish retiring until group 0 answers"
    promise(within(20, lambda: reason in cluster("status", check=False).stdout), "not in status")
    promise(cluster("status", check=False).returncode == 2, "status exits otherwise")
    promise(within(20, lambda: reason in cluster.log(1, 0)), "not in the log")
    own_file.write_text(text)
    eventually(lambda: retirement.poll() == 0, "the retirement")


def test_a_group_passes_on_another_ones_new_address():
    cluster = Cluster.up(2, 3)
    assert create(cluster.gateway(), "gala", group=0)[0] == 201
    cluster("event", "move", "gala", "--to", 1)
    text = cluster.file.read_text()
    web_file = cluster.folder / "web.toml"
    web_file.write_text(text[:text.rindex("[[group]]")])
    for replica in range(3):
        replace(cluster, replica)
    promise(within(20, lambda: cluster("event", "where", "gala", "--timeout", "1s", file=web_file,
                                       check=False).returncode == 0), "the event is out of reach")


def test_a_drain_and_a_hand_over_follow_a_machine_that_their_files_lack():
    cluster = Cluster.init(2, 3)
    old_file = shutil.copy(cluster.file, cluster.folder / "old.toml")
    for replica in range(3):
        cluster.start(0, replica, file=old_file)
    cluster.start_all()
    assert create(cluster.gateway(), "gala", group=1)[0] == 201
    replace(cluster, 2)
    cluster("hand-over", "--group", 1, "--to", 2)
    cluster("group", "drain", 1, "--no-wait")
    promise(within(20, lambda: cluster.json("event", "where", "gala")["group"] == 0), "it stays")
    done = cluster("hand-over", "--group", 1, "--to", 0, file=old_file, check=False)
    promise(done.returncode == 0, done.stderr)


def test_a_slow_group_gets_an_event_that_names_it():
    cluster = Cluster.up(2, 1)
    web = cluster.gateway()
    assert create(web, "first", group=1)[0] == 201
    slow = cluster.processes[1, 0]
    slow.send_signal(signal.SIGSTOP)
    threading.Timer(1.5, slow.send_signal, [signal.SIGCONT]).start()
    named = create(web, "second", group=1)
    promise(named[0] == 201, named)


def test_a_creation_that_waits_for_group_0_still_avoids_a_dead_group():
    cluster = Cluster.up(3, 1)
    web = cluster.gateway()
    for group in (0, 1):
        assert create(web, f"first-{group}", group=group)[0] == 201
    cluster.stop((2, 0))
    heir = cluster.processes[0, 0]
    heir.send_signal(signal.SIGSTOP)
    threading.Timer(1.5, heir.send_signal, [signal.SIGCONT]).start()
    placed = create(web, "gala")
    promise(placed[1].get("group") in (0, 1), placed)


def test_group_0_gets_an_event_that_no_group_can_take():
    cluster = Cluster.up(1, 1)
    cluster("event", "create", "pinned", "--grid", "1x1x5")
    cluster("event", "pin", "pinned")
    cluster("add-group", addresses(1, 1))  # It never starts.
    cluster("group", "drain", 0, "--no-wait")
    done = cluster("event", "create", "gala", "--grid", "1x1x5", check=False)
    promise(done.returncode == 0, done)
    done = cluster("event", "create", "named", "--grid", "1x1x5", "--group", 0, "--json",
                   check=False)
    promise("group_closed" in done.stdout, done)


def test_no_event_goes_to_a_group_that_was_added_during_its_creation():
    cluster = Cluster.up(2, 1)
    web = cluster.gateway()
    for group in (0, 1):
        assert create(web, f"first-{group}", group=group)[0] == 201
    newer = shutil.copy(cluster.file, cluster.folder / "newer.toml")
    cluster("add-group", addresses(2, 1), file=newer)
    heir = cluster.processes[0, 0]
    heir.send_signal(signal.SIGSTOP)
    threading.Timer(0.3, newer.rename, [cluster.file]).start()
    threading.Timer(2, heir.send_signal, [signal.SIGCONT]).start()
    placed = create(web, "gala")
    promise(placed[1].get("group") in (0, 1), placed)


def test_a_host_finds_an_event_born_in_a_group_which_its_file_lacks():
    cluster = Cluster.up(1, 1)
    older = shutil.copy(cluster.file, cluster.folder / "older.toml")
    cluster("add-group", addresses(1, 1))
    cluster.start_all()
    cluster("event", "create", "gala", "--grid", "1x1x5", "--group", 1)
    order = cluster.sell("gala", 1)["order"]

    def ask(event):
        return cluster("order", event, order, "--json", file=older, check=False)

    promise(ask("gala").returncode == 0, "it denies the event")
    cluster("event", "move", "gala", "--to", 0)
    promise(ask("gala").returncode == 0, "it denies the event after a move")
    for group in (1, 2):
        done = ask(f"evt_{(9 << 16) + group}")
        promise("unknown_event" in done.stdout, done)


def test_a_host_finds_an_event_in_a_group_which_its_file_lacks_while_its_birthplace_is_down():
    cluster = Cluster.up(2, 1)
    older = shutil.copy(cluster.file, cluster.folder / "older.toml")
    cluster("add-group", addresses(2, 1))
    cluster.start_all()
    cluster("event", "create", "gala", "--grid", "1x1x5", "--group", 1)
    order = cluster.sell("gala", 1)["order"]
    cluster("event", "move", "gala", "--to", 2)
    cluster.stop((1, 0))
    promise(within(20, lambda: cluster("order", "gala", order, file=older,
                                       check=False).returncode == 0), "it is out of reach")


def test_a_host_finds_an_event_that_went_back_to_a_birthplace_which_its_file_lacks():
    cluster = Cluster.up(1, 1, balance="off")
    older = shutil.copy(cluster.file, cluster.folder / "older.toml")
    for group in (1, 2):
        cluster("add-group", addresses(group, 1))
        cluster.start_all()
    cluster("event", "create", "gala", "--grid", "1x1x5", "--group", 1)
    order = cluster.sell("gala", 1)["order"]
    for group in (0, 2, 1):
        cluster("event", "move", "gala", "--to", group)
    cluster.stop((2, 0))
    promise(within(20, lambda: cluster("order", "gala", order, file=older,
                                       check=False).returncode == 0), "it is out of reach")


def test_group_0_keeps_the_addresses_that_a_group_told_it_over_those_of_its_file():
    cluster = Cluster.init(1, 1, balance="off")
    older = shutil.copy(cluster.file, cluster.folder / "older.toml")
    stale = cluster.folder / "stale.toml"
    shutil.copy(cluster.file, stale)
    cluster.start(0, 0, file=stale)
    cluster.wait_ready()
    cluster("event", "create", "other", "--grid", "1x1x5")
    cluster("add-group", addresses(1, 1))
    stale.write_text(cluster.file.read_text().replace(addresses(1, 1), addresses(1, 1, site=2)))
    cluster.stop((0, 0))
    cluster.start(0, 0, file=stale)
    cluster.start_all()
    cluster("event", "create", "gala", "--grid", "1x1x5", "--group", 1)
    order = cluster.sell("gala", 1)["order"]

    def is_found():
        return cluster("order", "gala", order, file=older, check=False).returncode == 0

    eventually(is_found, "group 1 to tell its addresses")
    done = cluster("event", "move", "other", "--to", 1, check=False)
    assert "did not answer" in done.stdout + done.stderr, done
    promise(within(20, is_found), "group 0 gives the addresses of its file")


def test_a_gateway_follows_a_group_which_its_file_lacks_to_new_addresses():
    cluster = Cluster.up(1, 1)
    web = cluster.gateway(file=shutil.copy(cluster.file, cluster.folder / "older.toml"))
    cluster("add-group", addresses(1, 1))
    cluster.start_all()
    event = cluster.json("event", "create", "gala", "--grid", "1x1x5", "--group", 1)["event"]
    order = f"/v1/events/{event}/orders/{cluster.sell(event, 1)['order']}"
    eventually(lambda: web("GET", order)[0] == 200, "the gateway to learn of group 1")
    cluster.stop((1, 0))
    cluster.file.write_text(
        cluster.file.read_text().replace(addresses(1, 1), addresses(1, 1, site=2)))
    cluster.start_all()
    promise(within(20, lambda: web("GET", order)[0] == 200), "it keeps to the old addresses")


scenario.main()
