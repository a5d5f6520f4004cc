"""One group of replicas on this machine, which a script starts and stops one by one."""

import os
import re
import subprocess
import sys
import time
import tomllib
import urllib.request
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
TESSERA = Path(os.environ.get("TESSERA", ROOT / "build/bin/tessera"))
ONE_GROUP = ["inventory.events=80", "users=8000000", "clients=16"]
REPLICAS = 5
CORES_EACH = 4
LONGEST_START_S = 120


class Group:
    """Five replicas with the default settings, which `cluster up` would lower."""

    def __init__(self, folder: Path, settings: list[str]) -> None:
        self.folder = folder
        self.config = folder / "cluster.toml"
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        # Keeps the marks out of the machine's own state directory.
        self.environment = {**os.environ, "XDG_STATE_HOME": str(folder.parent / "home")}
        defaults = [f"log_bytes={1024 << 20}", f"warm_bytes={1792 << 20}"]
        flags = ["--gateway-port=0", *(f"--set={setting}" for setting in defaults + settings)]
        try:
            subprocess.run([TESSERA, "cluster", "up", folder, *flags], check=True,
                           stdout=subprocess.DEVNULL, env=self.environment)
        finally:
            subprocess.run([TESSERA, "cluster", "down", folder], stdout=subprocess.DEVNULL)
        self.addresses = tomllib.loads(self.config.read_text())["group"][0]["replicas"]

    def start(self, replica: int, cores: str | None = None) -> None:
        command = ["taskset", "-c", cores] if cores else []
        command += [str(TESSERA), "serve", "-c", str(self.config), "-g", "0", "-r", str(replica)]
        with open(self.log_of(replica), "ab") as log:
            self.processes[replica] = subprocess.Popen(command, stderr=log, env=self.environment)

    def start_successor(self, replica: int) -> str:
        """Starts it on the same port of another address, and returns that."""
        name: str = self.addresses[replica].replace("127.0.", "127.1.")
        home = self.folder / f"successor-{replica}"
        command = [str(TESSERA), "serve", "-c", str(self.config), "-g", "0", "-r", str(replica),
                   f"--name={name}", f"--data={home}/data", f"--marks={home}/marks", "--http=off"]
        with open(self.log_of(REPLICAS + replica), "ab") as log:
            self.processes[REPLICAS + replica] = subprocess.Popen(command, stderr=log,
                                                                  env=self.environment)
        return name

    def log_of(self, replica: int) -> Path:
        return self.folder / f"logs/g0-r{replica}.log"

    def stop(self, replica: int) -> None:
        process = self.processes.pop(replica)
        process.terminate()
        process.wait()

    def close(self) -> None:
        for process in self.processes.values():
            process.kill()
            process.wait()

    def await_ready(self, replica: int) -> None:
        host, port = self.addresses[replica].split(":")
        deadline = time.monotonic() + LONGEST_START_S
        while time.monotonic() < deadline:
            try:
                with urllib.request.urlopen(f"http://{host}:{int(port) + 2}/readyz", timeout=5):
                    return
            except OSError:
                time.sleep(0.02)
        sys.exit(f"Replica {replica} did not become ready")


def cores_of(replica: int) -> str | None:
    """The load generator counts as the replica after the last, and gets all that are left."""
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) < (REPLICAS + 1) * CORES_EACH:
        return None
    own = cores[replica * CORES_EACH:]
    return ",".join(map(str, own[:CORES_EACH] if replica < REPLICAS else own))


def drop_from_cache(folder: Path) -> int:
    """Returns the bytes of the state's files."""
    files = [path for path in (folder / "state").rglob("*") if path.is_file()]
    for path in files:
        with open(path, "rb") as file:
            os.fsync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    return sum(path.stat().st_size for path in files)


def a_follower(group: Group) -> int:
    roles = [re.findall(r"(\w+) in term", group.log_of(at).read_text()) for at in range(REPLICAS)]
    return next(at for at in range(REPLICAS) if roles[at][-1:] != ["leader"])


def start_bench(group: Group, workload: str, thousands: int, keys: list[str],
                report: Path) -> subprocess.Popen[str]:
    cores = cores_of(REPLICAS)
    command = ["taskset", "-c", cores] if cores else []
    command += [str(TESSERA), "bench", f"{ROOT}/workloads/{workload}", f"--config={group.config}"]
    command += [f"--set={key}" for key in keys]
    command += [f"--rate={thousands}000", f"--report={report}", "--progress", "--timeout=15"]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def await_second(bench: subprocess.Popen[str], wanted: float) -> None:
    assert bench.stdout
    for line in bench.stdout:
        if (second := re.match(r"\s*([\d.]+) s", line)) and float(second[1]) >= wanted:
            break
