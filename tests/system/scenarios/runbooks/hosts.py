"""Machines whose power can be cut, and whose programs can be ended between two syncs."""

import os
import shutil
import subprocess
from pathlib import Path

from machines import Machine
from rig import ip_of, port_of
from scenario import BIN, eventually, system

DISK_BYTES = 1 << 30


def frail(folder, syncs=None):
    """The environment of a process on frail_disk/preload.cpp."""
    limit = {} if syncs is None else {"FRAIL_DISK_SYNCS": str(syncs)}
    return os.environ | limit | {"LD_PRELOAD": str(BIN / "libfrail_disk.so"),
                                 "FRAIL_DISK": str(folder)}


def files_in(folder):
    """Its replica may be running, so some may be gone already."""
    return sorted(Path(parent, name) for parent, _, names in os.walk(folder) for name in names)


class Host(Machine):
    """A replica holds back its own writes until it syncs them, so any kill loses those."""

    def __init__(self, cluster, place, name, network, sync_ms):
        super().__init__(cluster, place, name=name)
        self.network, self.sync_ms = network, sync_ms
        self.ip, self.port = ip_of(network, place), port_of(network, place)
        self.address = f"{self.ip}:{self.port}"
        self.mount_disk()
        self.unsynced, self.hung = self.home / "unsynced", self.home / "hung"
        self.unsynced.mkdir()
        self.stopped_cleanly = False

    def mount_disk(self):
        """In memory, so that seeds side by side do not wait for each other's syncs."""
        system("mount", "-t", "tmpfs", "-o", f"size={DISK_BYTES}", "disk", self.home)
        (self.home / "keys").symlink_to(self.cluster.folder / "keys")
        self.get_file()

    def leave_room(self, room=DISK_BYTES):
        """It fails if the replica has just taken more than that."""
        def resize():
            size = shutil.disk_usage(self.home).used + room
            return subprocess.call(["mount", "-o", f"remount,size={size}", "--options-mode",
                                    "ignore", self.home], stderr=subprocess.DEVNULL) == 0
        eventually(resize, "a disk of another size")

    def scrap(self):
        system("umount", "--lazy", self.home)

    def __repr__(self):
        return self.name

    def start(self, syncs=None):
        self.spawn(*self.words("serve"), *self.flags, "--hold-unsynced-writes", "--allow-faults",
                   "--sync-delay-ms", self.sync_ms, env=frail(self.home, syncs))

    @property
    def process(self):
        """None once the test has stopped it."""
        return self.cluster.processes.get(self.name)

    def runs(self):
        return self.process is not None and self.process.poll() is None

    def last_words(self):
        return self.said().strip().rpartition("\n")[2]

    def write(self, file, content):
        """As `cp` does: in place, and only into memory."""
        file.parent.mkdir(parents=True, exist_ok=True)
        file.write_bytes(content)
        link = self.unsynced / str(file.stat().st_ino)
        if not link.exists():
            os.link(file, link)

    def receive(self, files):
        self.data.mkdir(exist_ok=True)
        for name, content in files.items():
            self.write(self.data / name, content)

    def has_unsynced_copy(self):
        return any((self.unsynced / str(file.stat().st_ino)).exists()
                   for top in ("segments", "state") for file in files_in(self.data / top))

    def cut_power(self, rng):
        """Of each copied file that nobody has synced, a part is left, or nothing."""
        self.reboot()
        for link in sorted(self.unsynced.iterdir()):
            os.truncate(link, rng.choice((0, rng.randint(0, link.stat().st_size))))
            link.unlink()

    def write_back(self):
        """What the kernel does by itself, given time."""
        for link in self.unsynced.iterdir():
            link.unlink(missing_ok=True)

    def empty(self):
        shutil.rmtree(self.data, ignore_errors=True)
        for link in self.unsynced.iterdir():
            if link.stat().st_nlink == 1:
                link.unlink()
