"""Installs both clients outside the checkout, as the package ships them, and runs programs/."""

import atexit
import functools
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import h11

ROOT = Path(__file__).resolve().parents[2]
BUILD = Path(os.environ.get("TESSERA_BIN", ROOT / "build/bin")).resolve().parent
KINDS = "node", "threads", "asyncio"


def run(folder: Path, *command: Any) -> str:
    done = subprocess.run(list(map(str, command)), cwd=folder, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


@functools.cache
def shop() -> Path:
    """Someone else's project, with the programs, the examples and both packages."""
    folder = Path(tempfile.mkdtemp(prefix="tessera-shop-"))
    atexit.register(shutil.rmtree, folder)
    run(folder, "cmake", "--install", BUILD / "clients", "--prefix", "prefix")
    source = folder / "prefix/share/tessera/clients"
    npm = "npm", "--offline", "--no-audit", "--no-update-notifier", f"--cache={folder}/npm"
    pip = sys.executable, "-m", "pip", "--no-cache-dir", "--disable-pip-version-check"
    assert "scripts" not in json.loads((source / "typescript/package.json").read_text())
    run(folder, *npm, "pack", source / "typescript")
    run(folder, *pip, "wheel", "--no-index", "--no-deps", "--no-build-isolation", source / "python")
    shutil.rmtree(folder / "prefix")

    (folder / "package.json").write_text("{}")
    run(folder, *npm, "install", *folder.glob("*.tgz"))
    run(folder, sys.executable, "-m", "venv", "--without-pip", "venv")
    # There may be no package index, so the client's one dependency is lent by the system.
    packages = next(folder.glob("venv/lib/*/site-packages"))
    for part in Path(h11.__file__).parents[1].glob("h11*"):
        (packages / part.name).symlink_to(part)
    run(folder, *pip, "--python", "venv", "install", "--no-index", *folder.glob("*.whl"))
    for programs in ROOT / "tests/clients/programs", ROOT / "examples":
        shutil.copytree(programs, folder, dirs_exist_ok=True)
    run(folder, "tsc", "--strict", "--skipDefaultLibCheck", "--target", "es2022",
        "--module", "commonjs", *folder.glob("*.ts"))
    return folder


def command_of(kind: str, program: str) -> list[str]:
    if kind == "node":
        return ["node", f"{shop()}/{program}.js"]
    return [f"{shop()}/venv/bin/python", "-I", "-W", "error", f"{shop()}/{program}.py"]


class Program:
    """One that speaks in lines of JSON. For a driver, each operationId is a method."""

    def __init__(self, kind: str, process: "subprocess.Popen[str]") -> None:
        assert process.stdin and process.stdout
        self.kind, self.process = kind, process
        self.input, self.output = process.stdin, process.stdout

    def send(self, *calls: tuple[str, Any, dict[str, Any]]) -> None:
        line = json.dumps(calls)
        if self.kind == "node":
            line = re.sub(r"(?<=[ \[])(\d{16,})(?=[],}])", r'"\1n"', line)
        print(line, file=self.input, flush=True)

    def receive(self) -> Any:
        return json.loads(self.output.readline())

    def attempt(self, operation: str, /, *places: Any, **fields: Any) -> Any:
        self.send((operation, places, fields))
        return self.receive()[0]

    def __getattr__(self, operation: str) -> Callable[..., Any]:
        def call(*places: Any, **fields: Any) -> Any:
            answer = self.attempt(operation, *places, **fields)
            assert answer.pop("outcome") == "done", (operation, answer)
            return answer

        return call


@contextmanager
def start(kind: str, program: str = "driver", wrapper: Sequence[str] = (),
          **plan: Any) -> Iterator[Program]:
    """It must end by itself once its input does, and complain of nothing."""
    command = [*wrapper, *command_of(kind, program), json.dumps({"kind": kind, **plan})]
    with tempfile.TemporaryFile("w+") as complaints, subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=complaints,
            text=True) as process:
        running = Program(kind, process)
        try:
            yield running
            running.input.close()
            assert process.wait(60) == 0
        finally:
            process.kill()
            complaints.seek(0)
            assert not (text := complaints.read()), text


def for_each_kind(test: Callable[[Any, str], None]) -> Callable[[Any], None]:
    def run_all(case: Any) -> None:
        for kind in KINDS:
            with case.subTest(kind):
                test(case, kind)

    return run_all


def arena() -> dict[str, Any]:
    """A manifest for the program `load`. Neighbouring rows differ in price, to expose mix-ups."""
    seats = [str(seat) for seat in range(50)]
    rows = [{"label": str(row), "tier": str(row % 200), "seats": seats} for row in range(4000)]
    return {"tiers": [{"name": str(tier), "price": 1000 + tier} for tier in range(200)],
            "sections": [{"name": "Arena", "rows": rows}]}


def finish_load(load: Program, events: list[str], reader: Program) -> Any:
    """Returns its tally, once the feeds and seat maps show that each call took effect once."""
    load.input.close()
    tally = load.receive()
    assert tally["failed"] == 0, tally
    found: Counter[str] = Counter()
    for event in events:
        page: Any = {"next": "0"}
        while (page := reader.listChanges(event, after=page["next"]))["changes"]:
            found.update(change["kind"] for change in page["changes"])
    maps = [reader.getSeatMap(event) for event in events]
    states = "".join(one["states"] for one in maps)
    shown = sum(int(one["cursor"]) for one in maps), states.count("s"), states.count("h")
    assert shown == (found.total(), tally["sold"], 0), (shown, found, tally)
    del found["returned"]  # A move or an outage has given the holds their time back.
    holds, sold = tally["calls"] // 2, tally["sold"]
    assert found == Counter(held=holds, sold=sold, released=holds - sold), (found, tally)
    return tally
