"""A client for Tessera: `Client` for threads, `AsyncClient` for asyncio. `api` has the types."""

from . import api
from ._clients import AsyncClient, Client
from ._errors import NotDone, TesseraError, Unknown
from ._keys import new_key
from ._seat_map import LiveMap

__all__ = ["AsyncClient", "Client", "LiveMap", "NotDone", "TesseraError", "Unknown", "api",
           "new_key"]
