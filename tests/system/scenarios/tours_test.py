"""The command line keeps the promises of creations, retries and archivings for series and dates."""

import csv
import json
import subprocess

import scenario
from creations_test import live_events
from groups_test import copy_folder
from rig import Cluster, addresses, drop, ip_of
from scenario import eventually, promise

GRID = ("--grid", "1x1x5")


def answer_to(cluster: Cluster, *words: object, **options: object) -> tuple[str, str]:
    """The outcome and the code."""
    answer = json.loads(cluster(*words, "--json", check=False, **options).stdout)
    return answer.get("outcome", "done"), answer.get("code", "")


def create_tour(cluster: Cluster, *flags: object) -> None:
    cluster("series", "create", "tour", *flags)
    for date in ("oslo", "rome"):
        cluster("event", "create", date, "--series", "tour", *GRID)


def sell_package(cluster: Cluster, buyer: int) -> str:
    order = cluster.sell("tour", buyer, "--best", 2, "--date", "oslo", "--date", "rome")["order"]
    return str(order)


def cut_archiving_short(cluster: Cluster, name: str) -> None:
    """Leaves the event archived in its group, and live in the catalogue."""
    event = live_events(cluster)[name]
    drop(f"ip daddr {ip_of(0, 0)}")
    eventually(lambda: answer_to(cluster, "event", "archive", event, "--yes", "--force",
                                 "--timeout", "500ms")
               and answer_to(cluster, "availability", event)[1] == "event_archived",
               "the first step")
    drop()
    assert live_events(cluster)[name] == event


def test_archiving_waits_for_a_consumer_that_has_read_nothing() -> None:
    cluster = Cluster.up(groups=2, replicas=1)
    event = cluster.json("event", "create", "gala", *GRID, "--group", 1)["event"]
    cluster.sell("gala", 7)
    cluster("feed", "add", "warehouse")
    archive = ("event", "archive", event, "--yes", "--force")
    promise(answer_to(cluster, *archive) == ("not_done", "feed_unread"), "it did not wait")
    cluster.stop((0, 0))
    promise(answer_to(cluster, *archive, "--timeout", "1s")[0] == "unknown", "without group 0")
    cluster.start_all()
    page = cluster.json("feed", "read", "warehouse")
    promise([one["event"] for one in page["records"]] == [event], page)
    cluster("feed", "acknowledge", "warehouse", page["receipt"])
    promise(answer_to(cluster, *archive) == ("done", ""), "it still waits")


def test_a_creation_finishes_the_archiving_of_a_date_or_of_its_series() -> None:
    cluster = Cluster.up(groups=2, replicas=1, balance="off")
    create_tour(cluster, "--group", 1)
    first = live_events(cluster)["oslo"]
    cut_archiving_short(cluster, "oslo")
    second = cluster.json("event", "create", "oslo", "--series", "tour", *GRID)["event"]
    promise(second != first, second)
    for date in (second, "rome"):
        cluster("event", "archive", date, "--yes", "--force")
    cut_archiving_short(cluster, "tour")
    late = answer_to(cluster, "event", "create", "bern", "--series", "tour", *GRID)
    promise(late[1] == "event_archived", late)
    promise(live_events(cluster) == {}, live_events(cluster))


def test_a_repeat_of_a_date_is_not_called_not_done_by_a_host_with_an_older_file() -> None:
    cluster = Cluster.up(replicas=1, balance="off")
    behind = copy_folder(cluster, "behind")
    cluster("add-group", addresses(1, 1))
    cluster.start_all()
    create_tour(cluster, "--group", 1)
    for words in (("event", "create", "oslo", "--series", "tour", *GRID),
                  ("series", "create", "tour", "--group", 1)):
        answer = answer_to(cluster, *words, file=behind.file)
        promise(answer[0] != "not_done", (words, answer))


def test_a_tour_is_shown_by_its_names_and_references() -> None:
    cluster = Cluster.up(replicas=1)
    create_tour(cluster)
    cluster("feed", "add", "warehouse")
    package = sell_package(cluster, 7)

    def named(*words: object) -> str:  # A command does without the names if they are slow to come.
        return str(eventually(lambda: "rome" in (text := cluster(*words).stdout) and text, words))

    held = named("hold", "tour", "--buyer", 8, "--best", 1, "--date", "rome", "--key", "once")
    promise("name: rome" in held, held)
    dates = json.loads(named("availability", "tour", "--json"))["dates"]
    promise([(one["name"], one["sold"], one["held"]) for one in dates]
            == [("oslo", 2, 0), ("rome", 2, 1)], dates)
    parts = json.loads(named("order", "tour", package, "--json"))["parts"]
    promise([one["name"] for one in parts] == ["oslo", "rome"], parts)
    rows = list(csv.DictReader(cluster("event", "export", "oslo").stdout.splitlines()))
    promise([(one["package"], one["package_reference"]) for one in rows]
            == [(package, "buyer-7")] * 2, rows)

    def lag() -> int:
        listed = eventually(lambda: not (one := cluster.json("feed", "list"))["unread_groups"]
                            and one, "every group's answer")
        return int(listed["consumers"][0]["unread_records"])

    promise(lag() == 3, "the package and its two parts")
    page = cluster.json("feed", "read", "warehouse")
    cluster("feed", "acknowledge", "warehouse", page["receipt"])
    promise(lag() == 0, "it has read all")


def test_no_new_command_takes_everything_unasked() -> None:
    cluster = Cluster.up(replicas=1)
    create_tour(cluster)
    package = sell_package(cluster, 7)
    cluster("event", "set-aside", "oslo", "waiting", "--allow-empty")
    for words in (("refund", "tour", package), ("refund", "oslo", "ord_1", "--channel", "waiting"),
                  ("change", "oslo", "ord_1"), ("change", "oslo", "ord_1", "--to", 8),
                  ("event", "cancel", "tour", "--yes")):
        promise(answer_to(cluster, *words) == ("not_done", "invalid"), words)
    for words in (("event", "cancel", "oslo"), ("event", "cancel", "oslo", "--yes=false"),
                  ("refund", "oslo", "ord_1", "--all", "--seats", "S1", 1, 1)):
        refused: subprocess.CompletedProcess[str] = cluster(*words, check=False)
        promise(refused.returncode >= 100, refused)
    promise(cluster.json("refund", "tour", package, "--all")["places"] == 4, "some had gone")


def test_an_order_is_not_looked_for_under_a_name_that_another_date_had() -> None:
    cluster = Cluster.up(replicas=1)
    create_tour(cluster)
    cluster("event", "archive", "oslo", "--yes", "--force")
    cluster("event", "create", "oslo", "--series", "tour", *GRID)
    for date in ("oslo", "rome"):
        cluster.sell(date, 7)
    exchange = ("--buyer", 7, "--best", 1, "--replaces", "ord_1")
    for words in (("hold", "oslo", *exchange), ("event", "cancel", "oslo", "--yes"),
                  ("hold", "rome", *exchange, "--replaces-event", "oslo"),
                  ("change", "oslo", "ord_1", "--to", 8, "--pass-on", "S1", 1, 1)):
        promise(answer_to(cluster, *words) == ("not_done", "name_reused"), words)


if __name__ == "__main__":
    scenario.main()
