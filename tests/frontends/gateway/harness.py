"""A real cluster on loopback, its gateways, and a caller that holds them to openapi.yaml."""

import gzip
import http.client
import json
import os
import signal
import socket
import ssl
import subprocess
import tempfile
import time
import unittest
import uuid
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import IO, Any
from urllib.parse import urlsplit

import contract

BIN = Path(os.environ.get("TESSERA_BIN", contract.ROOT / "build/bin"))
# Generous, because sanitized builds on a busy machine run these too.
PATIENCE_S = 60


def parse(text: str | bytes) -> Any:
    """The gateway writes members as they come, so nothing but this would show a repeated name."""
    def only_once(members: list[tuple[str, Any]]) -> dict[str, Any]:
        assert len(dict(members)) == len(members), f"a name is given twice in {text!r}"
        return dict(members)
    return json.loads(text, object_pairs_hook=only_once)


def tessera(*arguments: Any, check: bool = True) -> "subprocess.CompletedProcess[str]":
    command = [str(part) for part in (BIN / "tessera", *arguments)]
    done = subprocess.run(command, capture_output=True, text=True, timeout=300)
    assert done.returncode == 0 or (done.returncode > 0 and not check), done.stdout + done.stderr
    return done


def eventually(condition: Callable[[], Any]) -> Any:
    deadline = time.monotonic() + PATIENCE_S
    while not (result := condition()):
        assert time.monotonic() < deadline, "the condition never came true"
        time.sleep(0.05)
    return result


def thread_states(pid: int) -> set[str]:
    """The letters of proc(5), and "?" for a thread that ended during the look."""
    try:
        tasks = list(Path(f"/proc/{pid}/task").iterdir())
    except OSError:
        return set()
    try:
        return {(task / "stat").read_text().rpartition(")")[2].split()[0] for task in tasks}
    except OSError:
        return {"?"}


def has_ended(pid: int) -> bool:
    return thread_states(pid) <= {"Z"}


def send_signal(pid: int, number: int) -> None:
    """Each thread of a process stops or dies in its own time, so this waits for all."""
    assert not has_ended(pid), f"process {pid} has ended by itself"
    os.kill(pid, number)
    if number == signal.SIGSTOP:
        eventually(lambda: thread_states(pid) == {"T"})
    elif number == signal.SIGKILL:
        eventually(lambda: has_ended(pid))


def pid_in(file: Path) -> int:
    return int(file.read_text().split()[0])


def assert_all_run(folder: Path) -> None:
    """A test that ends one of a cluster's processes removes its file in run/."""
    for file in folder.glob("run/*.pid"):
        log = folder / f"logs/{file.stem}.log"
        assert not has_ended(pid_in(file)), (
            f"{file.stem} has ended by itself:\n{log.read_text(errors='replace')[-4000:]}")


def cluster_up(folder: Path, *flags: Any) -> None:
    assert_all_run(folder)
    tessera("cluster", "up", folder, "--gateway-port", 0, *flags)


def cluster_down(folder: Path) -> None:
    try:
        assert_all_run(folder)
    finally:
        tessera("cluster", "down", folder)


def seats(*numbers: int, row: str = "A", section: str = "Stalls") -> list[dict[str, str]]:
    return [{"section": section, "row": row, "seat": str(number)} for number in numbers]


def small_manifest(**terms: Any) -> dict[str, Any]:
    row = [str(number) for number in range(1, 11)]
    rows = [{"label": label, "tier": "full", "seats": row} for label in "AB"]
    return {
        "tiers": [{"name": "full", "price": 5000}, {"name": "cheap", "price": 2000}],
        "sections": [{"name": "Stalls", "rows": rows}],
        "pools": [{"name": "Floor", "tier": "cheap", "capacity": 1000}],
        "terms": terms,
    }


@dataclass
class Answer:
    status: int
    headers: http.client.HTTPMessage
    text: bytes
    body: Any

    def __getitem__(self, field: str) -> Any:
        assert field in self.body, self.text
        return self.body[field]

    @property
    def problem(self) -> tuple[int, str, str]:
        return self.status, self["code"], self["outcome"]


def read_answer(connection: http.client.HTTPConnection, method: str, path: str,
                body: Any) -> Answer:
    response = connection.getresponse()
    text = response.read()
    if response.headers["Content-Encoding"] == "gzip":
        text = gzip.decompress(text)
    content_type = response.headers["Content-Type"]
    got = text.decode() if content_type.startswith("text/plain") else parse(text)
    contract.check(method, path, body, response.status, content_type, got)
    return Answer(response.status, response.headers, text, got)


@dataclass
class Caller:
    url: str
    token: str | None
    tls: ssl.SSLContext | None = None

    def connect(self) -> http.client.HTTPConnection:
        host = urlsplit(self.url).netloc
        if self.tls:
            return http.client.HTTPSConnection(host, timeout=PATIENCE_S, context=self.tls)
        return http.client.HTTPConnection(host, timeout=PATIENCE_S)

    def headers(self) -> dict[str, str]:
        return {"Authorization": f"Bearer {self.token}"} if self.token else {}

    def call(self, method: str, path: str, body: Any = None, key: str | None = None) -> Answer:
        headers = self.headers() | ({} if key is None else {"Idempotency-Key": key})
        sent = json.dumps(body) if isinstance(body, dict) else body
        with closing(self.connect()) as connection:
            connection.request(method, path, sent, headers)
            return read_answer(connection, method, path, body)

    def get(self, path: str) -> Answer:
        return self.call("GET", path)

    def post(self, path: str, body: Any = None, key: str | None = None) -> Answer:
        return self.call("POST", path, body, key)

    def batch(self, items: list[Any]) -> list[dict[str, Any]]:
        """The answer's lines, in the items' order. An item that is text is sent as it is."""
        sent = "\n".join(item if isinstance(item, str) else json.dumps(item) for item in items)
        with closing(self.connect()) as connection:
            connection.request("POST", "/v1/batch", sent, self.headers())
            response = connection.getresponse()
            assert response.headers["Content-Type"] == "application/x-ndjson", response.read()
            lines = [parse(line) for line in response]
        contract.succeeded.add(("batch", str(response.status)))
        for line in lines:
            contract.validate(line | {"body": {}}, {"$ref": "#/components/schemas/BatchAnswer"})
        return sorted(lines, key=lambda line: int(line["item"]))

    def metrics(self) -> dict[str, float]:
        """By name and labels, as they are written."""
        lines = self.get("/metrics").body.splitlines()
        samples = (line.rpartition(" ") for line in lines if not line.startswith("#"))
        return {name: float(value) for name, _, value in samples}

    @contextmanager
    def stream(self, path: str, last_id: str | None = None) -> Iterator[Iterator[dict[str, Any]]]:
        """Yields the server-sent messages that have data."""
        with closing(self.connect()) as connection:
            resume = {} if last_id is None else {"Last-Event-ID": last_id}
            connection.request("GET", path, headers=self.headers() | resume)
            with connection.getresponse() as response:
                assert response.headers["Content-Type"] == "text/event-stream", response.read()
                assert response.headers["Tessera-Cluster"] and response.headers["Tessera-Group"]
                item = "Offer" if "/offers/" in path else "Change"
                contract.succeeded.add((f"stream{item}s", str(response.status)))
                yield read_messages(response, item)


def connect(caller: Caller) -> socket.socket:
    return socket.create_connection(("127.0.0.1", urlsplit(caller.url).port or 0), PATIENCE_S)


def read_messages(response: http.client.HTTPResponse,
                  item: str = "Change") -> Iterator[dict[str, Any]]:
    message: dict[str, Any] = {}
    for line in response:
        if line != b"\n":
            name, _, value = line.decode().rstrip("\n").partition(": ")
            message[name] = parse(value) if name == "data" else value
            continue
        if "data" in message:
            schema = "Problem" if "event" in message else item
            contract.validate(message["data"], {"$ref": f"#/components/schemas/{schema}"})
            yield message
        message = {}


class Gateway(subprocess.Popen[str]):
    """Knows which exit codes the signals that found it running can explain."""

    explained: tuple[int, ...] = ()

    def send_signal(self, sig: int) -> None:
        if self.poll() is None and sig in (signal.SIGTERM, signal.SIGINT, signal.SIGKILL):
            self.explained += (-sig if sig == signal.SIGKILL else 0,)
        super().send_signal(sig)


class ClusterTest(unittest.TestCase):
    """One `tessera cluster up` for all the tests of a class."""

    shape = ["--groups", "1", "--replicas", "3"]
    folder: Path
    sale: Caller
    operator: Caller

    @classmethod
    def setUpClass(cls) -> None:
        # Not /tmp, which may be a file system without direct writes.
        scratch = cls.enterClassContext(tempfile.TemporaryDirectory(dir=BIN.parent))
        cls.folder = Path(scratch) / "cluster"
        cls.addClassCleanup(cluster_down, cls.folder)
        cluster_up(cls.folder, *cls.shape)
        url = (cls.folder / "gateway.url").read_text().strip()
        cls.sale = Caller(url, (cls.folder / "keys/sale.token").read_text().strip())
        cls.operator = Caller(url, (cls.folder / "keys/operator.token").read_text().strip())

    def create(self, manifest: Any = None, **more: Any) -> str:
        """Returns the new event's path."""
        body = {"name": str(uuid.uuid4()), "manifest": manifest or small_manifest(), **more}
        return f"/v1/events/{self.operator.post('/v1/events', body)['event']}"

    def add_new(self, path: str, places: Any) -> Answer:
        dry = self.operator.post(f"{path}?only_new=true&dry_run=true", places)
        return self.operator.post(f"{path}?only_new=true&confirm={dry['confirmation']}", places)

    def publish(self, event: str) -> Path:
        """Writes a file for --public-events, as Notepad would."""
        file = self.folder / "public.txt"
        file.write_bytes(f"\ufeff{event.rpartition('/')[2]}  # Tonight\r\n\r\n".encode())
        return file

    def gateway_command(self, *flags: Any, config: Any = None, threads: int = 2) -> list[Any]:
        config = config or self.folder / "cluster.toml"
        return ["gateway", "-c", config, "--threads", threads, *flags]

    @contextmanager
    def gateway(self, *flags: Any, limit: str | None = None, errors: IO[str] | None = None,
                **more: Any) -> Iterator[tuple[Caller, "subprocess.Popen[str]"]]:
        """Another gateway. It must run until it is told to stop, and then stop cleanly."""
        command = [BIN / "tessera", *self.gateway_command("--port", 0, *flags, **more)]
        command = ["prlimit", limit, *command] if limit else command
        with Gateway(list(map(str, command)), stdout=subprocess.PIPE, stderr=errors,
                     text=True) as child:
            assert child.stdout
            try:
                yield Caller(child.stdout.readline().split()[-1], self.sale.token), child
            finally:
                child.terminate()
        self.assertIn(child.returncode, child.explained, "the gateway ended by itself")

    def make_certificate(self) -> tuple[list[Any], ssl.SSLContext]:
        """A gateway's flags for TLS, and a context that trusts it."""
        key, certificate = self.folder / "tls.key", self.folder / "tls.crt"
        subprocess.run(["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/CN=t",
                        "-addext", "subjectAltName=IP:127.0.0.1", "-keyout", str(key), "-out",
                        str(certificate)], check=True, capture_output=True)
        flags = ["--tls-cert", certificate, "--tls-key", key]
        return flags, ssl.create_default_context(cafile=certificate)

    def signal_replica(self, group: int, replica: int, number: int) -> None:
        file = self.folder / f"run/g{group}-r{replica}.pid"
        send_signal(pid_in(file), number)
        if number == signal.SIGKILL:
            file.unlink()

    def kill_leader(self, group: int) -> None:
        def leaders() -> list[int]:
            leader = self.operator.get("/v1/cluster")["groups"][group]["leader"]
            return [] if leader is None else [leader]

        self.signal_replica(group, eventually(leaders)[0], signal.SIGKILL)
