"""Clusters, gateways and commands, as the separate processes that an operator would run."""

import http.client
import json
import os
import signal
import subprocess
import tomllib
from contextlib import closing
from pathlib import Path

from exits import CRASHES, Server
from scenario import BIN, PATIENCE_S, ROOT, eventually, system

PROGRAM = BIN / "tessera"
# What a replica logs once it answers operators.
HEARD = "serving|fenced|a new group begins|stopped answering"
SMALL = {"warm_bytes": 0, "log_bytes": 64 << 20, "priority": 0}


def tessera(*words, check=True, timeout=3 * PATIENCE_S, program=PROGRAM, **options):
    done = subprocess.run([program, *map(str, words)], capture_output=True, text=True,
                          timeout=timeout, **options)
    fine = done.returncode == 0 if check else done.returncode not in CRASHES
    assert fine, (words, done.returncode, done.stdout, done.stderr)
    return done


def settings(**changed):
    return [word for pair in (SMALL | changed).items() for word in ("--set", "%s=%s" % pair)]


def ip_of(group, replica, site=1):
    return f"127.{site}.{group}.{replica + 1}"


def port_of(group, replica, site=1):
    """Its peers' port is the next, and its HTTP port, on 127.0.0.1, the one after."""
    return 10000 * site + 100 * group + 10 * replica


def addresses(group, replicas, site=1):
    return ",".join(f"{ip_of(group, replica, site)}:{port_of(group, replica, site)}"
                    for replica in range(replicas))


def drop(*rules):
    """Replaces the firewall. Each rule is an nftables match for packets to drop on arrival."""
    chain = "".join(f"{rule} drop\n" for rule in rules)
    system("nft", "-f", "-", input="flush ruleset\ntable ip faults {\nchain in {\n"
           f"type filter hook input priority 0;\n{chain}}}\n}}\n")


def files_under(tops):
    return [path for top in tops for path in top.rglob("*") if path.is_file()]


def image_of(*tops):
    return {path: path.read_bytes() for path in files_under(tops)}


def roll_back(image, *tops):
    """Writes in place, as the snapshot of a volume does, so that the mark is believed."""
    for path in set(files_under(tops)) - set(image):
        path.unlink()
    for path, content in image.items():
        with open(os.open(path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
            file.write(content)
            if path.stat().st_size > len(content):
                file.truncate()


class Cluster:
    """A cluster's folder. Replicas are named by (group, replica), and each has its own address."""

    def __init__(self, folder="cluster"):
        self.folder = Path(folder).absolute()
        self.file = self.folder / "cluster.toml"
        self.processes = {}

    @classmethod
    def init(cls, groups=1, replicas=3, folder="cluster", site=1, flags=(), **changed):
        lists = [word for group in range(groups)
                 for word in ("--group", addresses(group, replicas, site))]
        tessera("init", folder, *lists, *flags, *settings(**changed))
        return cls(folder)

    @classmethod
    def up(cls, *shape, **more):
        cluster = cls.init(*shape, **more)
        cluster.start_all()
        return cluster

    def __call__(self, *words, file=None, **options):
        """Runs a command. It must succeed, unless `check` is false."""
        return tessera(*words, "--config", file or self.file, **options)

    def json(self, *words, **options):
        return json.loads(self(*words, "--json", **options).stdout)

    def groups(self):
        listed = tomllib.loads(self.file.read_text())["group"]
        return [group.get("replicas", []) for group in listed]

    def data(self, group, replica):
        return self.folder / f"g{group}-r{replica}"

    def marks(self, group, replica):
        return self.folder / f"marks-g{group}-r{replica}"

    def spawn(self, name, *words, prefix=(), program=PROGRAM, serves=False, **options):
        kind = Server if serves or words[0] in ("serve", "gateway") else subprocess.Popen
        with open(self.folder / f"{name}.out", "ab") as log:
            return kind([str(word) for word in (*prefix, program, *words)],
                        **{"stdout": log, "stderr": log} | options)

    def start(self, group, replica, *flags, file=None, **options):
        self.processes[group, replica] = self.spawn(
            f"g{group}-r{replica}", "serve", "--config", file or self.file, "--group", group,
            "--replica", replica, "--data", self.data(group, replica),
            "--marks", self.marks(group, replica), *flags, **options)
        return self.processes[group, replica]

    def start_all(self, *flags, wait=True):
        """Starts the replicas that are not running."""
        for group, names in enumerate(self.groups()):
            for replica in range(len(names)):
                if (group, replica) not in self.processes:
                    self.start(group, replica, *flags)
        if wait:
            self.wait_ready()

    def wait_ready(self):
        eventually(lambda: self("status", check=False).returncode == 0, "all replicas")

    def status(self):
        return self.json("status", check=False)["replicas"]

    def leader(self, group=0):
        return eventually(lambda: [one["replica"] for one in self.status() if one["group"] == group
                                   and one.get("role") == "leader"], "a leader")[0]

    def stop(self, *keys, how=signal.SIGKILL):
        """Stops these processes, or all. Returns their exit codes."""
        chosen = [self.processes.pop(key) for key in keys or list(self.processes)]
        for process in chosen:
            process.send_signal(how)
        return [process.wait(PATIENCE_S) for process in chosen]

    def log(self, group, replica):
        return (self.folder / f"g{group}-r{replica}.out").read_text(errors="replace")

    def sell(self, event, buyer, *places, **options):
        """Holds the places, given as `hold`'s flags, and buys them. Returns the order."""
        held = self.json("hold", event, "--buyer", buyer, *places or ("--best", 1), **options)
        return self.json("buy", event, held["hold"], "--reference", f"buyer-{buyer}", **options)

    def on_sale(self, seconds, rate):
        """Starts a small on-sale. Returns a function that awaits its report."""
        def applied():
            return sum(one.get("requests_applied", 0) for one in self.status())

        def report():
            bench.wait(seconds + 3 * PATIENCE_S)
            return json.loads(Path("report.json").read_text())

        before = applied()
        bench = self.spawn(
            "bench", "bench", ROOT / "workloads/onsale.toml", "--config", self.file, "--rate", rate,
            "--set", f"duration_s={seconds}", "--set", "inventory.events=20", "--set", "clients=4",
            "--timeout", 30, "--report", "report.json")
        eventually(lambda: applied() > before + 5 * rate, "the load")
        return report

    def gateway(self, *flags, port=8080, file=None, **options):
        self.processes["gateway", port] = self.spawn(
            f"gateway-{port}", "gateway", "--config", file or self.file, "--port", port,
            "--threads", 2, *flags, **options)
        web = Web(port, (self.folder / "keys/operator.token").read_text().strip())
        eventually(lambda: web("GET", "/healthz")[0] == 200, "the gateway")
        return web


class Web:
    """Calls a gateway, or a replica's HTTP port. A status of 0 means that no answer came."""

    def __init__(self, port, token="", host="127.0.0.1"):
        self.port, self.token, self.host = port, token, host
        self.last_headers = {}

    def raw(self, method, path, body=None, key=None, timeout=PATIENCE_S):
        headers = {"Authorization": f"Bearer {self.token}"}
        if key is not None:
            headers["Idempotency-Key"] = key
        try:
            with closing(http.client.HTTPConnection(self.host, self.port, timeout=timeout)) as link:
                link.request(method, path, json.dumps(body) if isinstance(body, dict) else body,
                             headers)
                answer = link.getresponse()
                self.last_headers = answer.headers
                return answer.status, answer.read()
        except (OSError, http.client.HTTPException):
            return 0, b""

    def __call__(self, *words, **options):
        status, body = self.raw(*words, **options)
        return status, json.loads(body) if body.startswith(b"{") else body.decode()
