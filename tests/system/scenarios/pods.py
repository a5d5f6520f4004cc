"""Runs the shipped manifests in namespaces, in place of Kubernetes and a container runtime.

A pod gets the manifest's command, variables, volumes and probes, and the container file's
variables. Its root is new and read-only, and it has its own address, /dev/shm and processes.
Nothing here schedules, limits or changes users. As a program, this is the `kubectl` of `found`.
"""

import os
import re
import shlex
import shutil
import subprocess
import sys
from pathlib import Path

import yaml

from rig import PROGRAM, Web
from scenario import ROOT, eventually, system

OBJECTS = Path("objects")
NEW_ROOT = """mount -t tmpfs layer root; cd root
mkdir -p usr proc dev/shm etc opt; touch opt/tessera etc/hosts dev/null
mount --rbind /usr usr; for top in bin lib lib64; do ln -s usr/$top $top; done
mount -t proc proc proc; mount -t tmpfs shm dev/shm
mount --bind /dev/null dev/null; mount --bind /etc/hosts etc/hosts
"""


def kubectl(verb, *words):
    if verb == "create":
        made = OBJECTS / words[0] / words[2 if words[0] == "secret" else 1]
        made.mkdir(parents=True, exist_ok=True)
        for given in (word.split("=")[1:] for word in words if word.startswith("--from-file=")):
            if Path(given[-1]).is_dir():
                shutil.copytree(given[-1], made, dirs_exist_ok=True)
            else:
                shutil.copy(given[-1], made / Path(given[0]).name)
    elif verb == "apply":
        for one in yaml.safe_load_all(sys.stdin):
            Path("draft").write_text(yaml.dump(one))
            Path("draft").rename(OBJECTS / f"{one['kind']}-{one['metadata']['name']}")
    elif verb == "delete":
        OBJECTS.joinpath(*words).rename(f"deleted-{words[1]}")
    else:
        assert verb == "rollout"
        eventually(Path("rolled-out").exists)


def lay_network(names):
    """Gives each pod a network namespace, and its name an address."""
    lines = ["mount -t tmpfs tmpfs /run", "ip link add pods type bridge",
             "ip address add 10.9.0.254/24 dev pods", "ip link set pods up"]
    hosts = "127.0.0.1 localhost\n"
    for number, name in enumerate(names, 1):
        pod = name.split(".")[0]
        hosts += f"10.9.0.{number} {name} {pod}\n"
        lines += [f"ip netns add {pod}", f"ip link add v{number} type veth peer eth0 netns {pod}",
                  f"ip link set v{number} master pods up", f"ip -n {pod} link set lo up",
                  f"ip -n {pod} address add 10.9.0.{number}/24 dev eth0",
                  f"ip -n {pod} link set eth0 up"]
    Path("hosts").write_text(hosts)
    for line in *lines, "mount --bind hosts /etc/hosts":
        system(*line.split())


class Pod:
    def __init__(self, owner, name, node, has_vmclock=False):
        self.name, self.node = name, node
        self.spec = yaml.safe_load((OBJECTS / owner).read_text())["spec"]["template"]["spec"]
        (self.container,) = self.spec["containers"]
        image = (ROOT / "packaging/Containerfile").read_text()
        variables = {key: re.sub(r"log_path=\S*", "", value).replace(str(ROOT / ".ci"), "/ci")
                     for key, value in os.environ.items() if "SAN_OPTIONS" in key}
        variables |= dict(re.findall(r"^ENV (\w+)=(.*)", image, re.M))
        variables |= {one["name"]: one.get("value", name) for one in self.container["env"]}
        script = NEW_ROOT + f"mount --bind {shlex.quote(str(PROGRAM))} opt/tessera\n"
        script += f"mkdir ci; mount --bind {shlex.quote(str(ROOT / '.ci'))} ci\n"
        if has_vmclock:
            script += "mkdir -p sys/class/misc/vmclock0\n"
        user = self.spec["securityContext"]["runAsUser"]
        for mount in self.container["volumeMounts"]:
            # The replica's folder of /dev/shm is named after its user, who here is root.
            path = mount["mountPath"].replace(f"tessera-{user}", "tessera-0")
            script += "mkdir -p .{1}; mount --bind ../{0} .{1}\n".format(
                self.source_of(mount["name"]), path)
        script += 'mount --options-mode ignore -o remount,ro .; exec chroot . "$@"'
        Path("root").mkdir(exist_ok=True)
        with open(f"{name}.out", "ab") as log:
            self.process = subprocess.Popen(
                ["nsenter", f"--net=/run/netns/{name}", "unshare", "--mount", "--pid",
                 "--kill-child", "sh", "-ec", script, "sh", *self.container["command"]],
                env=variables | {"PATH": "/opt:/usr/bin:/usr/sbin"}, stdout=log, stderr=log)

    def source_of(self, name):
        volume = next((one for one in self.spec["volumes"] if one["name"] == name), {})
        source = Path("volumes", f"{name}-{self.name}")
        if "hostPath" in volume:
            source = Path("nodes", self.node)
        elif "configMap" in volume:
            source = OBJECTS / "configmap" / volume["configMap"]["name"]
            assert source.exists() or volume["configMap"]["optional"]
        source.mkdir(parents=True, exist_ok=True)
        if "hostPath" in volume:
            if not source.is_mount():
                system("mount", "-t", "tmpfs", "shm", source)
            source /= Path(volume["hostPath"]["path"]).relative_to("/dev/shm")
            source.mkdir(0o755, exist_ok=True)
        if secret := volume.get("secret"):
            whole = OBJECTS / "secret" / secret["secretName"]
            for key in [item["key"] for item in secret.get("items", [])] or os.listdir(whole):
                shutil.copyfile(whole / key, source / key)
                (source / key).chmod(secret["defaultMode"])
        return source

    def passes(self, probe):
        asked = self.container[f"{probe}Probe"]["httpGet"]
        return Web(asked["port"], host=self.name).raw("GET", asked["path"])[0] == 200

    def stop(self, how):
        pid = self.process.pid
        os.kill(int(Path(f"/proc/{pid}/task/{pid}/children").read_text()), how)
        return self.process.wait()


if __name__ == "__main__":
    kubectl(*sys.argv[1:])
