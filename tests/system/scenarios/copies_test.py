"""A gateway whose memory is put back as it was, as the restore of a machine's snapshot does."""

import os
import signal
import socket
import ssl
import time
from contextlib import contextmanager, suppress
from pathlib import Path

import scenario
from rig import Cluster
from scenario import eventually, promise, system

CHUNK = 1 << 20


class Snapshot:
    """The writable memory of an idle process."""

    def __init__(self, process):
        self.process, self.chunks = process, {}
        with self.frozen() as memory:
            for line in Path(f"/proc/{process.pid}/maps").read_text().splitlines():
                span, mode = line.split()[:2]
                start, end = (int(bound, 16) for bound in span.split("-"))
                for at in range(start, end, CHUNK) if mode == "rw-p" else ():
                    self.chunks[at] = os.pread(memory, min(end - at, CHUNK), at)

    def restore(self):
        with self.frozen() as memory:
            for at, saved in self.chunks.items():
                if os.pread(memory, len(saved), at) != saved:
                    os.pwrite(memory, saved, at)

    @contextmanager
    def frozen(self):
        def all_are(state):
            tasks = Path(f"/proc/{self.process.pid}/task").glob("*/status")
            return all(f"State:\t{state}" in task.read_text() for task in tasks)

        time.sleep(0.1)  # Registers are not saved, so each thread must be back in its wait.
        eventually(lambda: all_are("S"), "an idle process")
        self.process.send_signal(signal.SIGSTOP)
        eventually(lambda: all_are("T"), "a stopped process")
        with open(f"/proc/{self.process.pid}/mem", "r+b", buffering=0) as memory:
            yield memory.fileno()
        self.process.send_signal(signal.SIGCONT)


def seals_by_web_hosts(tap):
    """Each distinct datagram, with what gives its key and nonce."""
    seals = {}
    while True:
        try:
            packet = tap.recv(70000)
        except BlockingIOError:
            return seals
        datagram = packet[28:]
        if packet[9] == socket.IPPROTO_UDP and datagram[1] == 0:
            seals[datagram] = datagram[:28] + (datagram[-24:-16] if datagram[0] >= 128 else b"")


def test_a_restored_gateway_repeats_no_nonce_and_gives_each_caller_its_own_answer():
    cluster = Cluster.up(1, 3)
    cluster("event", "create", "gala", "--grid", "1x1x20")
    web = cluster.gateway()
    tap = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(0x800))
    tap.setblocking(False)
    seals = {}

    def hold(buyer, count):
        seals.update(seals_by_web_hosts(tap))
        status, held = web("POST", "/v1/events/gala/holds",
                           {"buyer": str(buyer), "best": {"count": count}})
        seals.update(seals_by_web_hosts(tap))
        promise(status == 201 and len(held["seats"]) == count, f"{count} seats: {held}")
        return held["hold"]

    holds = [hold(buyer, 1) for buyer in (10, 11, 12, 13)]  # Each thread has then had a call.
    snapshot = Snapshot(cluster.processes["gateway", 8080])
    # Another call, then the very same one for another caller.
    for buyer, count in ((2, 1), (3, 2), (2, 1)):
        holds.append(hold(buyer, count))
        snapshot.restore()
    time.sleep(1.5)  # The replicas then have only the stored results.
    holds.append(hold(2, 1))
    promise(len(set(holds)) == len(holds), f"two callers got one hold: {holds}")
    assert len(seals) >= len(holds)
    promise(len(set(seals.values())) == len(seals), "one key and nonce sealed two messages")


def server_random(port):
    """Of a TLS handshake's second message."""
    hello = ssl.MemoryBIO()
    with suppress(ssl.SSLWantReadError):
        ssl.create_default_context().wrap_bio(ssl.MemoryBIO(), hello).do_handshake()
    with suppress(ConnectionRefusedError), socket.create_connection(("127.0.0.1", port)) as link:
        link.sendall(hello.read())
        return link.recv(43, socket.MSG_WAITALL)[11:]


def test_a_restored_gateway_draws_new_tls_secrets():
    cluster = Cluster.up(1, 1)
    system("openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/CN=gateway",
           "-keyout", "key.pem", "-out", "cert.pem")
    gateway = cluster.spawn("gateway", "gateway", "--config", cluster.file, "--port", 8443,
                            "--threads", 1, "--tls-cert", "cert.pem", "--tls-key", "key.pem")
    eventually(lambda: server_random(8443), "the gateway")
    snapshot = Snapshot(gateway)
    first = server_random(8443)
    snapshot.restore()
    second = server_random(8443)
    assert first and second
    promise(first != second, "two handshakes had the same random bytes")


scenario.main()
