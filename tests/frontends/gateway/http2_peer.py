"""An HTTP/2 connection that does exactly what a test tells it."""

import json
from dataclasses import dataclass, field
from typing import Any

import h2.config  # type: ignore[import]
import h2.connection  # type: ignore[import]
import h2.events  # type: ignore[import]
import h2.settings  # type: ignore[import]

from harness import Caller, connect


@dataclass
class Stream:
    number: int
    headers: dict[str, str] = field(default_factory=dict)
    text: bytes = b""
    ended: bool = False
    reset: int | None = None

    @property
    def status(self) -> int:
        return int(self.headers.get(":status", 0))

    @property
    def problem(self) -> tuple[int, str]:
        return self.status, json.loads(self.text)["code"]


class Peer:
    def __init__(self, caller: Caller, window: int | None = None) -> None:
        self.caller, self.socket = caller, connect(caller)
        if caller.tls:
            self.socket = caller.tls.wrap_socket(self.socket, server_hostname="127.0.0.1")
        self.state = h2.connection.H2Connection(h2.config.H2Configuration(header_encoding="utf-8"))
        self.streams: dict[int, Stream] = {}
        self.last_taken: int | None = None  # By the gateway's GOAWAY.
        self.state.initiate_connection()
        self.state.increment_flow_control_window(1 << 30)
        if window is not None:
            self.state.update_settings({h2.settings.SettingCodes.INITIAL_WINDOW_SIZE: window})

    def close(self) -> None:
        self.socket.close()

    def ask(self, method: str, path: str, body: Any = None, end: bool = True,
            headers: dict[str, str] | None = None) -> Stream:
        """The request leaves with the next `flush` or `wait`."""
        number = self.state.get_next_available_stream_id()
        head = {":method": method, ":scheme": "http", ":authority": "t", ":path": path}
        fields = head | self.caller.headers() | (headers or {})
        self.state.send_headers(number, list(fields.items()), end_stream=end and body is None)
        data = json.dumps(body).encode() if isinstance(body, dict) else body or b""
        for at in range(0, len(data), 16384):
            self.state.send_data(number, data[at:at + 16384], end and at + 16384 >= len(data))
        return self.streams.setdefault(number, Stream(number))

    def flush(self) -> None:
        self.socket.sendall(self.state.data_to_send())

    def hear(self) -> bool:
        """Reads once. False at the connection's end."""
        self.flush()
        data = self.socket.recv(1 << 20)
        for event in self.state.receive_data(data):
            stream = self.streams.get(getattr(event, "stream_id", 0), Stream(0))
            if isinstance(event, (h2.events.ResponseReceived,
                                  h2.events.InformationalResponseReceived)):
                stream.headers = dict(event.headers)
            elif isinstance(event, h2.events.DataReceived):
                stream.text += event.data
            elif isinstance(event, (h2.events.StreamEnded, h2.events.StreamReset)):
                stream.ended, stream.reset = True, getattr(event, "error_code", None)
            elif isinstance(event, h2.events.ConnectionTerminated):
                self.last_taken = event.last_stream_id
        return bool(data)

    def wait(self, stream: Stream, text: bytes | None = None) -> Stream:
        """For its end, or for that text."""
        while not (stream.ended if text is None else text in stream.text):
            assert self.hear(), "the connection has ended"
        return stream

    def call(self, *arguments: Any, **more: Any) -> Stream:
        return self.wait(self.ask(*arguments, **more))
