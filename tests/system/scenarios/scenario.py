"""Runs each `test_` function of a script as root, in user, network, mount and PID namespaces.

So a test may take any port or loopback address, mount and filter, and it leaves no process behind.
It starts in an empty folder. A script ends with `scenario.main()`, and takes the names of the tests
to run, or runs all. TESSERA_BIN names the folder of the program, and KEEP=1 keeps the files.
"""

import functools
import os
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

import exits

ROOT = Path(__file__).resolve().parents[3]
BIN = Path(os.environ.get("TESSERA_BIN", ROOT / "build/bin")).absolute()
# Generous, because a busy machine runs these too.
PATIENCE_S = 60

UNSHARE = ["unshare", "--user", "--map-root-user", "--net", "--mount", "--pid", "--fork",
           "--kill-child", "--mount-proc"]
SKIPPED = 77


class Broken(AssertionError):
    """The product broke the promise under test, as opposed to a step on the way going wrong."""


def promise(kept, what):
    if not kept:
        raise Broken(what)


def known_issue(test):
    """Marks a test that is expected to fail: by `promise`, and in no other way.

    A pass is only reported, since a bug that depends on timing need not show in every run.
    """
    @functools.wraps(test)
    def expect_to_fail():
        try:
            test()
        except Broken as broken:
            print("Failed as expected:", broken)
            return
        print(f"The known issue did not show in {test.__name__}.",
              "If it is mended, unmark the test and take it off docs/known-issues.md.")
    return expect_to_fail


def eventually(condition, what="a condition", seconds=PATIENCE_S):
    """Returns the condition's first true value."""
    value = within(seconds, condition)
    assert value, f"waited {seconds} s in vain for {what}"
    return value


def within(seconds, condition):
    """Returns the condition's first true value, or its last one."""
    deadline = time.monotonic() + seconds
    while not (value := condition()) and time.monotonic() < deadline:
        time.sleep(0.05)
    return value


def system(*words, **options):
    return subprocess.run([str(word) for word in words], check=True, text=True, **options)


def run_inside(test):
    os.environ["XDG_STATE_HOME"] = str(Path("state").absolute())
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    for name in ("TESSERA_CONFIG", "TESSERA_KEYS"):
        os.environ.pop(name, None)
    sys.stdout.reconfigure(line_buffering=True)
    try:
        system("ip", "link", "set", "lo", "up")
        system("mount", "-t", "tmpfs", "tmpfs", "/dev/shm")
        test()
        failures = []
    except Exception:
        failures = [traceback.format_exc()]
    if failures := failures + exits.unplanned():
        print(*failures, sep="\n")
        for log in sorted(Path().rglob("*.out")):
            print(f"-- {log}", *log.read_text(errors="replace").splitlines()[-15:], sep="\n")
        os._exit(1)
    os._exit(0)  # Whatever threads the test has left.


def run_outside(name):
    # Not /tmp, which may be a file system without direct writes.
    folder = tempfile.mkdtemp(prefix="scenario-", dir=BIN.parent)
    try:
        script = Path(sys.argv[0]).absolute()
        code = subprocess.call([*UNSHARE, sys.executable, "-B", script, "--inside", name],
                               cwd=folder, env=os.environ | {"TESSERA_BIN": str(BIN)})
    finally:
        if not os.environ.get("KEEP"):
            shutil.rmtree(folder, ignore_errors=True)
    print(name, "passed" if code == 0 else f"FAILED in {folder}", flush=True)
    return code == 0


def main():
    tests = {name: test for name, test in vars(sys.modules["__main__"]).items()
             if name.startswith("test_")}
    if sys.argv[1:2] == ["--inside"]:
        run_inside(tests[sys.argv[2]])
    if subprocess.call([*UNSHARE, "true"]) != 0:
        print("This machine allows no user namespaces.")
        sys.exit(SKIPPED)
    results = [run_outside(name) for name in sys.argv[1:] or tests]
    sys.exit(0 if all(results) else 1)
