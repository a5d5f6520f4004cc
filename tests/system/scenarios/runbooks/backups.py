"""Stories of backups, restores and deployments."""

import os
import shutil
import time
from pathlib import Path

from rig import tessera
from runbooks import harm
from runbooks.hosts import frail
from runbooks.steps import STOPS, chance, some
from scenario import promise


def take_backup(op, rng, folder):
    """Returns when the try that succeeded began."""
    def attempt(**options):
        began_at = time.monotonic()
        done = op.cluster("backup", folder, check=False, **options)
        op.say(f"backup: {done.returncode} {done.stderr.strip()}")
        promise(done.returncode != 0 or folder.exists(), "the backup is not there")
        return folder.exists() and began_at

    if chance(rng, 0.3):
        op.stop(some(rng, op.group, most=op.spare_votes()))
    began_at = chance(rng, 0.3) and attempt(env=frail(Path.cwd(), rng.randrange(8)))
    began_at = began_at or op.wait(attempt)
    promise(began_at, "a majority runs, but every backup fails")
    done = tessera("verify-backup", folder, "--scratch", ".", check=False)
    promise(done.returncode == 0, f"a fresh backup is unsound: {done.stderr}")
    return began_at


def backup(op, rng):
    """It also makes a checkpoint, so that later stories meet a state and a trimmed log."""
    take_backup(op, rng, Path("backup"))
    shutil.rmtree("backup")


def deploy(op, folder):
    """The manual's "Found a cluster", for what `init` or `restore` has written."""
    shutil.rmtree(op.cluster.folder / "keys", ignore_errors=True)
    for name in "keys", "cluster.toml":
        os.rename(folder / name, op.cluster.folder / name)
    op.newcomers = {host.place: harm.read(folder / f"g0-r{host.place}") for host in op.group}
    shutil.rmtree(folder)
    op.hand_out_file()
    for host in op.group:
        host.receive(op.newcomers[host.place])


def restore(op, rng):
    """The runbook "Restoring", from a backup that lacks the last sales."""
    began_at = take_backup(op, rng, Path("backup"))
    op.expect_sales(3)
    op.stop(op.group + op.left)
    op.shop.close()
    op.shop.go_back_to(began_at)
    same_hosts = chance(rng, 0.5)
    for host in op.left + op.spare + ([] if same_hosts else op.group):
        host.scrap()
    op.left, op.spare = [], []
    if not same_hosts:
        op.group = [op.new_host(place) for place in range(rng.choice((3, 5)))]

    def attempt(source, **options):
        done = tessera("restore", source, "restored", *op.settings, "--group",
                       ",".join(host.address for host in op.group), check=False, **options)
        op.say(f"restore {source} for {op.group}: {done.returncode} {done.stderr.strip()}")
        return done.returncode == 0

    done = False
    if chance(rng, 0.4):  # It must refuse the copy, unless the flaw is in nothing that it needs.
        files = harm.read(Path("backup"))
        op.say(f"copy the backup: {rng.choice(harm.BACKUP_SPOILERS)(files, rng)}")
        harm.write(Path("bad-backup"), files)
        done = attempt("bad-backup")
        shutil.rmtree("bad-backup")
    elif chance(rng, 0.3):
        done = attempt("backup", env=frail(Path.cwd(), rng.randrange(60)))
        if not done:
            shutil.rmtree("restored", ignore_errors=True)
    promise(done or attempt("backup"), "restore refuses a sound backup")
    shutil.rmtree("backup")
    over_old = some(rng, op.group, least=0) if same_hosts else []
    for host in op.others(over_old):
        host.empty()
    deploy(op, Path("restored"))
    op.say(f"deploy it, over the old directories of {over_old}")
    op.shop.open()
    op.shaken.update(over_old)
    op.mixed.update(over_old)
    op.recover()
    op.shop.audit(payloads=True)
    if chance(rng, 0.5):
        op.cut_power(op.group, rng)


def deploy_again(op, rng):
    """A playbook copies the directories from `init` or `restore` to the hosts once more."""
    restored = any(len(name.parts) > 1 for name in op.newcomers[0])
    # A restored directory has a state, which overwrites the replica's own.
    hosts = some(rng, op.group, most=op.spare_votes() if restored else None)
    if chance(rng, 0.5):
        op.stop(hosts, rng.choice(STOPS))
    op.say(f"deploy {hosts} again")
    (op.lost if restored else op.shaken).update(hosts)
    for host in hosts:
        host.receive(op.newcomers[host.place])
    time.sleep(rng.uniform(0, 0.5))
    op.stop(hosts)
    for host in hosts:
        host.write_back()  # No program can save a file that is lost while it is overwritten.
