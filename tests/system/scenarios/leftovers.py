"""Clusters as release 0.3.0 left them, in states that no later release brings about.

Each story was played once, and its folders are in an archive. A test goes on from there with
`resume`. To write the archives, run this file with TESSERA_BIN set to the folder of release 0.4.0,
and TESSERA_PREVIOUS to the program of 0.3.0. It takes the names of stories, or writes all.
"""

import json
import os
import shutil
import sys
import tarfile
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

import scenario
from groups_test import copy_folder, deaf_file, states, write_off_the_last
from rig import Cluster, Web, addresses, drop, ip_of
from scenario import eventually

Facts = dict[str, Any]  # What the story's callers were told.

ARCHIVES = scenario.ROOT / "tests/system/old_data/releases/6748e4c-stories"
LOCAL = (".out", "marks-folder")  # These name the folder in which it was recorded.
ONE_SEAT = {"buyer": "2", "best": {"count": 1}}

HEADER = "section,row,seat,capacity,price\n"
WITH_GAPS = (1, 2, 4, 6, 7, 9, 10, 11)  # Release 0.3.0 takes 4 and 6 for neighbours.
SIDES = (1, 3, 2, 4)


def row(label: str, seats: Any = WITH_GAPS) -> str:
    return "".join(f"Stalls,{label},{seat},,10\n" for seat in seats)


# Release 0.3.0 took these two, and later ones refuse them.
SUMMED = row("A", (1, 2, 3)) + "Stalls,,,3,10\nBox,A,1,,10\n"
ODD_OR_EVEN = "Section,Row,From,To,Price,Odd/Even\nStalls,A,1,7,10,Y\n"
# It could not tell these two apart.
PLAIN = HEADER + row("A", (1, 2))
PARTED = "aisle after," + HEADER + "yes," + row("A", (1,)) + "," + row("A", (2,))


def creation(name: str, file: str, key: str | None = None) -> tuple[str, str, str, str | None]:
    return "POST", f"/v1/imports?name={name}", file, key


def imports(name: str, venue: str, more: str) -> list[tuple[str, str, str, str | None]]:
    return [creation(name, HEADER + venue, f"create-{name}"),
            ("POST", f"/v1/events/{name}/imports", HEADER + venue + more, "add")]


READ_OTHERWISE = (imports("gaps", row("A"), row("B"))
                  + imports("sum", SUMMED, "Box,A,2,,10\nBox,,,2,9\n"))


def unpack(story: str) -> tuple[Cluster, Facts]:
    """The cluster's folder also has listed.toml, which lists every group."""
    scenario.system("tar", "--no-same-owner", "-xf", ARCHIVES / f"{story}.tar.gz")
    return Cluster(), json.loads(Path("facts.json").read_text())


def resume(story: str) -> tuple[Cluster, Facts]:
    """Its replicas are ready to start. An unpacked mark is a copy, which would not count."""
    cluster, facts = unpack(story)
    for group, replica in facts["replicas"]:
        scenario.system(scenario.BIN / "adopt_mark", cluster.data(group, replica),
                        cluster.marks(group, replica))
    return cluster, facts


def old() -> str:
    return os.environ["TESSERA_PREVIOUS"]


def found(groups: int, log_format: int, replicas: int = 1) -> Cluster:
    cluster = Cluster.init(groups, replicas, flags=("--log-format", log_format), balance="off",
                           log_bytes=16 << 20)
    note_the_groups(cluster)
    return cluster


def note_the_groups(cluster: Cluster) -> None:
    shutil.copy(cluster.file, cluster.folder / "listed.toml")


def create(cluster: Cluster, name: str, group: int, grid: str = "1x1x5") -> str:
    return str(cluster.json("event", "create", name, "--grid", grid, "--group", group)["event"])


def with_a_deaf_group(groups: int) -> Cluster:
    """The last group has format 3, and sells although it has never reached group 0."""
    cluster = found(groups, 3)
    for group in range(groups - 1):
        cluster.start(group, 0, file=cluster.folder / "listed.toml")
    cluster.start(groups - 1, 0, file=deaf_file(cluster), program=old())
    cluster.wait_ready()
    return cluster


def a_deaf_group_has_sold(groups: int) -> tuple[Cluster, Facts]:
    cluster = with_a_deaf_group(groups)
    event = create(cluster, "gala", groups - 1)
    cluster.sell(event, 1)
    return cluster, {"event": event}


def a_deaf_group_has_sold_and_holds_seats() -> tuple[Cluster, Facts]:
    cluster, facts = a_deaf_group_has_sold(3)
    web, path = cluster.gateway(program=old()), f"/v1/events/{facts['event']}/holds"
    return cluster, facts | {"holds": [web("POST", path, ONE_SEAT, key)[1]["hold"] for key in "ab"]}


def an_event_has_left_a_deaf_group() -> tuple[Cluster, Facts]:
    """The others' file lacks that group, as a restore of 0.2.0 left it."""
    whole = found(3, 3)
    text, short = whole.file.read_text(), whole.folder / "short.toml"
    short.write_text(text[:text.rindex("[[group]]")])
    whole.start(0, 0, file=short)
    whole.start(1, 0, file=short)
    whole.start(2, 0, file=deaf_file(whole), program=old())
    whole.wait_ready()
    for name in ("lost", "emigrant"):
        create(whole, name, 2)
    order = whole.sell("emigrant", 1)["order"]
    whole("event", "move", "emigrant", "--to", 1)
    shutil.copy(short, whole.file)
    return whole, {"order": order}


def add_a_later_group(cluster: Cluster) -> None:
    """Group 3, of which deaf.toml hears too."""
    cluster("add-group", addresses(3, 1))
    cluster.start(3, 0)
    eventually(lambda: states(cluster)[-1:] == ["open"] and len(states(cluster)) == 3, "group 3")
    text = cluster.file.read_text()
    for file in (cluster.folder / "deaf.toml", cluster.folder / "listed.toml"):
        file.write_text(file.read_text() + text[text.rindex("[[group]]"):])


def a_written_off_event_has_moved_on() -> tuple[Cluster, Facts]:
    cluster, facts = a_deaf_group_has_sold(3)
    write_off_the_last(cluster, 2)
    add_a_later_group(cluster)
    eventually(lambda: cluster("event", "move", facts["event"], "--to", 3, check=False,
                               file=cluster.folder / "deaf.toml").returncode == 0, "the move")
    return cluster, facts


def events_came_before_and_after_a_write_off() -> tuple[Cluster, Facts]:
    cluster = with_a_deaf_group(3)
    behind = copy_folder(cluster, "behind")
    early, late = (create(cluster, name, 1, "1x1x500") for name in ("early", "late"))
    cluster("event", "move", early, "--to", 2, "--pin")
    cluster.stop((2, 0))
    write_off_the_last(cluster, 2)
    cluster.start(2, 0, file=cluster.folder / "deaf.toml", program=old())
    behind.wait_ready()
    behind("event", "move", late, "--to", 2, "--pin")
    return cluster, {"early": early, "late": late}


def an_added_deaf_group_has_sold() -> tuple[Cluster, Facts]:
    cluster = found(1, 3)
    cluster.start_all()
    shutil.copy(cluster.file, cluster.folder / "older.toml")
    cluster("add-group", addresses(1, 1))
    note_the_groups(cluster)
    cluster.start(1, 0, file=deaf_file(cluster), program=old())
    cluster.wait_ready()
    create(cluster, "gala", 1)
    return cluster, {"order": cluster.sell("gala", 1)["order"]}


def a_deaf_group_was_added_during_the_switch() -> tuple[Cluster, Facts]:
    cluster = found(1, 3, replicas=3)
    cluster.start_all()
    leader = cluster.leader()
    # The operator hears this follower, but its leader does not. So the switch begins, and waits.
    drop(f"ip saddr {ip_of(0, (leader + 1) % 3)} ip daddr 127.1.0.0/24")
    finishing = cluster.spawn("finish", "upgrade", "finish", "--config", cluster.file)
    eventually(lambda: "files are now in format" in cluster.log(0, leader), "the pledge")
    finishing.kill()
    cluster("add-group", addresses(1, 1))
    note_the_groups(cluster)
    drop()
    deaf = cluster.folder / "deaf.toml"
    deaf.write_text(cluster.file.read_text().replace("127.1.0.", "127.1.9."))
    cluster.start(1, 0, file=deaf, program=old())
    eventually(lambda: [group["format"] > 3 for group in cluster.json("status", check=False)[
        "groups"]] == [True, False], "group 0 to switch alone")
    event = create(cluster, "gala", 1)
    cluster.sell("gala", 1)
    return cluster, {"event": event}


def it_enrolled_a_waiting_group() -> tuple[Cluster, Facts]:
    cluster = found(2, 4)
    cluster.start(0, 0, program=old())
    cluster.start(1, 0, file=deaf_file(cluster), program=old())
    eventually(lambda: states(cluster) == ["open", "waiting"], "the groups")
    cluster("upgrade", "finish", program=old())
    return cluster, {}


def it_closed_that_waiting_group() -> tuple[Cluster, Facts]:
    """It begins to retire the group, which cannot end without group 0."""
    cluster, facts = it_enrolled_a_waiting_group()
    retiring = cluster.spawn("retire", "group", "retire", 1, "--config", cluster.file,
                             program=old())
    eventually(lambda: states(cluster) == ["open", "closed"], "the group to close")
    retiring.kill()
    return cluster, facts


def it_switched_a_deaf_group() -> tuple[Cluster, Facts]:
    """Group 2 then looks like one that waits, but would take events and sell them."""
    cluster = found(3, 3)
    for group in range(3):
        cluster.start(group, 0, file=deaf_file(cluster) if group == 2 else None, program=old())
    eventually(lambda: states(cluster) == ["open"] * 3, "the groups")
    cluster("upgrade", "finish", program=old())
    create(cluster, "gala", 1)
    return cluster, {}


def it_took_a_backup_in_format_3() -> tuple[Cluster, Facts]:
    cluster = found(2, 3)
    for group in range(2):
        cluster.start(group, 0, program=old())
    cluster.wait_ready()
    event = create(cluster, "gala", 1)
    cluster("backup", cluster.folder / "saved", program=old())
    return cluster, {"event": event}


def its_replicas_have_sold() -> tuple[Cluster, Facts]:
    """Their logs have no end block. Replica 2 lacks the sale."""
    cluster = found(1, 4, replicas=3)
    for replica in range(3):
        cluster.start(0, replica, program=old())
    cluster("event", "create", "gala", "--grid", "1x1x5", "--timeout", "60s")
    cluster.stop((0, 2))
    cluster.sell("gala", 1, "--best", 1, "--timeout", "60s")
    return cluster, {}


def with_both_gateways(switched: bool) -> tuple[Cluster, Web, Web]:
    cluster = found(1, 4)
    cluster.start_all()
    if switched:
        cluster("upgrade", "finish")
    return cluster, cluster.gateway(), cluster.gateway(port=8081, program=old())


def it_imported_files_that_are_now_read_otherwise() -> tuple[Cluster, Facts]:
    cluster, _, web = with_both_gateways(switched=False)
    cluster("event", "create", "taken", "--grid", "1x1x5")
    calls = {"keyless": creation("keyless", HEADER + SUMMED),
             "own": creation("own", ODD_OR_EVEN),
             "refused": creation("taken", HEADER + SUMMED, "first"),
             "apart": creation("apart", (HEADER + row("A", ("２", "８"))).encode())}
    facts = {name: web(*call) for name, call in calls.items()}
    return cluster, facts | {"answers": [web(*call) for call in READ_OTHERWISE]}


def it_took_a_name_that_was_refused() -> tuple[Cluster, Facts]:
    """With the same file, under the key `second`."""
    cluster, new, web = with_both_gateways(switched=True)
    facts = {}
    for name, refuser in (("gala", new), ("play", web)):
        cluster("event", "create", name, "--grid", "1x1x5")
        facts[name] = refuser(*creation(name, HEADER + row("A"), "first"))
        cluster("event", "archive", name, "--yes", "--force")
        assert web(*creation(name, HEADER + row("A"), "second"))[0] == 201
    return cluster, facts


def it_took_a_refused_name_for_one_run(switched: bool) -> tuple[Cluster, Facts]:
    """That run is what 0.2.0 made of the refused file."""
    cluster, new, _ = with_both_gateways(switched)
    Path("one-run.csv").write_text("run," + HEADER + "".join(f"a,{row('A', [n])}" for n in SIDES))
    cluster("event", "create", "gala", "--grid", "1x1x5")
    refused = new(*creation("gala", HEADER + row("A", SIDES), "first"))
    cluster("event", "archive", "gala", "--yes", "--force")
    cluster("event", "create", "gala", "--csv", "one-run.csv", program=old())
    return cluster, {"refused": refused}


def it_took_another_aisle_for_a_repeat() -> tuple[Cluster, Facts]:
    cluster, new, web = with_both_gateways(switched=True)
    assert new(*creation("gala", PLAIN, "first"))[0] == 201
    assert new(*creation("play", PARTED, "parted"))[0] == 201
    return cluster, {"gala": web(*creation("gala", PARTED, "by-old")),
                     "play": web(*creation("play", PLAIN, "plain-by-old"))}


STORIES: dict[str, Callable[[], tuple[Cluster, Facts]]] = {
    "deaf_second_group": partial(a_deaf_group_has_sold, 2),
    "deaf_third_group": a_deaf_group_has_sold_and_holds_seats,
    "emigrant": an_event_has_left_a_deaf_group,
    "moved_on": a_written_off_event_has_moved_on,
    "immigrants": events_came_before_and_after_a_write_off,
    "added": an_added_deaf_group_has_sold,
    "added_during_the_switch": a_deaf_group_was_added_during_the_switch,
    "enrolled": it_enrolled_a_waiting_group,
    "enrolled_and_closed": it_closed_that_waiting_group,
    "switched_while_deaf": it_switched_a_deaf_group,
    "backup": it_took_a_backup_in_format_3,
    "no_end_block": its_replicas_have_sold,
    "read_otherwise": it_imported_files_that_are_now_read_otherwise,
    "refused_name": it_took_a_name_that_was_refused,
    "one_run": partial(it_took_a_refused_name_for_one_run, switched=False),
    "one_run_after_the_switch": partial(it_took_a_refused_name_for_one_run, switched=True),
    "aisles": it_took_another_aisle_for_a_repeat,
}


def record(story: str) -> None:
    cluster, facts = STORIES[story]()
    replicas = sorted(key for key in cluster.processes if key[0] != "gateway")
    cluster.stop()
    Path("facts.json").write_text(json.dumps(facts | {"replicas": replicas}))
    with tarfile.open(ARCHIVES / f"{story}.tar.gz", "w:gz") as out:
        for name in ("facts.json", "cluster"):
            out.add(name, filter=lambda file: None if file.name.endswith(LOCAL) else file)


if __name__ == "__main__":
    globals().update({f"test_{story}": partial(record, story) for story in STORIES})
    if sys.argv[1:2] != ["--inside"]:
        sys.argv[1:] = [f"test_{story}" for story in sys.argv[1:]]
    scenario.main()
