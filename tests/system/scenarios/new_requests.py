"""The requests over HTTP that need format 6, and that can be made without a series."""

from typing import Any

from rig import Web
from scenario import promise

NEW_READS = ("/v1/consumers", "/v1/consumers/books/feed")


def new_writes(event: str) -> list[tuple[str, dict[str, Any]]]:
    """For the event with that ID, whose order ord_1 gives buyer 1 the seats 1 and 2 of S1."""
    path = f"/v1/events/{event}"
    first, second = ({"seats": [{"section": "S1", "row": "1", "seat": seat}]} for seat in "12")
    return [
        ("/v1/series", {"name": "tour"}),
        (f"{path}/holds", {"buyer": "1", "best": {"count": 1}, "replaces": {"order": "ord_1"}}),
        (f"{path}/channels/waiting", {"allow_empty": True}),
        (f"{path}/orders/ord_1/change", {"to": "2", "pass_on": first}),
        (f"{path}/orders/ord_1/refund", second | {"channel": "waiting"}),
        ("/v1/consumers/books", {}),
        ("/v1/consumers/books/drop", {}),
        (f"{path}/cancel", {"event": event}),
    ]


def send_new_writes(web: Web, event: str, key: str) -> list[tuple[int, Any]]:
    return [web("POST", path, body, f"{key}-{number}")
            for number, (path, body) in enumerate(new_writes(event))]


def expect_refusals(web: Web, event: str, key: str) -> list[tuple[int, Any]]:
    """Returns the writes' answers."""
    answers = send_new_writes(web, event, key)
    reads = [web("GET", path) for path in NEW_READS]
    for call, (status, answer) in zip((*new_writes(event), *NEW_READS), answers + reads):
        promise((status, answer.get("outcome")) == (400, "not_done")
                and "tessera upgrade finish" in answer.get("detail", ""), (call, answer))
    return answers
