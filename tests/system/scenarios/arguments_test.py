"""A slip in a script's arguments is refused, and never read as something else."""

import scenario
from rig import Cluster, tessera
from scenario import promise


def refused(cluster, *words):
    done = cluster(*words, check=False)
    promise(done.returncode >= 100, (words, done.returncode, done.stdout, done.stderr))


def test_empty_words_are_refused():
    cluster = Cluster.up(groups=2, replicas=1)
    cluster("event", "create", "gala", "--grid", "1x1x20", "--standing", 9, "--group", 1)
    pool = cluster.json("event", "show", "gala")["manifest"]["pools"][0]["name"]
    order = cluster.sell("gala", 1, "--best", 2, "--standing", pool, 2)["order"]
    hold = cluster.json("hold", "gala", "--buyer", 2, "--best", 2)["hold"]
    before = cluster.json("availability", "gala")
    for word in ("", " "):
        refused(cluster, "event", "amend", "gala", "--max-per-buyer", word)
        refused(cluster, "event", "move", "gala", "--to", word)
        refused(cluster, "group", "drain", word)
        refused(cluster, "hand-over", "-g", word)
    refused(cluster, "refund", "gala", order, "--standing", "", 1)
    refused(cluster, "release", "gala", hold, "--standing", "", 1)
    refused(cluster, "hold", "gala", "--buyer", 3, "--best", 1, "--section", "")
    refused(cluster, "event", "create", "other", "--grid", "1x1x1", "--group", "")
    after = cluster.json("availability", "gala")
    promise(all(before[key] == after[key] for key in before.keys() - {"position", "time"}), after)


def test_a_label_that_is_the_parsers_own_mark_is_refused():
    cluster = Cluster.up(replicas=1)
    marks = ("--", "++", "%%")
    rows = "".join(f"S,{row},1,5\n" for row in ("A", "-", "show", *marks))
    cluster("event", "create", "gala", "--csv", "/dev/stdin",
            input="section,row,seat,price\n" + rows)
    block = ("event", "block", "gala", "--reason", "wet")
    for mark in marks:
        for seats in (("--seats", "S"), ("--seats=S",), ("--seats", "S", "A")):
            done = tessera(*block, "--config", cluster.file, *seats, mark, check=False)
            promise(done.returncode >= 100, (seats, mark, done.stdout, done.stderr))
    for row in ("-", "show"):
        cluster(*block, "--seats", "S", row)
    total = cluster.json("availability", "gala")["total"]
    promise(total["blocked"] == 2, total)


def test_numbers_are_decimal():
    cluster = Cluster.up(replicas=1)
    cluster("event", "create", "gala", "--grid", "1x1x20", "--max-per-buyer", "012")
    held = cluster.json("hold", "gala", "--buyer", 1, "--best", "010")
    promise(len(held["seats"]) == 10, held)
    for word in ("0x2", "1e0", "2.0", "-1", "true", "4294967297", "18446744073709551617"):
        refused(cluster, "hold", "gala", "--buyer", 2, "--best", word)


def test_a_channels_share_is_decimal():
    cluster = Cluster.up(replicas=1)
    cluster("event", "create", "gala", "--grid", "1x1x1", "--standing", 200)
    cluster("event", "set-aside", "gala", "club", "--standing", "floor", "0100")
    channels = cluster.json("availability", "gala")["channels"]
    promise(channels[0]["free"] == 100, channels)


def test_a_false_yes_confirms_nothing():
    cluster = Cluster.up(replicas=1)
    cluster("event", "create", "gala", "--grid", "1x1x20")
    for word in ("false", "no", "0", "", "maybe"):
        refused(cluster, "event", "archive", "gala", "--force", f"--yes={word}")
        refused(cluster, "event", "archive", "gala", "--yes", f"--force=x{word}")
    promise(cluster("event", "archive", "gala", "--yes", "--force=", check=False).returncode,
            "an empty --force forced")
    cluster.sell("gala", 1)
    for word in ("false", "no", "0", ""):
        done = cluster("vouch", "-g", 0, "-r", 0, f"--yes={word}", check=False)
        promise(done.returncode != 0, done.stdout)


if __name__ == "__main__":
    scenario.main()
