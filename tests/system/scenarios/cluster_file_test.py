"""Commands that edit the cluster file or share a folder, and processes that follow the file."""

import errno
import os
import shutil
import signal
import socket
import ssl
import struct
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import scenario
from rig import Cluster, addresses, tessera
from scenario import PATIENCE_S, eventually, promise, system, within


def at_once(*calls):
    with ThreadPoolExecutor(len(calls)) as pool:
        return [future.result() for future in [pool.submit(call) for call in calls]]


def test_replacements_side_by_side_are_all_kept():
    cluster = Cluster.up(groups=2)
    # Its group has to elect first, so that command saves last.
    places = [cluster.leader(0), (cluster.leader(1) + 1) % 3]
    cluster.stop(*enumerate(places))
    at_once(*(lambda g=g: cluster("replace", "-g", g, "-r", places[g], f"127.9.9.{g + 1}:9000")
              for g in (0, 1)))
    names = [group[place] for group, place in zip(cluster.groups(), places)]
    promise(names == ["127.9.9.1:9000", "127.9.9.2:9000"], names)


def test_an_edit_keeps_mode_links_and_comments():
    cluster = Cluster.up()
    real = cluster.file.rename("real.toml").absolute()
    cluster.file.symlink_to(real)
    real.write_text("# Ours\n" + real.read_text())
    real.chmod(0o664)
    cluster("replace", "-g", 0, "-r", (cluster.leader() + 1) % 3, "127.9.9.1:9000", umask=0o077)
    promise(cluster.file.is_symlink() and real.stat().st_mode & 0o777 == 0o664, real.stat())
    os.link(real, "other.toml")
    cluster("replace", "-g", 0, "-r", (cluster.leader() + 1) % 3, "127.9.9.2:9000")
    text = Path("other.toml").read_text()
    promise("# Ours" in text and "127.9.9.2:9000" in text, text)


def test_the_gateways_view_keeps_to_a_sound_file():
    cluster = Cluster.up(replicas=1)
    web = cluster.gateway()
    ours = cluster.file.read_text()
    for text in (ours[:40], Cluster.init(folder="other", site=2).file.read_text()):
        cluster.file.write_text(text)
        time.sleep(0.3)  # The view's lifetime.
        status, view = web("GET", "/v1/cluster")
        promise(status == 200 and "warning" in view, view)
        promise([one["address"] in ours for one in view["groups"][0]["replicas"]] == [True], view)
    cluster.file.write_text(ours)
    eventually(lambda: "warning" not in web("GET", "/v1/cluster")[1], "the warning to end")


def test_a_gateway_logs_a_file_that_it_refuses():
    cluster = Cluster.init(replicas=1)
    cluster.gateway("--sale-only")
    log, ours = cluster.folder / "gateway-8080.out", cluster.file.read_text()
    Cluster.init(folder="other", site=2).file.replace(cluster.file)
    promise(within(20, lambda: "is now another cluster's" in log.read_text()), "it says nothing")
    cluster.file.write_text(ours)
    eventually(lambda: "sound again" in log.read_text(), "the warning to end")
    promise(log.read_text().count("another cluster's") == 1, "it says so again and again")
    assert cluster.stop(how=signal.SIGTERM) == [0]


def test_a_refused_file_cuts_no_tls_connection():
    cluster = Cluster.up(replicas=1)
    cluster("event", "create", "gala", "--grid", "1x1x9")
    system("openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/CN=t", "-keyout",
           "key", "-out", "chain", "-addext", "subjectAltName=DNS:t", capture_output=True)
    cluster.spawn("tls", "gateway", "-c", cluster.file, "--threads", 1, "--port", 8443,
                  "--url-file", "url", "--tls-cert", "chain", "--tls-key", "key")
    eventually(Path("url").exists, "the gateway")
    cluster.file.write_text(cluster.file.read_text().replace('id = "', 'id = "x'))
    token = (cluster.folder / "keys/sale.token").read_text().strip()

    link = socket.create_connection(("127.0.0.1", 8443), PATIENCE_S)
    incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
    tls = ssl.create_default_context(cafile="chain").wrap_bio(incoming, outgoing,
                                                              server_hostname="t")

    def in_halves(step):
        while True:
            try:
                return step()
            except ssl.SSLWantReadError:
                sent = outgoing.read()
                got = b""
                with suppress(ConnectionError):
                    for half in (sent[:len(sent) // 2], sent[len(sent) // 2:]):
                        link.sendall(half)
                        time.sleep(0.02)
                    got = link.recv(65536)
                promise(got, "the connection was cut")
                incoming.write(got)

    in_halves(tls.do_handshake)
    for _ in range(60):  # The file is read once a second.
        tls.write(b"GET /v1/events/gala HTTP/1.1\r\nHost: t\r\n"
                  b"Authorization: Bearer %s\r\n\r\n" % token.encode())
        answer = b""
        while not answer.endswith(b"}\n"):
            answer += in_halves(lambda: tls.read(65536))
        promise(answer.startswith(b"HTTP/1.1 200"), answer)


def running():
    states = (path.read_text() for path in Path("/proc").glob("[0-9]*/stat"))
    return [state for state in states if "(tessera)" in state and ") Z " not in state]


def test_down_stops_all_that_two_ups_started():
    def up():
        return tessera("cluster", "up", "local", check=False).returncode

    tessera("cluster", "up", "local", "--groups", 1, "--replicas", 3)
    shutil.copytree("local/run", "copy/run")
    shutil.copy("local/cluster.toml", "copy")
    tessera("cluster", "down", "copy")
    promise(len(running()) == 4, "a copy of the folder stopped the original")
    for _ in range(3):
        tessera("cluster", "down", "local")
        promise(at_once(up, up) == [0, 0], "one failed")
    tessera("cluster", "down", "local")
    promise(not running(), running())


def test_status_says_why_a_name_that_was_replaced_stays_out():
    cluster = Cluster.up()
    before = cluster.file.read_text()
    place = (cluster.leader() + 1) % 3
    name = cluster.groups()[0][place]
    cluster.stop((0, place))
    cluster("replace", "-g", 0, "-r", place, "127.9.9.1:9000")
    cluster.file.write_text(before)
    shutil.rmtree(cluster.data(0, place))
    cluster.start(0, place)
    advice = f"tessera replace -g 0 -r {place} {name}"
    promise(within(20, lambda: advice in cluster("status", check=False).stdout), "no reason")
    cluster(*advice.split()[1:])
    cluster.wait_ready()


def test_an_edit_keeps_the_access_list():
    cluster = Cluster.up(replicas=1)
    # The owner, user 0, the group, the mask and the others, as the kernel takes them.
    entries = ((1, 6, -1), (2, 4, 0), (4, 0, -1), (16, 4, -1), (32, 0, -1))
    acl = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)
    name = "system.posix_acl_access"
    try:
        os.setxattr(cluster.folder, "system.posix_acl_default", acl)
    except OSError as error:
        assert error.errno == errno.ENOTSUP
        return  # No file here can have one.
    cluster("add-group", addresses(1, 1))
    promise(name not in os.listxattr(cluster.file), "it has taken its folder's")
    os.removexattr(cluster.folder, "system.posix_acl_default")
    os.setxattr(cluster.file, name, acl)
    cluster("add-group", addresses(2, 1))
    promise(name in os.listxattr(cluster.file) and os.getxattr(cluster.file, name) == acl, "lost")


def test_a_mounted_file_is_edited_or_refused_at_once():
    cluster = Cluster.up(replicas=1)
    outer = Path(shutil.copy(cluster.file, "outer.toml"))
    system("mount", "--bind", "-o", "ro", outer, cluster.file)
    done = cluster("add-group", addresses(1, 1), check=False)
    promise(done.returncode == 1 and not cluster.data(1, 0).exists(), done)
    system("umount", "--lazy", cluster.file)
    system("mount", "--bind", outer, cluster.file)
    promise("Added group 1" in cluster("add-group", addresses(2, 1), check=False).stdout, "refused")
    promise(addresses(2, 1) in outer.read_text(), outer.read_text())


if __name__ == "__main__":
    scenario.main()
