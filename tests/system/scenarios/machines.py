"""Machines that each have an address, a cluster file, disks and a memory of their own."""

import os
import shutil
import signal
from pathlib import Path

from rig import PROGRAM, Cluster, Web, ip_of, port_of, tessera
from scenario import PATIENCE_S, eventually, within


class Machine:
    """The host of one place of group 0. Another site gives the place another address."""

    def __init__(self, cluster, place, site=1, name=None):
        self.cluster, self.place = cluster, place
        self.program = PROGRAM
        self.name = name or f"site{site}-r{place}"
        self.ip, self.port = ip_of(0, place, site), port_of(0, place, site)
        self.address = f"{self.ip}:{self.port}"
        self.home = Path(self.name).absolute()
        self.data, self.marks = self.home / "data", self.home / "marks"
        self.memory = Path("/dev/shm", self.name)
        self.home.mkdir()
        (self.home / "keys").symlink_to(cluster.folder / "keys")
        self.get_file()

    def get_file(self):
        shutil.copy(self.cluster.file, self.home / "draft")
        os.rename(self.home / "draft", self.home / "cluster.toml")

    def words(self, command):
        """What `unshare` takes to run the command here."""
        self.memory.mkdir(exist_ok=True)
        return ("--mount", "sh", "-c", 'mount --bind "$0" /dev/shm && exec "$@"', self.memory,
                self.program, command, "--config", self.home / "cluster.toml", "--group", 0,
                "--replica", self.place, "--data", self.data, "--marks", self.marks)

    def __call__(self, command, *flags, **options):
        return tessera(*self.words(command), *flags, program="unshare", **options)

    def start(self):
        process = self.cluster.spawn(self.name, *self.words("serve"), program="unshare",
                                     serves=True)
        self.cluster.processes[self.name] = process
        return process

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
        return (self.cluster.folder / f"{self.name}.out").read_text(errors="replace")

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

    def copy(self, site):
        """Returns a new machine with a copy of the data, and lists it in the operator's file."""
        new = Machine(self.cluster, self.place, site, f"copy-of-{self.name}")
        shutil.copytree(self.data, new.data)
        file = self.cluster.file
        file.write_text(file.read_text().replace(self.address, new.address))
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


def sell(cluster, seat=3):
    held = cluster.json("hold", "gala", "--buyer", 100, "--seats", "S1", 1, seat,
                        "--timeout", "60s")
    return cluster.json("buy", "gala", held["hold"], "--timeout", "60s")


def hold(cluster, seat=3, timeout="60s"):
    return cluster("hold", "gala", "--buyer", 200, "--seats", "S1", 1, seat, "--json",
                   "--timeout", timeout, check=False)
