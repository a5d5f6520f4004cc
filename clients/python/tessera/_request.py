"""Turns a method's arguments into the bytes that every try sends."""

import functools
import json
import re
import urllib.parse
from collections.abc import Callable, Coroutine
from dataclasses import dataclass
from typing import Any, Concatenate, Generic, ParamSpec, Protocol, TypeVar, cast, overload

from ._errors import NotDone

T = TypeVar("T")
T_co = TypeVar("T_co", covariant=True)
P = ParamSpec("P")

# A field that was not given. None is sent and refused, since it is more often a slip.
ABSENT: Any = ...
MAX_KEY_BYTES = 255
# The gateway refuses larger JSON numbers, and takes IDs as strings.
MAX_EXACT_NUMBER = 2**53 - 1

to_json = json.JSONEncoder(separators=(",", ":"), allow_nan=False).encode
needs_no_escape = re.compile(r"[\w.~-]*", re.ASCII).fullmatch
is_printable = re.compile(r"[^\x00-\x1f\x7f]+").fullmatch


@dataclass(frozen=True, slots=True)
class Route:
    name: str
    method: str
    path: list[str]  # The pieces between the parameters.
    query: list[str]
    body: str  # The type of its content, or empty.
    parts: list[str]  # If there are any, a call needs one of these fields, or else `all`.
    keyed: bool
    batched: bool


def quote(value: object) -> str:
    if isinstance(value, int):
        return to_json(value)
    if not isinstance(value, str):
        raise TypeError(f"{value!r} is neither text nor a whole number")
    return value if needs_no_escape(value) else urllib.parse.quote(value, safe="")


def check_timeout(seconds: float) -> float:
    if not seconds > 0:
        raise ValueError("timeout must be a number of seconds above 0")
    return seconds


def check_key(key: object) -> str:
    if isinstance(key, str) and is_printable(key) and len(key.encode()) <= MAX_KEY_BYTES:
        return key
    raise ValueError(f"key must be text of 1 to {MAX_KEY_BYTES} bytes, without control characters")


class Request(Generic[T]):
    """One whose answer is a T. `home` is the path of its event, or empty."""

    __slots__ = "route", "target", "home", "body", "key", "timeout"

    def __init__(self, route: Route, places: list[object], fields: dict[str, Any],
                 timeout: float | None = None, key: str | None = None) -> None:
        self.route = route
        self.target = route.path[0]
        self.home = ""
        self.body = b""
        try:
            self.timeout = None if timeout is None else check_timeout(timeout)
            self.key = None if key is None else check_key(key)
            for at, place in enumerate(places, 1):
                self.target += quote(place)
                self.home = self.home or self.target
                self.target += route.path[at]
            self._add(fields)
        except (TypeError, ValueError) as error:
            raise NotDone(route.name, {"code": "invalid", "title": "The request cannot be sent",
                                       "detail": str(error)}) from None

    def _add(self, fields: dict[str, Any]) -> None:
        is_json = self.route.body == "application/json"
        body = {}
        for name, value in fields.items():
            if value is ABSENT:
                continue
            if is_json and name not in self.route.query:
                is_large = isinstance(value, int) and value > MAX_EXACT_NUMBER
                body[name] = str(value) if is_large else value
            elif name == "csv":
                self.body = value.encode() if isinstance(value, str) else bytes(memoryview(value))
            elif name == "prices":
                for tier, price in dict(value).items():
                    self._ask(f"price.{tier}", price)
            else:
                self._ask(name, value)
        parts = self.route.parts
        if parts and (body.pop("all", False) is True) != body.keys().isdisjoint(parts):
            raise ValueError(f"either give {' or '.join(parts)}, or all=True for every place")
        if is_json:
            self.body = to_json(body).encode()

    def _ask(self, name: str, value: object) -> None:
        self.target += f"{'&' if '?' in self.target else '?'}{quote(name)}={quote(value)}"


class Blocking:
    """A client whose operations return their answers."""


class Awaiting:
    """A client whose operations return coroutines."""


class Operation(Protocol[P, T_co]):
    @overload
    def __get__(self, client: Blocking, owner: Any) -> Callable[P, T_co]: ...

    @overload
    def __get__(self, client: Awaiting, owner: Any) -> Callable[P, Coroutine[Any, Any, T_co]]: ...


def operation(build: Callable[Concatenate[Any, P], Request[T]]) -> Operation[P, T]:
    """Makes one method serve both kinds of client, with the right type in each."""

    @functools.wraps(build)
    def method(client: Any, /, *places: P.args, **fields: P.kwargs) -> Any:
        return client._call(build(client, *places, **fields))

    return cast(Any, method)  # type: ignore[no-any-return]
