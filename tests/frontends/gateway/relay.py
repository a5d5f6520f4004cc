"""A relay in front of a gateway, which can lose requests and answers as a network does."""

import select
import socket
import socketserver
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from urllib.parse import urlsplit


class Relay(socketserver.ThreadingTCPServer):
    """Each rule is a part of a request's first line, and None turns it off."""

    daemon_threads = True
    block_on_close = False
    request_queue_size = socket.SOMAXCONN  # A browser opens more at once than the default.
    lose_request: bytes | None = None
    lose_answer: bytes | None = None

    def __init__(self, gateway_url: str) -> None:
        super().__init__(("127.0.0.1", 0), Link)
        self.gateway_url = gateway_url
        self.url = f"http://127.0.0.1:{self.server_address[1]}"


def applies(rule: bytes | None, request: bytes) -> bool:
    return rule is not None and rule in request.partition(b"\r\n")[0]


class Link(socketserver.BaseRequestHandler):
    server: Relay

    def handle(self) -> None:
        url = self.server.gateway_url
        address = ("127.0.0.1", urlsplit(url).port or 0)
        with suppress(OSError), socket.create_connection(address) as gateway:
            doomed = False
            while True:
                source = select.select([self.request, gateway], [], [])[0][0]
                data = source.recv(65536)
                if not data or url != self.server.gateway_url:
                    return
                if source is gateway:
                    if doomed:
                        return
                    self.request.sendall(data)
                    continue
                if applies(self.server.lose_request, data):
                    return
                doomed = doomed or applies(self.server.lose_answer, data)
                gateway.sendall(data)


@contextmanager
def relay_to(gateway_url: str) -> Iterator[Relay]:
    with Relay(gateway_url) as relay:
        threading.Thread(target=relay.serve_forever, daemon=True).start()
        try:
            yield relay
        finally:
            relay.shutdown()
