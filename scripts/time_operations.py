#!/usr/bin/env python3
"""Times every operation, small and large, through the library, a gateway and the command line.

Usage: time_operations.py TESSERA_PROGRAM FOLDER_OF_A_RUNNING_LOCAL_CLUSTER
Prints a Markdown table of medians, in milliseconds. The command line's include starting it.
The library's come from `library_speed`, which the build puts beside the program.
"""

import http.client
import json
import statistics
import subprocess
import sys
import tempfile
import time
import uuid
from collections import defaultdict
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

ROUNDS = 7
# Sections, rows, seats in a row; then the seats of a hold, and its payload's bytes.
SIZES = {"small": (2, 10, 10, 2, 100), "large": (20, 48, 260, 256, 16384)}


class Timer:
    def __init__(self, program: str, folder: Path) -> None:
        self.program = program
        self.config = str(folder / "cluster.toml")
        self.gateway = http.client.HTTPConnection(
            urlsplit((folder / "gateway.url").read_text().strip()).netloc)
        self.token = (folder / "keys/operator.token").read_text().split()[0]
        self.samples: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
        self.column = ""

    def run(self, name: str, path: str, body: Any, *arguments: str) -> Any:
        """Does one operation in the way that `column` names. A body of None makes it a read."""
        sent = json.dumps(body) if isinstance(body, dict) else body
        started = time.perf_counter()
        if self.column.startswith("gateway"):
            self.gateway.request("GET" if body is None else "POST", f"/v1/{path}", sent,
                                 {"Authorization": f"Bearer {self.token}"})
            response = self.gateway.getresponse()
            text = response.read()
            assert response.status < 300, text
        else:
            text = subprocess.check_output([self.program, *arguments, "--json", "-c", self.config])
        self.samples[name][self.column].append(1000 * (time.perf_counter() - started))
        return json.loads(text.splitlines()[0]) if name in ("hold", "purchase") else None

    def run_library(self, size: str, sheet: str) -> None:
        program = Path(self.program).with_name("library_speed")
        command = [program, self.config, sheet, *SIZES[size][3:], ROUNDS]
        for line in subprocess.check_output(list(map(str, command)), text=True).splitlines():
            name, milliseconds = line.split("\t")
            self.samples[name][self.column].append(float(milliseconds))


def labels(section: int, rows: range, seats: range) -> list[dict[str, str]]:
    return [{"section": f"S{section}", "row": str(row), "seat": str(seat)}
            for row in rows for seat in seats]


def sell(timer: Timer, name: str, party: int, payload: str) -> None:
    event, run = f"events/{name}", timer.run
    seats = ["--seats", "S0", "0", *map(str, range(party))]
    wanted = {"buyer": "1", "seats": labels(0, range(1), range(party))}
    for last in (False, True):
        hold = run("hold", f"{event}/holds", wanted, "hold", name, "--buyer", "1", *seats)["hold"]
        if not last:
            run("release", f"{event}/holds/{hold}/release", {}, "release", name, hold)
    count = min(party, 62)
    run("hold best", f"{event}/holds", {"buyer": "1", "best": {"count": count}},
        "hold", name, "--buyer", "1", "--best", str(count))
    run("hold standing", f"{event}/holds",
        {"buyer": "1", "standing": {"pool": "Floor", "count": party}},
        "hold", name, "--buyer", "1", "--standing", "Floor", str(party))
    run("extend", f"{event}/holds/{hold}/extend", {"for_ms": 1200000},
        "extend", name, hold, "--for", "20m")
    run("read hold", f"{event}/holds/{hold}", None, "show-hold", name, hold)
    order = run("purchase", f"{event}/holds/{hold}/purchase",
                {"reference": "r", "payload": payload},
                "buy", name, hold, "--reference", "r", "--payload", payload)["order"]
    run("read order", f"{event}/orders/{order}", None, "order", name, order)
    run("find order", f"{event}/references/r", None, "order", name, "--reference", "r")
    run("read buyer", f"{event}/buyers/1", None, "buyer", name, "1")
    run("export", f"{event}/orders?payloads=true", None, "event", "export", name)
    run("refund", f"{event}/orders/{order}/refund", {}, "refund", name, order)


def correct(timer: Timer, name: str, section: str, sheet: Path) -> None:
    event, run = f"events/{name}", timer.run
    run("amend", f"{event}/amend", {"prices": [{"tier": "P5000", "price": 6000}]},
        "event", "amend", name, "--price", "P5000=60")
    best = {"buyer": "1", "best": {"count": 2}}
    hold_best = ("hold", name, "--buyer", "1", "--best", "2")
    run("next hold", f"{event}/holds", best, *hold_best)
    run("rename", f"{event}/rename", {"name": f"{name}-2"}, "event", "rename", name, f"{name}-2")
    with tempfile.NamedTemporaryFile(suffix=".csv") as grown:
        text = sheet.read_bytes() + b"".join(b"S0,new,%d,,70\n" % seat for seat in range(100))
        grown.write(text)
        grown.flush()
        adding = ("event", "add-seats", name, "--csv", grown.name)
        run("add seats, dry run", f"{event}/imports?dry_run=true", text, *adding, "--dry-run")
        run("add seats", f"{event}/imports", text, *adding)
    area, chosen = {"areas": [{"section": section}]}, ("--seats", section)
    run("set aside", f"{event}/channels/fans", area, "event", "set-aside", name, "fans", *chosen)
    for row in ("next hold in it", "hold in it"):
        run(row, f"{event}/holds", best | {"channel": "fans"}, *hold_best, "--channel", "fans")
    run("open channel", f"{event}/channels/fans/open", {}, "event", "open-channel", name, "fans")
    run("block by name", f"{event}/block", area, "event", "block", name, *chosen, "--reason", "r")
    run("erase payload", f"{event}/orders/ord_1/erase-payload", {},
        "event", "erase-payload", name, "ord_1")


def life_of_an_event(timer: Timer, size: str, sheet: Path) -> None:
    sections, rows, seats, party, payload_bytes = SIZES[size]
    name, run = str(uuid.uuid4()), timer.run
    event = f"events/{name}"
    run("import", f"imports?name={name}", sheet.read_bytes(),
        "event", "create", name, "--csv", str(sheet))
    run("first use", event, None, "availability", name)
    sell(timer, name, party, "x" * payload_bytes)
    run("availability", event, None, "availability", name)
    run("seat map", f"{event}/seat-map", None, "map", name)
    for row in ("manifest", "manifest again"):
        run(row, f"{event}/manifest", None, "event", "show", name)
    run("changes", f"{event}/changes", None, "changes", name)
    section = {"seats": labels(sections - 1, range(rows), range(seats))}
    chosen = (name, "--seats", f"S{sections - 1}")
    run("block", f"{event}/block", section, "event", "block", *chosen, "--reason", "r")
    run("list blocks", f"{event}/blocks", None, "event", "blocks", name)
    run("unblock", f"{event}/unblock", section, "event", "unblock", *chosen)
    for verb in ("pause", "resume"):
        run(verb, f"{event}/{verb}", {}, "event", verb, name)
    correct(timer, name, f"S{sections - 1}", sheet)
    run("list events", "events", None, "event", "list")
    run("archive", f"{event}/archive", {"force": True}, "event", "archive", name, "--yes",
        "--force")


def main() -> None:
    timer = Timer(sys.argv[1], Path(sys.argv[2]))
    columns = []
    for size, (sections, rows, seats, _, _) in SIZES.items():
        with tempfile.NamedTemporaryFile("w", suffix=".csv") as sheet:
            sheet.write("section,row,seat,standing,price\nFloor,,,1000,20\n")
            sheet.writelines(f"S{section},{row},{seat},,50\n" for section in range(sections)
                             for row in range(rows) for seat in range(seats))
            sheet.flush()
            for way in ("library", "gateway", "command line"):
                timer.column = f"{way}, {size}"
                columns.append(timer.column)
                if way == "library":
                    timer.run_library(size, sheet.name)
                    continue
                for _ in range(ROUNDS):
                    life_of_an_event(timer, size, Path(sheet.name))
    print("| Operation |", " | ".join(columns), "|\n|---|" + "---|" * len(columns))
    for name, samples in timer.samples.items():
        medians = (f"{statistics.median(samples[column]):.1f}" for column in columns)
        print(f"| {name} |", " | ".join(medians), "|")


if __name__ == "__main__":
    main()
