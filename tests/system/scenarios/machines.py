"""Machines that each have an address, a cluster file, disks and a memory of their own."""

import os
import re
import shutil
import signal
import tempfile
from pathlib import Path

from rig import HEARD, PROGRAM, Cluster, Web, ip_of, port_of, tessera
from scenario import PATIENCE_S, eventually, promise, within


class Machine:
    """The host of one place of group 0. Another site gives the place another address."""

    def __init__(self, cluster, place, site=1, name=None):
        self.cluster, self.place = cluster, place
        self.program = PROGRAM
        self.flags = ()  # Of `serve`.
        self.log_from = 0
        self.name = name or f"site{site}-r{place}"
        self.ip, self.port = ip_of(0, place, site), port_of(0, place, site)
        self.address = f"{self.ip}:{self.port}"
        self.home = Path(self.name).absolute()
        self.data, self.marks = self.home / "data", self.home / "marks"
        self.memory = Path("/dev/shm", self.name)
        self.home.mkdir()
        (self.home / "keys").symlink_to(cluster.folder / "keys")
        self.first_file = cluster.file.read_text()
        self.get_file()

    def get_file(self):
        shutil.copy(self.cluster.file, self.home / "draft")
        os.rename(self.home / "draft", self.home / "cluster.toml")

    def prefix(self):
        """What `unshare` takes to run the program here."""
        self.memory.mkdir(exist_ok=True)
        return ("--mount", "sh", "-c", 'mount --bind "$0" /dev/shm && exec "$@"', self.memory,
                "env", f"XDG_STATE_HOME={self.home / 'state'}", self.program)

    def words(self, command):
        return (*self.prefix(), command, "--config", self.home / "cluster.toml", "--group", 0,
                "--replica", self.place, "--data", self.data, "--marks", self.marks)

    def __call__(self, command, *flags, **options):
        return tessera(*self.words(command), *flags, program="unshare", **options)

    def spawn(self, *words, **options):
        self.log_from = len(self.log())
        process = self.cluster.spawn(self.name, *words, program="unshare", **options)
        self.cluster.processes[self.name] = process
        return process

    def start(self):
        return self.spawn(*self.words("serve"), *self.flags, serves=True)

    def lend(self, *flags):
        self.spawn(*self.prefix(), "recover", "--lend", self.data, "--marks", self.marks,
                   "--config", self.home / "cluster.toml", *flags)
        eventually(lambda: "Lending" in self.said(), f"the lending of {self.name}")

    def vouch(self):
        return self.cluster("vouch", "-g", 0, "-r", self.place, "--yes", check=False,
                            file=self.home / "cluster.toml")

    def as_a_stale_caller(self):
        """The options of a command that knows no more than this machine did when it was made."""
        home = Path(tempfile.mkdtemp(dir=self.home))
        (home / "keys").symlink_to(self.cluster.folder / "keys")
        (home / "cluster.toml").write_text(self.first_file)
        return {"file": home / "cluster.toml", "env": os.environ | {"XDG_STATE_HOME": str(home)}}

    def stop(self, how=signal.SIGKILL):
        if self.name in self.cluster.processes:
            self.cluster.stop(self.name, how=how)

    def reboot(self):
        self.stop()
        shutil.rmtree(self.memory, ignore_errors=True)

    def is_ready(self):
        return Web(self.port + 2)("GET", "/readyz")[0] == 200

    def metric(self, name):
        def read():
            lines = Web(self.port + 2)("GET", "/metrics")[1].splitlines()
            return [line for line in lines if line.startswith(f"tessera_{name}{{")]
        return float(eventually(read, f"the metric {name}")[0].split()[-1])

    def log(self):
        file = self.cluster.folder / f"{self.name}.out"
        return file.read_text(errors="replace") if file.exists() else ""

    def said(self):
        """Since its last start."""
        return self.log()[self.log_from:]

    def image(self):
        return {path: path.read_bytes() for top in (self.data, self.marks)
                for path in top.rglob("*") if path.is_file()}

    def roll_back(self, image):
        """Writes the mark in place, as the snapshot of a volume does, so that it is believed."""
        shutil.rmtree(self.data)
        for path, content in image.items():
            path.parent.mkdir(parents=True, exist_ok=True)
            with open(os.open(path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
                file.write(content)

    def successor(self, site, name=None):
        """Returns a new machine for the same place, with an empty directory."""
        new = Machine(self.cluster, self.place, site, name)
        new.flags = "--name", new.address
        return new

    def copy(self, site):
        """Returns a new machine with a copy of the data, and lists it in the operator's file."""
        new = Machine(self.cluster, self.place, site, f"copy-of-{self.name}")
        shutil.copytree(self.data, new.data)
        # A replica that is starting must not find the file empty.
        draft = self.cluster.folder / "draft"
        draft.write_text(self.cluster.file.read_text().replace(self.address, new.address))
        draft.rename(self.cluster.file)
        new.get_file()
        return new


def unused(size=5, **settings):
    cluster = Cluster.init(1, size, log_bytes=16 << 20, **settings)
    machines = [Machine(cluster, place) for place in range(size)]
    for machine in machines:
        cluster.data(0, machine.place).rename(machine.data)
    return cluster, machines


def selling(size=5, **settings):
    cluster, machines = unused(size, **settings)
    bring_up(*machines)
    cluster("event", "create", "gala", "--grid", "1x1x500", "--timeout", "60s")
    return cluster, machines


def start(*machines):
    for machine in machines:
        machine.start()


def stop(*machines):
    for machine in machines:
        machine.stop()


def all_ready(*machines):
    return all(machine.is_ready() for machine in machines)


def get_ready(machines, hopeless):
    """Whether they were all ready at one look, which an election may undo before the next."""
    return within(PATIENCE_S, lambda: "ready" if all_ready(*machines) else hopeless()) == "ready"


def bring_up(*machines):
    start(*machines)
    eventually(lambda: all_ready(*machines), "their readiness")


def start_and_hear(*machines):
    """Returns once each answers operators, though it may never be ready."""
    start(*machines)
    eventually(lambda: all(re.search(HEARD, one.said()) for one in machines), "their starts")


def places_of(machines):
    return ",".join(machine.address for machine in machines)


def replace(cluster, new):
    new.flags = "--name", new.address
    start_and_hear(new)
    cluster("replace", "-g", 0, f"{new.place}={new.address}")


def recover(cluster, *words, **options):
    return cluster("recover", "-g", 0, *words, **options)


def loss_flags(cluster):
    return "--accept-loss", "--group-count", cluster.file.read_text().count("[[group]]")


def recover_with_loss(cluster, *words):
    refused = recover(cluster, *words, check=False)
    promise(refused.returncode == 1 and "--accept-loss" in refused.stderr, refused)
    return recover(cluster, *words, *loss_flags(cluster))


def move_by_recover(cluster, old, moving):
    """Those places are stopped, and go to site 2. Returns the group, which is ready."""
    group = [one.successor(site=2) if one.place in moving else one for one in old]
    for place in moving:
        old[place].lend()
    start_and_hear(*(one for one in group if one.name not in cluster.processes))
    done = recover(cluster, places_of(group))
    promise("Nothing was lost" in done.stdout, done)
    stop(*(old[place] for place in moving))
    for machine in group:
        machine.get_file()
    cluster.wait_ready()
    return group


def sell(cluster, seat=3):
    held = cluster.json("hold", "gala", "--buyer", 100, "--seats", "S1", 1, seat,
                        "--timeout", "60s")
    return cluster.json("buy", "gala", held["hold"], "--timeout", "60s")


def hold(cluster, seat=3, timeout="60s", **options):
    return cluster("hold", "gala", "--buyer", 200, "--seats", "S1", 1, seat, "--json",
                   "--timeout", timeout, check=False, **options)


def promise_the_sale(cluster):
    done = hold(cluster)
    promise("conflict" in done.stdout, f"the sale was lost: {done}")
