"""Retries and repeats of what release 0.3.0 imported, which read some files otherwise."""

from pathlib import Path
from typing import Any

import scenario
from leftovers import (HEADER, ODD_OR_EVEN, PARTED, PLAIN, READ_OTHERWISE, SIDES, SUMMED, Facts,
                       creation, imports, resume, row)
from rig import Cluster, Web
from scenario import known_issue, promise


def go_on_from(story: str) -> tuple[Cluster, Web, Facts]:
    cluster, facts = resume(story)
    cluster.start_all()
    return cluster, cluster.gateway(), facts


def expect(web: Web, call: tuple[Any, ...], first: list[Any], what: str) -> None:
    again = web(*call)
    promise(again == tuple(first), (what, first, again))


def test_its_imports_keep_their_answers_though_they_are_now_read_otherwise_or_refused() -> None:
    cluster, web, facts = go_on_from("read_otherwise")
    assert [status for status, _ in facts["answers"]] == [201, 200] * 2, facts
    for period in ("before the switch", "after it"):
        for call, answer in zip(READ_OTHERWISE, facts["answers"], strict=True):
            expect(web, call, answer, period)
        for name, call in (("gaps", READ_OTHERWISE[0]), ("sum", READ_OTHERWISE[2])):
            Path("venue.csv").write_text(call[2])
            repeat = cluster("event", "create", name, "--csv", "venue.csv", check=False)
            promise(repeat.returncode == 0, repeat)
        refusal = web(*imports("other", SUMMED, "")[0])
        promise(refusal[0] == 400, refusal)
        cluster("upgrade", "finish")


def test_a_refused_import_stays_refused_though_it_has_given_the_same_file_the_name() -> None:
    """Release 0.4.0 refused the first, and 0.3.0 the second."""
    cluster, web, facts = go_on_from("refused_name")
    for _ in ("before the switch", "after it"):
        for name in ("gala", "play"):
            assert facts[name][1]["code"] == "name_taken", facts
            expect(web, creation(name, HEADER + row("A"), "first"), facts[name],
                   "it was done at its retry")
        cluster("upgrade", "finish")


def expect_the_first_answer_to_stand(story: str) -> None:
    cluster, web, facts = go_on_from(story)
    assert facts["refused"][1]["code"] == "name_taken", facts
    cluster("upgrade", "finish")
    first, second = (creation("gala", HEADER + row("A", SIDES), key) for key in ("first", "second"))
    expect(web, first, facts["refused"], "it was done at its retry")
    done = web(*second)
    assert done[0] == 201, done
    expect(web, second, done, "the repeat has another answer")
    cluster("event", "archive", done[1]["event"], "--yes", "--force")
    again = web(*second)[1]
    promise((again["code"], again["outcome"]) == ("event_archived", "unknown"), again)


def test_the_first_answer_stands_where_the_name_has_a_reading_of_the_release_before() -> None:
    expect_the_first_answer_to_stand("one_run")


def test_so_does_one_that_was_given_in_format_5() -> None:
    expect_the_first_answer_to_stand("one_run_after_the_switch")


def test_a_repeat_without_a_key_finds_its_event_though_the_file_is_now_refused() -> None:
    _, web, facts = go_on_from("read_otherwise")
    first = facts["keyless"]
    assert first[0] == 201, first
    again = web(*creation("keyless", HEADER + SUMMED))
    promise(again[0] == 201 and again[1]["event"] == first[1]["event"], again)
    other = web(*creation("play", HEADER + SUMMED))
    promise((other[0], other[1]["outcome"]) == (400, "not_done"), other)


def test_its_event_takes_its_own_file_with_new_lines() -> None:
    cluster, web, facts = go_on_from("read_otherwise")
    own = ODD_OR_EVEN
    add = ("event", "add-seats", "own", "--csv", "venue.csv", "--ignore", "Odd/Even")
    assert facts["own"][0] == 201, facts
    assert web(*creation("play", own))[0] == 400
    for label in "BC":
        same = web("POST", "/v1/events/own/imports", own, f"same-{label}")
        promise(same[0] == 200, same)
        doubtful = web("POST", "/v1/events/own/imports", own + f"Stalls,{label},1,7,10,Y\n", label)
        promise(doubtful[0] == 400 and len(doubtful[1]["errors"]) == 1, doubtful)
        own += f"Stalls,{label},1,7,10,N\n"
        Path("venue.csv").write_text(own)
        added = cluster(*add, check=False)
        promise(added.returncode == 0, added)
        cluster("upgrade", "finish")
    rest = cluster.json(*add, "--dry-run")
    promise(rest["seats_already_there"] == 21, rest)


@known_issue
def test_its_refusal_stands_though_the_file_is_now_refused_too() -> None:
    _, web, facts = go_on_from("read_otherwise")
    assert facts["refused"][1]["code"] == "name_taken", facts
    expect(web, creation("taken", HEADER + SUMMED, "first"), facts["refused"], "another answer")


def test_a_file_that_only_it_took_for_a_repeat_keeps_its_first_answer() -> None:
    """The event `gala` lacks the file's aisle, and only the event `play` has one."""
    cluster, web, facts = go_on_from("aisles")
    for _ in ("before the switch", "after it"):
        for name, file, key in (("gala", PARTED, "by-old"), ("play", PLAIN, "plain-by-old")):
            assert facts[name][0] == 201, facts
            expect(web, creation(name, file, key), facts[name], key)
            refused = web(*creation(name, file, "by-new"))
            promise(refused[0] == 409, refused)
            expect(web, creation(name, file, "by-new"), refused, "it passes")
        promise(web(*creation("gala", PARTED, "first"))[0] >= 400, "the event's own key passes")
        cluster("upgrade", "finish")


@known_issue
def test_an_event_that_it_imported_sells_no_false_pair() -> None:
    _, web, facts = go_on_from("read_otherwise")
    assert facts["apart"][0] == 201, facts
    status, held = web("POST", "/v1/events/apart/holds", {"buyer": "1", "best": {"count": 2}})
    assert status in (201, 409), held
    promise(status == 409, held)


if __name__ == "__main__":
    scenario.main()
