#!/usr/bin/env python3
"""Runs seeds of the runbooks' test side by side, and prints the steps of those that fail.

A seed fixes the faults but not their timing, so a failure may need several runs to show again.
TESSERA_BIN names the folder of the program and of libfrail_disk.so. KEEP=1 keeps the files.
"""

import argparse
import json
import os
import re
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import scenario
from runbooks.play import WEIGHTS, name_of, play
from runbooks.steps import LEFT_OUT

ORDER = "RUNBOOK_SEED"


def test_one_seed():
    play(*json.loads(os.environ[ORDER]))


def seeds(text):
    first, _, last = text.partition("-")
    return range(int(first), int(last or first) + 1)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seeds", type=seeds, nargs="+", help="such as 7 or 1-200")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--only", action="append", default=[], choices=list(map(name_of, WEIGHTS)),
                        help="draw from these stories alone")
    parser.add_argument("--with", action="append", default=[], choices=sorted(LEFT_OUT),
                        dest="put_in", help="a fault that the seeds otherwise leave out")
    parser.add_argument("--logs", type=Path, help="write each seed's steps to this folder instead")
    flags = parser.parse_args()

    def passes(seed):
        began = time.monotonic()
        order = {ORDER: json.dumps([seed, flags.only, flags.put_in])}
        done = subprocess.run([sys.executable, "-B", __file__], env=os.environ | order, text=True,
                              errors="replace", stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        verdict = "passed"
        if done.returncode != 0:
            reason = re.search(r"after the steps above: (.*)|.*ended by itself.*|$", done.stdout)
            verdict = f"FAILED: {reason[1] or reason[0]}"
        if flags.logs:
            flags.logs.mkdir(parents=True, exist_ok=True)
            (flags.logs / f"{seed}.log").write_text(done.stdout)
        steps = done.stdout if done.returncode != 0 and not flags.logs else ""
        print(f"{steps}seed {seed}, {time.monotonic() - began:.0f} s, {verdict}\n", end="",
              flush=True)
        return done.returncode == 0

    chosen = [seed for some in flags.seeds for seed in some]
    with ThreadPoolExecutor(flags.jobs) as pool:
        failed = [seed for seed, fine in zip(chosen, pool.map(passes, chosen)) if not fine]
    print(f"{len(chosen) - len(failed)} of {len(chosen)} passed.")
    if failed:
        sys.exit(f"Failed: {' '.join(map(str, failed))}")


if ORDER in os.environ:
    scenario.main()
else:
    main()
