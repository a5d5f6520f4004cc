"""What `verify-backup` and `restore` check, write and leave behind."""

import os
import secrets
import signal
import subprocess
import tomllib
from pathlib import Path

import scenario
from rig import PROGRAM, Cluster, addresses, files_under, settings, tessera
from scenario import PATIENCE_S, eventually, promise


def new_key():
    Path("key").write_text(secrets.token_hex(32))
    return "--key-file", "key"


def back_up(*flags, groups=1):
    cluster = Cluster.up(groups, replicas=1, log_bytes=16 << 20)
    cluster("event", "create", "gala", "--grid", "1x1x9", "--group", 0)
    cluster.sell("gala", 1)
    cluster("backup", "saved", *flags)
    cluster.stop()


def stopped_with_a_copy(scratch, flags):
    """A `verify-backup` that has been stopped while it has files in `scratch`."""
    def catch():
        process = subprocess.Popen(
            [PROGRAM, "verify-backup", "saved", "--scratch", scratch, *flags],
            stdout=subprocess.DEVNULL)
        while process.poll() is None:
            process.send_signal(signal.SIGSTOP)
            if process.returncode is None:
                os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
            if any(scratch.glob("*/*")):
                return process
            process.send_signal(signal.SIGCONT)
            try:
                process.wait(0.001)
            except subprocess.TimeoutExpired:
                pass
        return None

    return eventually(catch, "a copy in the scratch folder")


def interrupt_verifications(*flags):
    back_up(*flags)
    scratch = Path("scratch")
    scratch.mkdir()
    for how in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        signal.signal(how, signal.SIG_DFL)  # A child ignores what its parent does.
        process = stopped_with_a_copy(scratch, flags)
        process.send_signal(how)
        process.send_signal(signal.SIGCONT)
        process.wait(PATIENCE_S)
        promise(not any(scratch.iterdir()), f"{how.name} left a copy")

    process = stopped_with_a_copy(scratch, flags)
    tessera("verify-backup", "saved", "--scratch", scratch, *flags)
    promise(any(scratch.iterdir()), "a copy in use was removed")
    process.kill()
    process.wait(PATIENCE_S)
    tessera("verify-backup", "saved", "--scratch", scratch, *flags)
    promise(not any(scratch.iterdir()), "the next run left a killed one's copy")


def test_an_interrupted_verification_leaves_no_copy():
    interrupt_verifications()


def test_nor_does_that_of_an_encrypted_backup():
    interrupt_verifications(*new_key())


def test_a_single_backup_is_encrypted():
    key = new_key()
    Path("scratch").mkdir()
    back_up(*key, "--scratch", "scratch", groups=2)
    stored = files_under([Path("saved")])
    promise(stored and all(b"buyer-1" not in path.read_bytes() for path in stored), "it is plain")
    promise(not any(Path("scratch").iterdir()) and not any(Path().glob("saved.*")), "a copy stays")
    done = tessera("verify-backup", "saved", check=False)
    promise(done.returncode == 1 and "Give its key" in done.stderr, done)
    tessera("restore", "saved", "new", *key, "--group", addresses(0, 1, 2),
            "--group", addresses(1, 1, 2), *settings(log_bytes=16 << 20))
    cluster = Cluster("new")
    cluster.start_all()
    promise("buyer-1" in cluster("event", "export", "gala").stdout, "the order is lost")
    new_key()
    done = tessera("verify-backup", "saved", *key, check=False)
    promise(done.returncode == 1 and "another key" in done.stderr, done)


def spoil_the_end_of(file, *flags):
    whole = file.read_bytes()
    for spoilt in (whole + b"x", whole + b"\0", whole + bytes(4096), whole[:-1] + b"x"):
        file.write_bytes(spoilt)
        done = tessera("verify-backup", "saved", "--scratch", ".", *flags, check=False)
        promise(done.returncode == 1 and "damaged" in done.stderr, f"{len(spoilt)} bytes passed")
    file.write_bytes(whole)


def test_bytes_after_the_contents_are_damage():
    back_up()
    spoil_the_end_of(Path("saved/contents"))


def test_bytes_after_a_point_are_damage():
    key = new_key()
    back_up(*key)
    for file in Path("saved/trail"), *Path("saved/points").iterdir():
        spoil_the_end_of(file, *key)


def test_a_restore_refuses_another_format():
    back_up()
    flags = ("--group", addresses(0, 1, 2), *settings())
    done = tessera("restore", "saved", "new", "--log-format", 3, *flags, check=False)
    promise(done.returncode != 0 and "format" in done.stderr, "the flag was ignored")
    promise(not Path("new").exists(), "it wrote a cluster")


def test_a_local_cluster_is_restored_with_a_local_clusters_settings():
    back_up()
    for folder, flags, log_mib in (("plain", (), 64), ("set", ("--set", "log_bytes=33554432"), 32)):
        tessera("restore", "saved", folder, "--replicas", 1, *flags)
        found = tomllib.loads(Path(folder, "cluster.toml").read_text()).get("settings", {})
        promise(found.get("log_bytes") == log_mib << 20 and found.get("warm_bytes") == 0, found)


def test_an_event_that_moves_to_a_spare_leaps_only_once():
    back_up(groups=2)
    tessera("restore", "saved", "new", "--group", addresses(0, 1, 2), "--group", addresses(1, 1, 2),
            *settings(log_bytes=16 << 20))
    cluster = Cluster("new")
    cluster.start_all()
    before = cluster.sell("gala", 2)["order"]
    cluster("event", "move", "gala", "--to", 1)
    after = cluster.sell("gala", 3)["order"]
    # A second leap, by clocks that are behind the first's, would go a day ahead.
    promise(int(after[4:]) == int(before[4:]) + 1, f"{after} followed {before}")


def test_a_rename_has_its_place_among_a_moved_events_answers():
    cluster = Cluster.up(2, replicas=1, log_bytes=16 << 20)
    event = cluster.json("event", "create", "gala", "--grid", "1x1x99", "--group", 0)["event"]
    cluster("event", "move", "gala", "--to", 1)
    web = cluster.gateway()
    path = f"/v1/events/{event}"

    def hold(buyer):
        body = {"buyer": str(buyer), "best": {"count": 1}}
        return int(web("POST", f"{path}/holds", body, key=f"hold-{buyer}")[1]["position"])

    before = max(map(hold, range(1, 40)))
    renamed = int(web("POST", f"{path}/rename", {"name": "ball"}, key="rename")[1]["position"])
    promise(before < renamed < hold(40), f"the rename has {renamed}, after {before}")


scenario.main()
