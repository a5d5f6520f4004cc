"""Reads HTTP/1.1 answers, which the standard library cannot do on asyncio."""

import asyncio
import gzip
import json
import zlib
from collections.abc import AsyncIterator

from ._errors import Trouble

# What a connection or a peer that is no gateway can cause.
BROKEN = (OSError, EOFError, ValueError, LookupError, TypeError, asyncio.LimitOverrunError,
          zlib.error)
PIECE_BYTES = 1 << 18


class Response:
    """Each read fails once the connection has been still for `silence` seconds."""

    def __init__(self, reader: asyncio.StreamReader, head: bytes, silence: float) -> None:
        first, *lines = head.decode("latin-1").split("\r\n")
        self.status = int(first.split()[1])
        fields = (line.partition(":") for line in lines)
        self.headers = {name.lower(): value.strip() for name, _, value in fields}
        self.type = self.headers.get("content-type", "")
        self.reusable = False
        self._reader = reader
        self._silence = silence
        self._chunked = "transfer-encoding" in self.headers
        self._in_chunk = False
        # Of the body or the chunk. None if the body ends with the connection.
        length = "0" if self._chunked else self.headers.get("content-length")
        self._left = None if length is None else int(length)
        self._keeps_alive = (first.startswith("HTTP/1.1")
                             and "close" not in self.headers.get("connection", "").lower())

    def number(self, header: str) -> int | None:
        text = self.headers.get(header, "")
        return int(text) if text.isdecimal() else None

    async def _read(self) -> bytes:
        """The next piece of the body, or nothing at its end."""
        async with asyncio.timeout(self._silence):
            if self._left is None:
                return await self._reader.read(PIECE_BYTES)
            if self._left == 0 and self._chunked:
                self._left = await self._begin_chunk()
            if self._left == 0:
                self.reusable = self._keeps_alive
                return b""
            piece = await self._reader.read(min(self._left, PIECE_BYTES))
        if not piece:
            raise EOFError("the answer was cut short")
        self._left -= len(piece)
        return piece

    async def _begin_chunk(self) -> int:
        if self._in_chunk:
            await self._reader.readexactly(2)
        self._in_chunk = True
        size = int((await self._reader.readuntil()).partition(b";")[0], 16)
        while size == 0 and await self._reader.readuntil() != b"\r\n":
            pass  # A trailer.
        return size

    async def body(self) -> bytes:
        pieces = []
        while piece := await self._read():
            pieces.append(piece)
        body = b"".join(pieces)
        return gzip.decompress(body) if self.headers.get("content-encoding") == "gzip" else body

    async def lines(self) -> AsyncIterator[list[bytes]]:
        """The whole lines of each piece, as it arrives."""
        rest = b""
        while piece := await self._read():
            *lines, rest = (rest + piece).split(b"\n")
            yield lines

    async def problem(self) -> Trouble:
        """It raises if the answer is a proxy's, which says nothing about the request's fate."""
        body = await self.body()
        problem = self.type.startswith("application/problem+json") and json.loads(body)
        if isinstance(problem, dict) and {"code", "outcome"} <= problem.keys():
            return problem
        raise ValueError(f"status {self.status} with an answer that is not Tessera's")
