"""The operator, who does only what the manual and the tools' messages say.

Like a real one, it knows which disks have been lost. It gives up nothing of a replica that no
fault has touched, so a group that needs that has failed.
"""

import itertools
import json
import re
import signal
import time
from pathlib import Path

from exits import CRASHES
from machines import places_of
from rig import HEARD
from runbooks.hosts import Host
from scenario import PATIENCE_S, Broken, promise, within

# How long a group that is not ready gets before the operator asks why.
GRACE_S = 1.5


class Operator:
    def __init__(self, cluster, shop, sync_ms):
        self.cluster, self.shop, self.sync_ms = cluster, shop, sync_ms
        self.began_at = time.monotonic()
        self.numbers = itertools.count()
        self.group = []  # The host of each place.
        self.left = []  # Hosts that a replica has left, and that still have its data.
        self.spare = []  # Those whose data has been deleted.
        self.lost = set()  # Hosts whose data is gone or damaged.
        self.markless = set()  # Hosts that have the newest data, whole, but no mark for it.
        self.shaken = set()  # Hosts whose replica has a reason to exit.
        self.mixed = set()  # Hosts where a restored directory was copied over an old one.
        self.losses = []  # The firewall's rules when all is well.
        self.settings = []  # The flags of `init` and `restore`.
        self.newcomers = {}  # The files from `init` or `restore`, by place.

    def say(self, text):
        text = text.replace(f"{Path.cwd()}/", "")
        print(f"{time.monotonic() - self.began_at:6.1f}  {text}\n", end="")

    def new_host(self, place, network=None):
        number = next(self.numbers)
        return Host(self.cluster, place, f"r{place}-host{number}",
                    number if network is None else network, self.sync_ms)

    def spare_votes(self):
        return len(self.group) // 2

    def others(self, hosts):
        return [host for host in self.group if host not in hosts]

    def wait(self, condition, seconds=PATIENCE_S):
        value = within(seconds, lambda: self.shop.flaws or condition())
        self.shop.check()
        return value

    def start(self, hosts):
        if hosts := [host for host in hosts if not host.runs()]:
            self.say(f"start {hosts}")
        for host in hosts:
            self.reap(host)
            host.start()

    def stop(self, hosts, how=signal.SIGKILL):
        if running := [host for host in hosts if host.runs()]:
            self.say(f"{signal.Signals(how).name} {running}")
        for host in hosts:
            if host in running:
                host.process.send_signal(how)
            else:
                self.reap(host)
        for host in running:
            code = host.process.wait(PATIENCE_S)
            promise(code not in CRASHES, f"{host} crashed with {code}: {host.last_words()}")
            host.stopped_cleanly = code == 0
            host.stop()

    def cut_power(self, hosts, rng):
        self.stop(hosts)
        for host in hosts:
            if host in self.markless and host.has_unsynced_copy():
                self.markless.remove(host)
                self.lost.add(host)
            host.cut_power(rng)
        if hosts:
            self.say(f"that was a power cut of {hosts}")

    def hand_out_file(self):
        for host in self.group:
            host.get_file()

    def reap(self, host):
        """Reads why a replica has exited, and does what it says."""
        if host.process is None:
            return
        code, words = host.process.poll(), host.last_words()
        host.stopped_cleanly = False
        host.stop()
        self.say(f"{host} exited with {code}: {words}")
        promise(code not in CRASHES, f"{host} crashed with {code}: {words}")
        if host not in self.group or code == -signal.SIGKILL:
            return
        promise(code == 1 and host in self.lost | self.markless | self.shaken,
                f"{host} exited with {code}, and no fault had touched it: {words}")
        if host in self.mixed and re.search("Move it away|belongs to", words):
            self.say(f"deploy {host} into an empty place")
            host.empty()
            host.receive(self.newcomers[host.place])
            self.mixed.remove(host)
        elif re.search("empty the directory|Move it away|on an empty directory", words):
            promise(host in self.lost, f"{host} asks to give up sound files: {words}")
            self.say(f"empty {host}")
            host.empty()

    def hear(self, hosts):
        """Starts them. Returns whether they all answer operators, or else one has exited."""
        self.start(hosts)
        promise(self.wait(lambda: all(re.search(HEARD, host.said()) or not host.runs()
                                      for host in hosts)), f"{hosts} do not start")
        return all(host.runs() for host in hosts)

    def run(self, *words):
        done = self.cluster(*words, check=False)
        last = done.stderr.strip() if done.returncode else done.stdout.strip().rpartition("\n")[2]
        self.say(f"{' '.join(map(str, words))}: {done.returncode} {last}")
        return done

    def cut_short(self, seconds, *words):
        self.say(f"{' '.join(map(str, words))}, cut short")
        command = self.cluster.spawn(words[0], *words, "--config", self.cluster.file)
        time.sleep(seconds)
        command.kill()
        command.wait()

    def vouch(self, hosts):
        """Their machines have only rebooted. Their wait may end meanwhile, or begin again."""
        for host in hosts:
            done = self.run("vouch", "--group", 0, "--replica", host.place, "--yes")
            promise(done.returncode == 0 or re.search("no witness|restarted", done.stderr)
                    or not host.runs(), f"vouch refuses the sound files of {host}: {done.stderr}")

    def recover_in_place(self):
        """Marks are lost, so it cannot know that no sale is. The buyers' check still must."""
        if not self.hear(self.group):
            return
        done = self.run("recover", "--group", 0)
        if "--accept-loss" in done.stderr:
            done = self.run("recover", "--group", 0, places_of(self.group), "--accept-loss",
                            "--group-count", 1)
        promise(done.returncode == 0, f"recover fails: {done.stderr}")
        self.lost.clear()
        self.markless.clear()

    def status(self):
        done = self.cluster("status", "--json", check=False)
        promise(done.returncode in (0, 2, 3), f"status exits with {done.returncode}: "
                f"{[row.get('divergence') for row in self.rows(done)]} {done.stderr}")
        return done

    @staticmethod
    def rows(status):
        return json.loads(status.stdout or '{"replicas": []}')["replicas"]

    def heed(self, rows):
        """Follows the warnings of `status`, and the runbooks for a group without a majority."""
        for row in rows:
            warnings = "\n".join(row["warnings"])
            if advice := re.search("move it back: tessera (replace .*)", warnings):
                self.run(*advice[1].split())
        waiting = [self.group[row["replica"]] for row in rows
                   if any("it waits for" in warning for warning in row["warnings"])]
        voteless = self.lost | self.markless
        if any(row["ready"] for row in rows):
            return
        if len(voteless) > self.spare_votes():
            self.recover_in_place()
        elif len(voteless) == self.spare_votes():
            # With fewer, a majority of the others would end any wait, and must be left to.
            self.vouch([host for host in waiting if host not in voteless])

    def recover(self):
        """The faults have ended. Brings the group to where `status` exits with 0, and it sells."""
        deadline = time.monotonic() + PATIENCE_S
        while True:
            self.start(self.group)
            ready = self.wait(lambda: not all(host.runs() for host in self.group)
                              or all(host.is_ready() for host in self.group), GRACE_S)
            if all(host.runs() for host in self.group):
                status = self.status()
                if status.returncode == 0:
                    break
                if not ready:
                    self.heed(self.rows(status))
            if time.monotonic() > deadline:
                table = self.cluster("status", check=False).stdout
                raise Broken(f"the faults have ended, but the group is not well:\n{table}")
        self.say("status exits with 0")
        promise(self.shop.sells(), "status exited with 0, but nothing sells")
        for hosts in (self.lost, self.markless, self.shaken, self.mixed):
            hosts.clear()

    def expect_truth(self):
        """While a fault lasts, the group must sell or `status` must say that it does not."""
        since = time.monotonic()
        promise(self.wait(lambda: self.shop.sold_since(since) or self.status().returncode != 0,
                          PATIENCE_S / 2), "status goes on exiting with 0, but nothing sells")

    def expect_sales(self, count=2):
        for _ in range(count):
            promise(self.shop.sells(), "a majority runs, but nothing sells")

    def linger(self):
        """Leaves those that run time to sell, which they may not be entitled to."""
        self.say("it sells" if self.shop.sells(GRACE_S) else "it does not sell")

    def retire(self, hosts):
        """The last step of a move or a replacement."""
        hosts = list(hosts)
        self.stop(hosts)
        for host in hosts:
            self.say(f"delete the data of {host}")
            host.empty()
            self.left.remove(host)
            self.spare.append(host)
