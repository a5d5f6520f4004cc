"""A slip of the caller, or a buyer's text, does not become another request or a command."""

import csv
import io
import json
import os
import pty
import re
import socket
import subprocess
from contextlib import suppress
from pathlib import Path

import scenario
from rig import PROGRAM, Cluster, tessera
from scenario import promise

GALA = "/v1/events/gala"


def with_gala():
    cluster = Cluster.up(1, 1)
    cluster("event", "create", "gala", "--grid", "1x2x20")
    return cluster


def test_an_order_number_reads_nothing_under_a_reused_name():
    cluster = with_gala()
    web = cluster.gateway()
    order = cluster.sell("gala", 1)["order"]
    cluster("event", "archive", "gala", "--yes", "--force")
    event = cluster.json("event", "create", "gala", "--grid", "1x2x20")["event"]
    assert cluster.sell("gala", 2)["order"] == order
    for path in (f"orders/{order}", "orders?seen=1", "blocks?after=1"):
        status, answer = web("GET", f"{GALA}/{path}")
        promise((status, answer.get("code")) == (409, "name_reused"), (path, answer))
    promise("name_reused" in cluster("order", "gala", order, check=False).stderr, "it was shown")
    assert web("GET", f"/v1/events/{event}/orders/{order}")[1]["buyer"] == "2"
    assert cluster.json("order", "gala", "--reference", "buyer-2")["buyer"] == "2"
    assert "buyer-2" in cluster("event", "export", "gala").stdout


def test_an_empty_body_never_means_everything():
    cluster = with_gala()
    web = cluster.gateway()
    order = cluster.sell("gala", 1, "--best", 4)["order"]
    held = cluster.json("hold", "gala", "--buyer", 2, "--best", 3)
    aside = {"areas": [{"section": held["seats"][0]["section"]}]}
    assert web("POST", f"{GALA}/channels/club", aside)[0] == 200
    paths = [f"{GALA}/{path}" for path in
             (f"orders/{order}/refund", f"holds/{held['hold']}/release", "channels/club/open")]
    cursor = web("GET", f"{GALA}/seat-map")[1]["cursor"]
    for path in paths:
        for body, key, outcome in [("", None, "not_done"), (iter([]), None, "not_done"),
                                   (" \n", None, "not_done"), ("", path, "unknown")]:
            status, answer = web("POST", path, body, key)
            promise((status, answer.get("outcome")) == (400, outcome), (path, answer))
    promise(web("GET", f"{GALA}/seat-map")[1]["cursor"] == cursor, "something has changed")
    assert [web("POST", path, {}, path)[0] for path in paths] == [200] * 3
    assert web("GET", GALA)[1]["total"]["free"] == 40


def commands_below(*words):
    """Each command that has no subcommands, with its help."""
    text = tessera(*words, "--help").stdout
    if "SUBCOMMAND" not in re.search("Usage: .*", text)[0]:
        return [(words, text)]
    names = re.findall(r"^  ([a-z][a-z-]*) ", text, re.MULTILINE)
    return [found for name in names for found in commands_below(*words, name)]


def required_by(text):
    """Arguments that get a command past its parser."""
    values = {"hold": "hold_" + 16 * "0", "order": "ord_1", "--for": "1s",
              "file": scenario.ROOT / "workloads/onsale.toml",
              "--replicas": "127.0.0.1:9000", "--address": "127.0.0.1:9000",
              "address": "0=127.0.0.1:9000"}
    words = []
    for names, kind in re.findall(r"^  (\S+) (.*?)REQUIRED", text, re.MULTILINE):
        name = names.split(",")[-1]
        words += [name] * name.startswith("-") + [values.get(name, "1")] * bool(kind)
    return words


def test_a_flag_beats_its_variable_in_every_command():
    cluster = Cluster.init(2)
    more = {"order": ["ord_1"], "event create": ["--grid", "1x1x1"], "dump-log": ["--orders"],
            "recover": ["--group", "0"]}
    Path("1").write_text("Section,Row,Seat,Price\nStalls,A,1,10\n")
    variables = os.environ | {"TESSERA_CONFIG": "by-variable", "TESSERA_KEYS": "by-variable"}
    commands = [[*words, *required_by(text), *more.get(" ".join(words), [])]
                for words, text in commands_below() if "--config" in text]
    assert len(commands) > 40, commands
    wrong = []
    for command in commands:
        # A benchmark loads no cluster that it has not been told to.
        for flags, wanted in [([], "--config" if command[0] == "bench" else "by-variable"),
                              (["--config", "by-flag", "--keys", "by-flag"], "by-flag"),
                              (["--config", cluster.file, "--keys", "by-flag"], "")]:
            said = tessera(*command, *flags, env=variables, check=False).stderr
            if wanted not in said or (flags and "by-variable" in said):
                wrong.append((command, flags, said))
    promise(not wrong, wrong)


def test_a_flag_without_its_value_swallows_no_other():
    cluster = with_gala()
    for flags in (["--key", "--json"], ["--payload", "--timeout=5s"], ["--key", "-h"]):
        done = cluster("hold", "gala", "--buyer", 1, "--best", 1, *flags, check=False)
        promise(done.returncode >= 100 and "value is missing" in done.stderr, flags)
    assert cluster.json("availability", "gala")["total"]["held"] == 0
    cluster("hold", "gala", "--buyer", 1, "--best", 1, "--key=--json", "--payload", "--other")
    hold = ("hold", "gala", "--buyer", 1, "--best", 1, "--payload=--json")
    promise(cluster(*hold, "--json", check=False).stdout.startswith("{"), "a joined value")
    promise(cluster(*hold, "--key", "--json", check=False).returncode >= 100, "beside a joined one")


def test_an_export_keeps_bytes_that_are_not_utf_8():
    cluster = with_gala()
    for reference in (b"M\xfcller", b"M\xf6ller", "Müller".encode() + b"\xc3"):
        hold = cluster.json("hold", "gala", "--buyer", 1, "--best", 1)["hold"]
        cluster("buy", "gala", hold, "--reference", os.fsdecode(reference))
    cells = [line[1] for line in csv.reader(cluster("event", "export", "gala").stdout.splitlines())]
    promise(cells[1:] == [r"M\xfcller", r"M\xf6ller", r"Müller\xc3"], cells)


def on_a_terminal(cluster, *words):
    screen, terminal = pty.openpty()
    shown = b""
    with subprocess.Popen([PROGRAM, *words, "--config", cluster.file], stdout=terminal) as command:
        os.close(terminal)
        with suppress(OSError):  # That is how a terminal ends.
            while more := os.read(screen, 4096):
                shown += more
    assert command.returncode == 0
    return shown.decode().replace("\r\n", "\n")


def test_a_buyers_text_steers_no_terminal_and_no_spreadsheet():
    cluster = with_gala()
    web = cluster.gateway()
    references = [f"{start}=1+1" for start in "\u00a0\u3000\u2003\u200b\ufeff\x01"] + [
        "\uff1d1+1", "\x1b[1A\x1b]2;title\x07", "\u009b2J", "\r\x7f\x08x"]
    for reference in [*references, "é=1"]:
        hold = web("POST", f"{GALA}/holds", {"buyer": "1", "best": {"count": 1}})[1]["hold"]
        assert web("POST", f"{GALA}/holds/{hold}/purchase", {"reference": reference})[0] == 201
    cluster.spawn("export", "event", "export", "gala", "--config", cluster.file).wait()
    text = (cluster.folder / "export.out").read_bytes().decode()
    cells = [line[1] for line in csv.reader(io.StringIO(text, newline="")) if len(line) > 1][1:]
    promise(cells == [f"'{reference}" for reference in references] + ["é=1"], cells)
    for words in (["event", "export", "gala"], ["order", "gala", "ord_9"]):
        for shown in (on_a_terminal(cluster, *words), on_a_terminal(cluster, *words, "--json")):
            promise("2J" in shown and not re.search("[\0-\t\v-\x1f\x7f-\x9f]", shown), shown)
    as_json = on_a_terminal(cluster, "order", "gala", "ord_9", "--json")
    assert json.loads(as_json)["reference"] == references[8]


def test_http_1_0_has_no_chunks_and_no_interim_answer():
    web = with_gala().gateway()
    body = '{"buyer": "1", "best": {"count": 1}}'

    def statuses(rest):
        with socket.create_connection((web.host, web.port)) as peer:
            peer.sendall(f"POST {GALA}/holds HTTP/1.0\r\nAuthorization: Bearer {web.token}\r\n"
                         f"{rest}".encode())
            peer.shutdown(socket.SHUT_WR)
            return re.findall(rb"HTTP/1.. (\d+)", peer.makefile("rb").read())

    promise(statuses(f"Expect: 100-continue\r\nContent-Length: {len(body)}\r\n\r\n{body}")
            == [b"201"], "it got an interim answer")
    promise(statuses("Connection: keep-alive\r\nTransfer-Encoding: chunked\r\n\r\n"
                     f"{len(body):x}\r\n{body}\r\n0\r\n\r\nGET /healthz HTTP/1.0\r\n\r\n")
            == [b"400"], "its chunks were taken")


scenario.main()
