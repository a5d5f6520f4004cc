"""Slow TLS handshakes finish, stalled ones keep nobody out, and all fit the stated memory."""

import resource
import select
import socket
import ssl
import struct
from contextlib import suppress
from pathlib import Path

import scenario
from rig import Cluster
from scenario import PATIENCE_S, eventually, promise, system

CONNECTION_BYTES = 128 << 10  # As in docs/gateway.md.
HANDSHAKE = 22  # The type of a record.


class Gateway:
    def __init__(self, *flags):
        most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
        self.cluster = cluster = Cluster.up(1, 1)
        system("openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/CN=t",
               "-keyout", "tls.key", "-out", "tls.crt", capture_output=True)
        self.process = cluster.spawn(
            "gateway", "gateway", "--config", cluster.file, "--threads", 2, *flags,
            "--request-timeout-ms", 2000 * PATIENCE_S, "--call-timeout-ms", 1000 * PATIENCE_S,
            "--tls-cert", "tls.crt", "--tls-key", "tls.key")
        eventually(lambda: "listening" in Path(cluster.folder, "gateway.out").read_text())
        self.context = ssl.create_default_context(cafile="tls.crt")
        self.context.check_hostname = False
        self.token = (cluster.folder / "keys/sale.token").read_text().strip()

    def say(self, said=b""):
        peer = socket.socket()
        peer.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        peer.settimeout(PATIENCE_S)
        peer.connect(("127.0.0.1", 8080))
        with suppress(ConnectionError):
            peer.sendall(said)
        return peer

    def hello(self):
        """Without its record's header."""
        sent = ssl.MemoryBIO()
        with suppress(ssl.SSLWantReadError):
            self.context.wrap_bio(ssl.MemoryBIO(), sent).do_handshake()
        return sent.read()[5:]

    def greet(self):
        """A peer that has sent its hello."""
        peer = self.context.wrap_socket(self.say(), do_handshake_on_connect=False)
        peer.setblocking(False)
        with suppress(ssl.SSLWantReadError):
            peer.do_handshake()
        return peer

    def ask(self, peer, path="/v1/events"):
        """Finishes the handshake, and returns the status, or None if the peer is cut off."""
        peer.settimeout(PATIENCE_S)
        with suppress(OSError, ValueError):
            peer.do_handshake()
            peer.sendall(f"GET {path} HTTP/1.1\r\nHost: t\r\n"
                         f"Authorization: Bearer {self.token}\r\n\r\n".encode())
            return int(peer.recv(12)[9:])
        return None

    def catch_up(self):
        """Has each thread answer a new peer, and so take what the earlier peers have sent."""
        promise([self.ask(self.greet()) for _ in range(2)] == [200, 200], "a buyer is kept out")

    def peak_bytes(self):
        fields = Path(f"/proc/{self.process.pid}/status").read_text().split()
        return int(fields[fields.index("VmHWM:") + 1]) << 10


def record(content):
    return struct.pack(">BHH", HANDSHAKE, 0x301, len(content)) + content


def is_answered(peer):
    with suppress(ConnectionError):
        return peer.recv(1) == bytes([HANDSHAKE])
    return False


def test_a_pool_may_send_all_its_hellos_before_it_finishes_any():
    gateway = Gateway()
    pool = [gateway.greet() for _ in range(1400)]
    gateway.catch_up()
    statuses = [gateway.ask(peer, "/healthz") for peer in pool]
    promise(statuses == [200] * len(pool), f"{statuses.count(None)} were cut off")


def test_stalled_handshakes_hold_up_no_buyer():
    gateway = Gateway()
    kinds = [b"\x16\3\1", record(gateway.hello()), record(b"\1\2\0\0")]
    stalled = [[] for _ in kinds]
    for _ in range(20):
        for peers, said in zip(stalled, kinds):
            peers += [gateway.say(said) for _ in range(50)]
        gateway.catch_up()
    # No buyer has had to wait until one of these made way.
    waiting = select.poll()
    for peer in stalled[0] + stalled[1]:
        waiting.register(peer, select.POLLRDHUP)
    promise(not waiting.poll(0), "buyers waited for turns")


def test_returning_viewers_leave_a_new_buyer_its_connection():
    gateway = Gateway("--max-connections", 800)
    gateway.cluster("event", "create", "gala", "--grid", "1x1x1", "--timeout", "60s")
    viewers = [gateway.greet() for _ in range(800)]
    assert {gateway.ask(peer, "/v1/events/gala/changes/stream") for peer in viewers} == {200}
    buyer = gateway.greet()
    viewers += [gateway.greet() for _ in range(400)]
    gateway.catch_up()
    promise(gateway.ask(buyer) == 200, "the buyer was cut off")


def test_a_hello_may_come_slowly_in_several_records():
    gateway = Gateway()
    hello = gateway.hello()
    peer = gateway.say(record(hello[:100]))
    gateway.catch_up()
    peer.sendall(record(hello[100:]))
    promise(is_answered(peer), "it was cut off")


def test_a_hellos_record_may_come_in_pieces():
    gateway = Gateway()
    received, sent = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = gateway.context.wrap_bio(received, sent)
    with suppress(ssl.SSLWantReadError):
        client.do_handshake()
    peer = gateway.say()
    for size in (1, 3, 1, 2, 100, -1):
        peer.sendall(sent.read(size))
        gateway.catch_up()
    while True:
        try:
            client.write(b"GET /healthz HTTP/1.1\r\nHost: t\r\n\r\n")
            break
        except ssl.SSLWantReadError:
            promise(received.write(peer.recv(4096)) > 0, "it was cut off")
    peer.sendall(sent.read())
    while True:
        try:
            return promise(client.read(12) == b"HTTP/1.1 200", "it was not answered")
        except ssl.SSLWantReadError:
            promise(received.write(peer.recv(4096)) > 0, "it was cut off")


def with_more_ciphers(hello, count):
    """OpenSSL keeps a pointer for each two bytes of them."""
    at = 39 + hello[38]
    size = int.from_bytes(hello[at:at + 2], "big") + 2 * count
    body = hello[4:at] + size.to_bytes(2, "big") + b"\x13\1" * count + hello[at + 2:]
    return b"\1" + len(body).to_bytes(3, "big") + body


def test_the_largest_hellos_fit_a_connections_memory():
    gateway = Gateway()
    gateway.catch_up()
    warm = gateway.peak_bytes()
    sizes = (1000, 3700, 7800)
    hellos = [record(with_more_ciphers(gateway.hello(), count)) for count in sizes]
    taken = [hello for hello in hellos if is_answered(gateway.say(hello))]
    assert taken[:2] == hellos[:2], "a hello of up to 8 KiB is refused"
    peers = [gateway.say(taken[-1]) for _ in range(500)]
    assert all(map(is_answered, peers))
    each = (gateway.peak_bytes() - warm) // len(peers)
    print(f"{each >> 10} KiB each")
    promise(each < CONNECTION_BYTES, f"a hello of {len(taken[-1])} bytes takes {each}")


def test_stalled_readers_fit_the_stated_memory():
    gateway = Gateway()
    gateway.cluster("event", "create", "gala", "--grid", "100x50x50", "--timeout", "60s")
    assert gateway.ask(gateway.greet(), "/v1/events/gala/manifest") == 200
    warm = gateway.peak_bytes()
    readers = [gateway.greet() for _ in range(500)]
    assert {gateway.ask(peer, "/v1/events/gala/manifest") for peer in readers} == {200}
    gateway.catch_up()
    each = (gateway.peak_bytes() - warm) // len(readers)
    print(f"{each >> 10} KiB each")
    promise(each < CONNECTION_BYTES, f"a reader takes {each} bytes")


scenario.main()
