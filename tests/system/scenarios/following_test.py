"""A backup that follows its cluster."""

import json
import re
import secrets
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timezone
from pathlib import Path

import scenario
from rig import Cluster, addresses, files_under, settings, tessera
from scenario import eventually, promise, system, within


def follow(cluster, *flags, keep="1h"):
    cluster.processes["backup"] = cluster.spawn(
        "backup", "backup", "saved", "--config", cluster.file, "--follow", "--every", "1s",
        "--keep", keep, *flags)


def said(cluster):
    return (cluster.folder / "backup.out").read_text()


def points(cluster):
    """Each one's time, and the bytes that were copied for it."""
    return [(datetime.fromisoformat(at).timestamp(), int(size))
            for at, size in re.findall(r"point (\S+): (\d+) new", said(cluster))]


def next_point(cluster):
    """Waits for a point that covers the present. Returns its bytes."""
    now = time.time()
    return eventually(lambda: [size for at, size in points(cluster) if at > now], "a point")[0]


def moment():
    """For `--at`. A point's end is rounded up to the millisecond."""
    time.sleep(0.002)
    return datetime.now(timezone.utc).isoformat(timespec="milliseconds")


def restore(folder, groups, site, *flags):
    """Returns the running cluster, and the time up to which it is said to be whole."""
    lists = [word for group in range(groups) for word in ("--group", addresses(group, 1, site))]
    told = tessera("restore", "saved", folder, *lists, *settings(), *flags).stdout
    restored = Cluster(folder)
    restored.start_all()
    whole = re.findall(r"confirmed before (\S+),", told)[0]
    return restored, datetime.fromisoformat(whole).timestamp()


def references(cluster, event):
    lines = cluster("event", "export", event, "--json").stdout.splitlines()
    return {json.loads(line)["reference"] for line in lines}


def has_moved(cluster, event, group):
    """An event cannot return to a group within the round in which it left."""
    done = cluster("event", "move", event, "--to", group, check=False)
    assert done.returncode == 0 or "a backup under way" in done.stderr, done
    return done.returncode == 0


def is_refused(why, *words):
    done = tessera(*words, check=False)
    promise(done.returncode != 0 and why in done.stderr, f"{words}: {done.stderr}")


def test_points_stay_whole_while_events_move_and_sources_and_groups_change():
    cluster = Cluster.up(groups=2, replicas=3)
    cluster("event", "create", "gala", "--grid", "10x50x50")
    Path("key").write_text(secrets.token_hex(32) + "\r\n")
    key = ("--key-file", "key")
    follow(cluster, *key)
    confirmed: dict[str, float] = {}
    over = False

    def sell_and_move():
        while not over:
            buyer = len(confirmed) + 1
            cluster("event", "move", "gala", "--to", buyer % 2, "--no-wait", check=False)
            held = cluster.json("hold", "gala", "--buyer", buyer, "--best", 1, "--timeout", "120s")
            cluster("buy", "gala", held["hold"], "--reference", f"buyer-{buyer}",
                    "--timeout", "120s")
            confirmed[f"buyer-{buyer}"] = time.time()

    with ThreadPoolExecutor() as pool:
        selling = pool.submit(sell_and_move)
        try:
            eventually(lambda: confirmed, "a sale")
            # One of these is the source.
            for replica in range(3):
                next_point(cluster)
                cluster.stop((1, replica))
                shutil.rmtree(cluster.data(1, replica))
                cluster.start_all()
            next_point(cluster)
            earlier = moment()
            asked_by_then = len(confirmed) + 1
            cluster("add-group", addresses(2, 3))
            cluster.start_all()
            eventually(lambda: cluster("event", "create", "late", "--grid", "1x1x9", "--group", 2,
                                       check=False).returncode == 0, "the new group")
            cluster.sell("late", 1)
            next_point(cluster)
        finally:
            over = True
        selling.result()
    cluster("group", "retire", 1)
    cluster.stop("backup")
    follow(cluster, *key)
    next_point(cluster)
    cluster.stop()

    promise(all(b"buyer-" not in path.read_bytes() for path in files_under([Path("saved")])),
            "a reference can be read without the key")
    newest, _ = restore("newest", 2, 2, *key)
    promise(references(newest, "gala") == set(confirmed), "the newest point lacks orders")
    promise(references(newest, "late") == {"buyer-1"}, "the added group is missing")
    older, whole = restore("older", 2, 3, *key, "--at", earlier)
    found = references(older, "gala")
    promise(found >= {name for name, at in confirmed.items() if at < whole}, "an order is lost")
    promise(0 < len(found) <= asked_by_then, "the point is from after the time that was given")

    is_refused("Give its key", "restore", "saved", "none")
    Path("other").write_text(secrets.token_hex(32))
    is_refused("another key", "verify-backup", "saved", "--key-file", "other")
    is_refused("no point was", "verify-backup", "saved", *key, "--at", "2020-01-01T00:00:00Z")
    is_refused("needs a new folder", "backup", "saved", "--follow", "--keep", "1s", *key,
               "--config", newest.file)


def test_it_copies_only_what_is_new_outlasts_a_full_disk_and_forgets_an_erased_payload():
    cluster = Cluster.up(replicas=1)
    cluster("event", "create", "gala", "--grid", "1x9x9")
    payloads = [secrets.token_hex(4000) for _ in range(40)]
    for buyer, payload in enumerate(payloads, 1):
        held = cluster.json("hold", "gala", "--buyer", buyer, "--best", 1)
        cluster("buy", "gala", held["hold"], "--payload", payload, "--reference", buyer)
    Path("saved").mkdir()
    system("mount", "-t", "tmpfs", "-o", "size=32m", "none", "saved")
    follow(cluster, keep="2s")
    next_point(cluster)
    is_refused("another backup is writing", "backup", "saved", "--follow", "--keep", "1s",
               "--config", cluster.file)
    cluster.stop("backup")
    follow(cluster, keep="2s")
    next_point(cluster)
    sizes = [size for _, size in points(cluster)]
    promise(sizes[0] > 320_000 and max(sizes[1:]) < 100_000, f"it copied {sizes}")

    def resize(size):
        # Otherwise mount repeats the owner's number, which means nothing in this namespace.
        system("mount", "--options-mode", "ignore", "-o", f"remount,size={size}", "saved")

    resize(shutil.disk_usage("saved").used + 200_000)

    def fills_up():
        with open("saved/filler", "ab", buffering=0) as filler:
            try:
                filler.write(bytes(1 << 20))
            except OSError:
                pass
        return re.search("disk is full|No space", said(cluster))

    eventually(fills_up, "a round to fail")
    promise(cluster.stop("backup", how=signal.SIGTERM) == [0], "a full disk ended the backup")
    tessera("verify-backup", "saved")
    follow(cluster, keep="2s")
    resize("32m")

    def is_stored(payload):
        try:
            return any(payload[:64].encode() in path.read_bytes()
                       for path in files_under([Path("saved")]))
        except FileNotFoundError:
            return is_stored(payload)

    assert is_stored(payloads[0])
    cluster("event", "erase-payload", "gala", "ord_1")
    promise(within(200, lambda: not is_stored(payloads[0])), "an erased payload stays")
    cluster.stop("backup")
    follow(cluster)  # So that there is a point before the newest.
    next_point(cluster)
    cluster.stop()
    restored, _ = restore("restored", 1, 2)
    promise(len(references(restored, "gala")) == 40 and is_stored(payloads[1]), "orders are lost")

    for path in files_under([Path("saved/files")]):
        path.write_bytes(path.read_bytes().replace(payloads[1][:64].encode(), bytes(64)))
    is_refused("is damaged. For the point before", "verify-backup", "saved")
    for path in files_under([Path("saved/points")]):
        path.write_bytes(b"")
    is_refused("is damaged. Delete it", "verify-backup", "saved")
    Path("saved/trail").unlink()
    is_refused("saved/trail is missing", "verify-backup", "saved")


def test_it_mends_what_is_deleted_and_stops_in_the_middle_of_a_round():
    cluster = Cluster.up(replicas=1)
    cluster("event", "create", "gala", "--grid", "1x9x9")
    cluster.sell("gala", 1)
    follow(cluster)
    next_point(cluster)
    for path in files_under([Path("saved/points")]):
        path.unlink(missing_ok=True)
    next_point(cluster)
    cluster.stop("backup")
    for path in files_under([Path("saved/files")]):
        path.unlink()
    follow(cluster)
    next_point(cluster)
    for path in files_under([Path("saved/points"), Path("saved/files")]):
        path.unlink(missing_ok=True)
    next_point(cluster)
    cluster.processes[0, 0].send_signal(signal.SIGSTOP)
    time.sleep(2)
    promise(cluster.stop("backup", how=signal.SIGTERM) == [0], "it did not stop cleanly")
    cluster.stop()
    restored, _ = restore("restored", 1, 2)
    promise(references(restored, "gala") == {"buyer-1"}, "an order is lost")


def test_it_refuses_a_cluster_that_has_not_switched():
    """Such a group's replicas may be of a release that does not tell when it has wiped a file."""
    cluster = Cluster.up(groups=2, replicas=1, flags=("--log-format", 5))
    follow(cluster)
    eventually(lambda: points(cluster) or "upgrade finish" in said(cluster), "its first round")
    promise(not points(cluster), said(cluster))
    promise(cluster.processes.pop("backup").wait(scenario.PATIENCE_S) == 1, said(cluster))
    cluster("upgrade", "finish")
    follow(cluster)
    next_point(cluster)


def test_it_follows_a_rotation_of_keys_and_undoes_a_cancellation_and_an_archive():
    cluster = Cluster.up(groups=2, replicas=1)
    follow(cluster)
    cluster("series", "create", "tour")
    for date in ("oslo", "rome"):
        cluster("event", "create", date, "--series", "tour", "--grid", "1x1x9")
    package = ("--date", "oslo", "--date", "rome", "--best", 2)
    cluster.sell("tour", 1, *package)
    held = cluster.json("hold", "tour", "--buyer", 2, *package)["hold"]
    for step, group in (("add", 1), ("switch", 0), ("retire", 1)):
        eventually(lambda: has_moved(cluster, "tour", group), "the move")
        cluster("keys", step, "--wait-s", scenario.PATIENCE_S)
    next_point(cluster)
    before = moment()
    cluster("event", "cancel", "oslo", "--yes")
    cluster("event", "archive", "rome", "--force", "--yes")
    next_point(cluster)
    cluster.stop()

    newest, _ = restore("newest", 2, 2)
    for date, why in (("oslo", "cancelled"), ("rome", "event_archived")):
        is_refused(why, "hold", date, "--buyer", 3, "--best", 1, "--config", newest.file)
    older, _ = restore("older", 2, 3, "--at", before)
    older("buy", "tour", held)
    for date in ("oslo", "rome"):
        export = older("event", "export", date).stdout
        promise(export.count('"sold"') == 4, export)


def test_a_consumer_of_the_feed_learns_what_a_point_lacks():
    cluster = Cluster.up(groups=2, replicas=1)
    cluster("event", "create", "gala", "--grid", "1x1x9", "--group", 0)
    cluster("feed", "add", "books")
    follow(cluster)
    cluster.sell("gala", 1)
    cluster("event", "move", "gala", "--to", 1)
    next_point(cluster)
    before = moment()
    cluster.sell("gala", 2)
    page = cluster.json("feed", "read", "books")
    kept, lost = (int(record["id"]) for record in page["records"])
    cluster("feed", "acknowledge", "books", page["receipt"])
    next_point(cluster)
    cluster.stop()

    for site, flags, last in ((2, (), lost), (3, ("--at", before), kept)):
        restored, _ = restore(f"restored-{site}", 2, site, *flags)
        restored.sell("gala", 3)
        records = restored.json("feed", "read", "books")["records"]
        notice = next(one for one in records if one["kind"] == "restored" and one.get("event"))
        promise(int(notice["previous"]) == last and int(notice["id"]) > lost, records)


if __name__ == "__main__":
    scenario.main()
