"""Files that the real previous release imported, and that this one refuses without more words.

It is found as in previous_release_test.py.
"""

from pathlib import Path

from previous_release_test import OLD, main
from rig import Cluster
from scenario import promise


def venue(heading, cells, row="A"):
    lines = (f"S,{row},{seat},10,{cell}\n" for seat, cell in enumerate(cells, 1))
    return (f"Section,Row,Seat,Price,{heading}\n" if heading else "") + "".join(lines)


def test_their_retries_get_the_first_answers():
    cluster = Cluster.up(replicas=1, flags=("--log-format", 5))
    new, old = cluster.gateway(), cluster.gateway(port=8081, program=OLD)
    columns = {"door": ("Door", "NNSS"), "parted": ("Aisle after", "NYNN"),
               "tier": ("Tier", ("Wall", "Aisle", "Aisle", "Wall"))}
    calls = []
    for name, (heading, cells) in columns.items():
        first = venue(heading, cells)
        grown = first + venue("", cells, "B")
        Path(f"{name}.csv").write_text(first)
        calls += [("POST", f"/v1/imports?name={name}", first, f"create-{name}"),
                  ("POST", f"/v1/imports?name={name}-grown", first, f"create-{name}-grown"),
                  ("POST", f"/v1/events/{name}-grown/imports", grown, "add")]
    answers = [old(*call) for call in calls]
    assert [status for status, _ in answers] == [201, 201, 200] * 3, answers
    for _ in ("before the switch", "after it"):
        for call, answer in zip(calls, answers):
            promise(new(*call) == answer, (call, new(*call), answer))
        for name in columns:
            repeat = cluster("event", "create", name, "--csv", f"{name}.csv", check=False)
            promise(repeat.returncode == 0, repeat)
            other = cluster("event", "create", f"new-{name}", "--csv", f"{name}.csv", check=False)
            promise(other.returncode == 2, other)
        cluster("upgrade", "finish")


main()
