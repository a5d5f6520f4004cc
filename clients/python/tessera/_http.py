"""One HTTP/1.1 exchange on an asyncio connection. The library h11 speaks the protocol."""

import asyncio
import gzip
import json
import zlib
from collections.abc import AsyncIterator, Mapping

import h11

from ._errors import Trouble

# What a connection or a peer that is no gateway can cause.
BROKEN = (OSError, EOFError, ValueError, LookupError, TypeError, h11.ProtocolError, zlib.error)
PIECE_BYTES = 1 << 18


class Response:
    """Each step fails once the connection has been still for `silence` seconds."""

    def __init__(self, reader: asyncio.StreamReader, silence: float) -> None:
        self.status = 0
        self.headers: dict[str, str] = {}
        self._reader = reader
        self._silence = silence
        self._http = h11.Connection(h11.CLIENT)

    async def ask(self, writer: asyncio.StreamWriter, method: str, target: str,
                  headers: Mapping[str, str], body: bytes) -> None:
        """Sends the request, and reads the head of its answer."""
        fields = [(name.encode(), value.strip(" \t").encode()) for name, value in headers.items()]
        fields.append((b"Content-Length", b"%d" % len(body)))
        events = (h11.Request(method=method, target=target, headers=fields), h11.Data(body),
                  h11.EndOfMessage())
        data = b"".join([self._http.send(event) or b"" for event in events])
        for at in range(0, len(data), PIECE_BYTES):
            if at > 0:
                async with asyncio.timeout(self._silence):
                    await writer.drain()
            writer.write(data[at:at + PIECE_BYTES])
        while not isinstance(head := await self._next_event(), h11.Response):
            pass  # Such as "100 Continue".
        self.status = head.status_code
        self.headers = {name.decode(): value.decode("latin-1") for name, value in head.headers}

    @property
    def type(self) -> str:
        return self.headers.get("content-type", "")

    @property
    def reusable(self) -> bool:
        return self._http.their_state is h11.DONE and not self._http.trailing_data[0]

    def number(self, header: str) -> int | None:
        text = self.headers.get(header, "")
        return int(text) if text.isdecimal() else None

    async def _next_event(self) -> object:
        while (event := self._http.next_event()) is h11.NEED_DATA:
            async with asyncio.timeout(self._silence):
                self._http.receive_data(await self._reader.read(PIECE_BYTES))
        return event

    async def body(self) -> bytes:
        pieces = []
        while isinstance(event := await self._next_event(), h11.Data):
            pieces.append(event.data)
        body = b"".join(pieces)
        return gzip.decompress(body) if self.headers.get("content-encoding") == "gzip" else body

    async def lines(self) -> AsyncIterator[list[bytes]]:
        """The whole lines of each piece, as it arrives."""
        rest = b""
        while isinstance(event := await self._next_event(), h11.Data):
            *lines, rest = (rest + event.data).split(b"\n")
            yield lines

    async def problem(self) -> Trouble:
        """It raises if the answer is a proxy's, which says nothing about the request's fate."""
        body = await self.body()
        problem = self.type.startswith("application/problem+json") and json.loads(body)
        if isinstance(problem, dict) and {"code", "outcome"} <= problem.keys():
            return problem
        raise ValueError(f"status {self.status} with an answer that is not Tessera's")
