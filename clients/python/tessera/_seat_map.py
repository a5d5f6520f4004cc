"""Brings a seat map up to date with the changes after its cursor."""

from typing import Any, TypedDict

from . import api


class LiveMap(TypedDict):
    """An event's places at one cursor, as the general sale sees them."""

    event: api.EventId
    cursor: api.Decimal
    revision: api.Revision
    manifest: api.Manifest
    states: str  # One letter a seat, in the manifest's order: free, held, sold or blocked.
    pools: api.NamedCounts


# The states that a change's places leave and enter.
MOVES = {"held": ("free", "held"), "released": ("held", "free"), "expired": ("held", "free"),
         "sold": ("held", "sold"), "refunded": ("sold", "free"),
         "blocked": ("free", "blocked"), "unblocked": ("blocked", "free")}
MOVE_NOTHING = {"extended", "paused", "resumed", "rewound", "returned", "erased"}


def advance(live: LiveMap, changes: list[api.Change]) -> LiveMap | None:
    """None if the map must be read again, as after `amended` or a kind from a later release."""
    states = bytearray(live["states"], "ascii")
    pools: dict[str, Any] = {pool["name"]: pool.copy() for pool in live["pools"]}
    for change in changes:
        if change["kind"] in MOVE_NOTHING:
            continue
        if change["kind"] not in MOVES:
            return None
        before, after = MOVES[change["kind"]]
        for run in change["runs"]:
            states[run["first"]:run["first"] + run["count"]] = after[0].encode() * run["count"]
        if standing := change.get("standing"):
            pools[standing["pool"]][before] -= standing["count"]
            pools[standing["pool"]][after] += standing["count"]
    return LiveMap(event=live["event"], cursor=changes[-1]["cursor"], revision=live["revision"],
                   manifest=live["manifest"], states=states.decode(), pools=list(pools.values()))
