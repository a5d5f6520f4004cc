"""`tessera replace` while the group sells, and how callers find the group afterwards."""

import os
import re
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor, wait

import scenario
from machines import Machine, bring_up, sell, selling
from rig import HEARD, Cluster, Web, ip_of, port_of, roll_back
from scenario import PATIENCE_S, eventually, promise, within

HOLD = {"buyer": "7", "best": {"count": 1}}


def name_of(group, place, site=2):
    return f"{ip_of(group, place, site)}:{port_of(group, place, site)}"


def start_successor(cluster, group, place, site=2):
    """Returns what `replace` is told. The machine keeps the cluster file that it starts with."""
    home = cluster.folder / f"site{site}-g{group}-r{place}"
    home.mkdir()
    shutil.copy(cluster.file, home)
    cluster.processes[home.name] = cluster.spawn(
        home.name, "serve", "--config", home / "cluster.toml", "--keys", cluster.folder / "keys",
        "--group", group, "--replica", place, "--name", name_of(group, place, site),
        "--marks", home / "marks", env=os.environ | {"XDG_STATE_HOME": str(home)},
        prefix=("unshare", "--mount", "sh", "-c", 'mount -t tmpfs none /dev/shm && exec "$@"', "-"))
    log = cluster.folder / f"{home.name}.out"
    eventually(lambda: re.search(HEARD, log.read_text()), f"the start of {home.name}")
    return f"{place}={name_of(group, place, site)}"


def replace_all(cluster, group):
    places = range(len(cluster.groups()[group]))
    cluster("replace", "--group", group, *[start_successor(cluster, group, one) for one in places])
    assert cluster.groups()[group] == [name_of(group, place) for place in places]
    cluster.stop(*[(group, place) for place in places])


def old_file(cluster):
    return shutil.copy(cluster.file, cluster.folder / "old.toml")


def test_all_five_machines_move_while_every_call_is_answered():
    cluster = Cluster.up(1, 5)
    web = cluster.gateway("--call-timeout-ms", 50_000, file=old_file(cluster))
    cluster("event", "create", "gala", "--grid", "10x100x100")
    eventually(lambda: web("GET", "/v1/events/gala")[0] == 200, "the event")
    holds = []

    def hold():
        key = str(len(holds) + 1)
        holds.append(web("POST", "/v1/events/gala/holds", HOLD | {"buyer": key}, key=key))

    with ThreadPoolExecutor() as pool:
        moving = pool.submit(replace_all, cluster, 0)
        while not wait([moving], 0.01).done:
            hold()
        moving.result()
    hold()
    promise(all(status == 201 for status, _ in holds), [one for one in holds if one[0] != 201])
    promise(web("POST", "/v1/events/gala/holds", HOLD | {"buyer": "1"}, key="1") == holds[0],
            "the new machines have forgotten the first hold")


def test_a_group_of_one_moves_and_an_old_file_still_finds_it():
    cluster = Cluster.up(1, 1)
    before = old_file(cluster)
    cluster("event", "create", "gala", "--grid", "1x1x2")
    cluster.sell("gala", 1, "--seats", "S1", 1, 1)
    cluster("replace", "--group", 0, start_successor(cluster, 0, 0))
    cluster.sell("gala", 2, file=before)
    cluster.stop((0, 0))
    again = cluster.json("hold", "gala", "--buyer", 3, "--seats", "S1", 1, 1, check=False)
    promise(again["code"] == "conflict", again)


def test_a_spare_that_its_data_has_left_replaces_the_same_place_again():
    cluster, (a, b, c) = selling(3)

    def replace_by(name):
        spare = Machine(cluster, c.place, site=2, name=name)
        cluster("replace", "-g", 0, "-r", c.place, spare.address)
        spare.get_file()
        return spare

    first = replace_by("spare")
    c.stop()
    bring_up(first)
    first.stop()
    moved = first.copy(site=3)
    for machine in a, b:
        machine.get_file()
    bring_up(moved)
    sell(cluster)
    second = replace_by("spare-again")
    promise(within(PATIENCE_S, lambda: not moved.is_ready()), "the replaced machine keeps its vote")
    moved.stop()
    second.start()  # Its peers still have the earlier file.
    promise(within(PATIENCE_S, second.is_ready), "the new machine does not join")


def test_a_refusal_names_the_replicas_that_are_down():
    cluster = Cluster.up(1, 5)
    leader = cluster.leader()
    chosen, *dead = [place for place in range(5) if place != leader][:3]
    cluster.stop(*[(0, place) for place in dead])
    before = cluster.file.read_text()
    refused = cluster("replace", "--group", 0, "--replica", chosen, name_of(0, chosen), check=False)
    promise(refused.returncode == 1 and "too few are left for a majority" in refused.stderr
            and all(f"replica {place} is silent" in refused.stderr for place in dead), refused)
    assert cluster.file.read_text() == before


def test_slips_are_refused_before_anything_changes():
    cluster = Cluster.up()
    before = cluster.file.read_text()
    spare = name_of(0, 0)
    for words, why in (((spare,), "PLACE=HOST:PORT"),
                       (("--replica", 0, f"0={spare}"), "PLACE=HOST:PORT"),
                       ((f"0={spare}", f"0={name_of(0, 1)}"), "twice"),
                       ((f"3={spare}",), "no replica 3"),
                       ((f"0={spare}", f"1={spare}"), "port"),
                       ((f"0={name_of(0, 1, 1)}", f"1={spare}"), "port")):
        refused = cluster("replace", "--group", 0, *words, check=False)
        promise(refused.returncode == 1 and why in refused.stderr, refused)
    assert cluster.file.read_text() == before


def test_quiet_callers_with_an_old_file_find_a_group_whose_machines_are_all_new():
    cluster = Cluster.up(2, 3)
    before = old_file(cluster)
    web = cluster.gateway(file=before)
    cluster("event", "create", "gala", "--grid", "1x1x20", "--group", 1)
    cluster("event", "pin", "gala")
    holds = "/v1/events/gala/holds"
    eventually(lambda: web("POST", holds, HOLD, key="before")[0] == 201, "the first hold")
    # It hears nothing meanwhile, so only group 0 can tell it.
    cluster.processes["gateway", 8080].send_signal(signal.SIGSTOP)
    replace_all(cluster, 1)
    cluster.processes["gateway", 8080].send_signal(signal.SIGCONT)
    promise(web("POST", holds, HOLD, key="after")[0] == 201, "the gateway has lost group 1")
    unaware = os.environ | {"XDG_STATE_HOME": str(cluster.folder / "laptop")}
    cluster.sell("gala", 8, file=before, env=unaware)

    # Now no machine of the old file runs, and only what the gateway has saved can help it.
    replace_all(cluster, 0)
    eventually(lambda: web("GET", "/v1/events")[0] == 200, "group 0")
    cluster.stop(("gateway", 8080))
    web = cluster.gateway(file=before)
    promise(web("POST", holds, HOLD, key="restarted")[0] == 201, "the restart has lost the groups")


def test_fenced_machines_show_the_way_and_a_caller_never_goes_back():
    cluster, (old,) = selling(1)
    before = old_file(cluster)

    def start_gateway():
        own = os.environ | {"XDG_STATE_HOME": str(cluster.folder / "web")}
        return cluster.gateway("--call-timeout-ms", 2000, file=before, env=own)

    sell(cluster, 3)
    old.stop()
    image = old.image()
    bring_up(old)
    new = start_successor(cluster, 0, 0).partition("=")[2]
    cluster("recover", "--group", 0, new)
    web = start_gateway()
    eventually(lambda: web("POST", "/v1/events/gala/holds", HOLD, key="1")[0] == 201, "a hold")

    # The old generation is back as if it had never been fenced, and the new one is down.
    cluster.stop()
    roll_back(image, old.data, old.marks)
    shutil.rmtree(old.home / "state")
    bring_up(old)
    web = start_gateway()
    promise(web("POST", "/v1/events/evt_65536/holds", HOLD, key="2")[0] == 504, "it has gone back")


def test_a_gateway_says_which_group_it_cannot_reach():
    cluster = Cluster.up(2, 1)
    cluster.gateway()
    web = Web(8080)
    eventually(lambda: web("GET", "/readyz?all=true") == (200, {"status": "ok", "unreachable": []}),
               "both groups")
    cluster.stop((1, 0))
    lost = {"group": 1, "reason": "none of its replicas answers"}
    degraded = 200, {"status": "degraded", "unreachable": [lost]}
    eventually(lambda: web("GET", "/readyz") == degraded, "the loss of group 1")
    status, problem = web("GET", "/readyz?all=true")
    assert (status, problem["detail"]) == (503, "group 1: none of its replicas answers"), problem
    log = cluster.folder / "gateway-8080.out"
    eventually(lambda: f"cannot reach group 1 at {name_of(1, 0, 1)}" in log.read_text(), "the line")
    cluster.stop((0, 0))
    eventually(lambda: web("GET", "/readyz")[0] == 503, "the loss of both")
    cluster.start_all()
    eventually(lambda: "reaches group 1 again" in log.read_text(), "its return")


scenario.main()
