"""Viewers, stalled readers, slow callers and a silent group leave a gateway room to sell."""

import http.client
import json
import resource
import select
import signal
import socket
import threading
import time

import scenario
from rig import Cluster, Web
from scenario import PATIENCE_S, eventually, promise

GALA = "/v1/events/gala"
HOLD = {"buyer": "1", "best": {"count": 1}}
PATIENT = ("--call-timeout-ms", 1000 * PATIENCE_S, "--request-timeout-ms", 1000 * PATIENCE_S)


def with_gala(groups=1, grid="1x10x50"):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    cluster = Cluster.up(groups, 1)
    cluster("event", "create", "gala", "--grid", grid, "--group", 0, "--timeout", "60s")
    return cluster


def send(web, method, path, body="", headers=""):
    """Returns the connection, from which nothing has been read."""
    peer = socket.socket()
    peer.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    peer.settimeout(PATIENCE_S)
    peer.connect((web.host, web.port))
    peer.sendall(f"{method} {path} HTTP/1.1\r\nHost: t\r\nAuthorization: Bearer {web.token}\r\n"
                 f"{headers}Content-Length: {len(body)}\r\n\r\n{body}".encode())
    return peer


def status_on(peer):
    return int(peer.recv(12, socket.MSG_PEEK)[9:])


def test_viewers_and_readers_make_way_for_buyers():
    cluster = with_gala()
    for port, path in [(8080, f"{GALA}/changes/stream"), (8081, f"{GALA}/seat-map")]:
        web = cluster.gateway("--max-connections", 20, *PATIENT, port=port)
        crowd = []
        while status_on(peer := send(web, "GET", path)) == 200:
            crowd.append(peer)
        assert len(crowd) == 20
        buyers = [send(web, "POST", f"{GALA}/holds", json.dumps(HOLD)) for _ in range(20)]
        promise([status_on(buyer) for buyer in buyers] == [201] * 20, f"{path} keeps buyers out")
        assert web("POST", f"{GALA}/holds", HOLD)[1]["code"] == "too_many_connections"


def call_until_refused(web, *call):
    """Returns the callers that wait. Slowly, so that the gateway notices a silence in time."""
    callers, refusals = [], []
    while len(refusals) < 30:
        callers.append(send(web, *call))
        for refused in select.select(callers, [], [], 0.05)[0]:
            refusals.append(refused.recv(4096))
            callers.remove(refused)
            refused.close()
    assert len(callers) >= 70
    promise(all(b'"overloaded","outcome":"not_done"' in text for text in refusals), refusals[0])
    return callers


def test_a_silent_group_leaves_room_for_the_others_buyers():
    cluster = with_gala(groups=2)
    cluster("event", "create", "far", "--grid", "1x10x50", "--group", 1)
    web = cluster.gateway("--max-connections", 100, *PATIENT)
    for _ in range(2):  # One for each thread.
        assert web("POST", "/v1/events/far/holds", HOLD)[0] == 201
    cluster.stop((1, 0))
    callers = call_until_refused(web, "POST", "/v1/events/far/holds", json.dumps(HOLD))
    promise(web("POST", f"{GALA}/holds", HOLD)[0] == 201, "the other group's buyer is kept out")
    cluster.start(1, 0)
    promise([status_on(caller) for caller in callers[:70]] == [201] * 70, "those that waited")


def test_a_dead_group_leaves_room_for_one_that_is_only_slow():
    cluster = with_gala(groups=2)
    far = cluster.json("event", "create", "far", "--grid", "1x10x50", "--group", 1)["event"]
    web = cluster.gateway("--max-connections", 100, *PATIENT)
    cluster.stop((1, 0))
    dead = call_until_refused(web, "POST", f"/v1/events/{far}/holds", json.dumps(HOLD))
    cluster.processes[0, 0].send_signal(signal.SIGSTOP)
    buyers = []
    for _ in range(10):
        buyers.append(send(web, "POST", f"{GALA}/holds", json.dumps(HOLD)))
        promise(not select.select(buyers, [], [], 0.1)[0], f"refused beside {len(dead)} calls")
    cluster.processes[0, 0].send_signal(signal.SIGCONT)
    promise([status_on(buyer) for buyer in buyers] == [201] * 10, "those that waited")


def test_an_event_that_has_moved_to_a_silent_group_leaves_room_too():
    cluster = with_gala(groups=2)
    cluster("event", "create", "far", "--grid", "1x10x50", "--group", 0)
    cluster("event", "move", "far", "--to", 1, "--timeout", "60s")
    cluster.stop((1, 0))
    web = cluster.gateway("--max-connections", 100, *PATIENT)
    answers, done = [], threading.Event()

    def buy_in_its_birthplace():  # On one connection for each thread.
        link = http.client.HTTPConnection("127.0.0.1", web.port)
        while not done.wait(0.01):
            link.request("GET", GALA, headers={"Authorization": f"Bearer {web.token}"})
            answer = link.getresponse()
            answer.read()
            answers.append(answer.status)

    buyers = [threading.Thread(target=buy_in_its_birthplace, daemon=True) for _ in range(2)]
    for buyer in buyers:
        buyer.start()
    eventually(lambda: len(answers) > 10, "the buyers' first answers")
    callers = call_until_refused(web, "POST", "/v1/events/far/holds", json.dumps(HOLD))
    promise(web("POST", f"{GALA}/holds", HOLD)[0] == 201, f"{len(callers)} keep a buyer out")
    done.set()


def test_the_group_that_an_event_has_left_is_not_blamed_for_its_silence():
    cluster = with_gala(groups=2)
    cluster("event", "create", "far", "--grid", "1x10x50", "--group", 0)
    web = cluster.gateway("--max-connections", 100, *PATIENT)
    for event in ("far", "far", "gala", "gala"):  # One for each thread.
        assert web("POST", f"/v1/events/{event}/holds", HOLD)[0] == 201
    cluster("event", "move", "far", "--to", 1, "--timeout", "60s")
    cluster.stop((1, 0))
    callers = call_until_refused(web, "POST", "/v1/events/far/holds", json.dumps(HOLD))
    for _ in range(2):
        status, answer = web("POST", f"{GALA}/holds", HOLD)
        promise(status == 201, f"beside {len(callers)} calls: {answer}")


def test_lists_leave_room_while_group_0_is_silent():
    cluster = with_gala(groups=2)
    far = cluster.json("event", "create", "far", "--grid", "1x10x50", "--group", 1)["event"]
    web = cluster.gateway("--max-connections", 100, *PATIENT)
    cluster.stop((0, 0))
    callers = call_until_refused(web, "GET", "/v1/events")
    promise(web("GET", f"/v1/events/{far}")[0] == 200, f"{len(callers)} keep a reader out")


def test_stalled_readers_of_old_manifests_count_against_the_memory():
    cluster = with_gala(grid="100x50x50")
    web = cluster.gateway(*PATIENT)
    text_bytes = len(web.raw("GET", f"{GALA}/manifest")[1])
    stalled = []
    while not stalled or status_on(stalled[-1]) == 200:
        promise(len(stalled) * text_bytes <= 65 << 20, "they have more than the readers' part")
        assert web("POST", f"{GALA}/amend", {"max_per_buyer": 9 + len(stalled)})[0] == 200
        stalled.append(send(web, "GET", f"{GALA}/manifest"))
    assert status_on(stalled[-1]) == 429 and len(stalled) > 20
    assert web("POST", f"{GALA}/holds", HOLD)[0] == 201
    for reader in stalled:
        reader.close()
    eventually(lambda: web.raw("GET", f"{GALA}/manifest")[0] == 200, "room for a reader")


def test_readers_of_an_amended_manifest_share_their_reads():
    cluster = with_gala()
    web = cluster.gateway(*PATIENT)
    assert web("GET", f"{GALA}/manifest")[1]["revision"] == 0
    cluster("event", "amend", "gala", "--max-per-buyer", 4)

    def requests():
        time.sleep(0.3)  # Longer than the gateway keeps its view.
        return web("GET", "/v1/cluster")[1]["groups"][0]["replicas"][0].get("requests")

    before = eventually(requests)
    cluster.processes[0, 0].send_signal(signal.SIGSTOP)
    readers = [send(web, "GET", f"{GALA}/manifest") for _ in range(500)]
    for _ in range(2):  # Each thread has then taken all its readers.
        assert web("GET", "/healthz")[0] == 200
    cluster.processes[0, 0].send_signal(signal.SIGCONT)
    for reader in readers:
        answer = http.client.HTTPResponse(reader)
        answer.begin()
        assert json.load(answer)["manifest"]["terms"]["max_per_buyer"] == 4
    promise((made := eventually(requests) - before) < 100, f"the group got {made} requests")


def test_a_stream_goes_on_while_revisions_keep_coming():
    cluster = with_gala(grid="100x50x50")
    web = cluster.gateway(*PATIENT)
    viewer = send(web, "GET", f"{GALA}/changes/stream")
    viewer.recv(4096)
    other = cluster.gateway(*PATIENT, port=8081)
    assert other("GET", GALA)[0] == 200
    operators = []
    heard = set()  # How many revisions had been asked for at each message.
    while len({asked // 20 for asked in heard}) < 8:
        promise(len(operators) < 900, f"it spoke at {heard}")  # A page is full at 1,000 changes.
        row, seat = divmod(len(operators), 50)
        seats = [{"section": "S1", "row": f"{row + 1}", "seat": f"{seat + 1}"}]
        operators.append(send(other, "POST", f"{GALA}/channels/club", json.dumps({"seats": seats})))
        while select.select([viewer], [], [], 0.01)[0]:
            assert viewer.recv(1 << 16)
            heard.add(len(operators))


def test_a_query_of_many_parameters_is_refused_before_it_waits():
    cluster = with_gala()
    web = cluster.gateway()
    cluster.stop((0, 0))
    status, answer = web("GET", f"{GALA}?" + "&".join(f"{number:x}" for number in range(1500)))
    promise(status == 400, answer)


def test_a_stream_that_resumes_in_an_outage_is_told_to_come_back():
    cluster = with_gala()
    web = cluster.gateway("--call-timeout-ms", 200)
    cluster.stop((0, 0))
    answer = http.client.HTTPResponse(
        send(web, "GET", f"{GALA}/changes/stream", headers="Last-Event-ID: 0\r\n"))
    answer.begin()
    promise((answer.status, answer.headers["Content-Type"], answer.read())
            == (200, "text/event-stream", b"retry: 1000\n"), answer.status)
    assert web("GET", f"{GALA}/changes/stream")[0] == 504


def test_a_slow_upload_hears_its_refusal():
    cluster = with_gala()
    web = cluster.gateway(*PATIENT)

    def slowly():
        for _ in range(30):
            time.sleep(0.1)
            yield b"x" * 100_000

    seller = Web(web.port, (cluster.folder / "keys/sale.token").read_text().strip())
    promise(seller("POST", "/v1/imports?name=big", slowly())[0] == 403, "it got no answer")


def test_a_replica_that_answers_late_is_not_shown_as_down():
    cluster = with_gala()
    web = cluster.gateway()
    replica = cluster.processes[0, 0]
    replica.send_signal(signal.SIGSTOP)
    threading.Timer(0.35, replica.send_signal, [signal.SIGCONT]).start()
    view = web("GET", "/v1/cluster")[1]["groups"][0]
    promise(view["replicas"][0]["role"] != "down", view)


def test_a_gateway_outlives_its_terminal():
    cluster = with_gala()
    web = cluster.gateway()
    cluster.processes["gateway", web.port].send_signal(signal.SIGHUP)
    promise(web("POST", f"{GALA}/holds", HOLD)[0] == 201, "it has ended")


scenario.main()
