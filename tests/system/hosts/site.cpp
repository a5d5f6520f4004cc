#include "system/hosts/site.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>
#include <sys/mount.h>

#include <fstream>

namespace tessera::hosts {

void Site::SetUp() {
  if (!in_own_namespaces) GTEST_SKIP() << "it needs user namespaces, iproute2 and nftables";
  // Threads and processes that start from now on are on the new web host.
  ASSERT_EQ(unshare(CLONE_NEWNET), 0);
  std::ofstream(scratch / "nsswitch.conf") << "hosts: files\n";
  std::ofstream(scratch / "hosts-") << "";
  // The new /run also hides any cache of this machine's names.
  mounts_ = {"/run", "/etc/nsswitch.conf", "/etc/hosts"};
  on(kWeb, fmt::format("mount -t tmpfs tmpfs /run; mount --bind {} {}; mount --bind {} {}",
                       (scratch / "nsswitch.conf").string(), mounts_[1],
                       (scratch / "hosts-").string(), mounts_[2]));
  on(kWeb, "ip netns add switch; ip -n switch link add name bridge mtu 9000 up type bridge");
  plug_in(kWeb, "10.9.0.100");
  config::Group& group = setup.named_groups.emplace_back();
  for (const ReplicaId id : all) {
    plug_in(machine(id), ip_of(id));
    names[machine(id)] = ip_of(id);
    group.names.push_back(machine(id) + ":7000");
  }
  publish_names();
  setup.place = [this](Target target, cluster::Launch launch) {
    launch.arguments.insert(launch.arguments.end(), serve_flags.begin(), serve_flags.end());
    return placed_on(machine(target.replica), std::move(launch));
  };
}

void Site::TearDown() {
  Rig::TearDown();
  cluster.reset();
  for (const std::string& point : mounts_) umount2(point.c_str(), MNT_DETACH);
}

cluster::Launch Site::placed_on(const std::string& host, cluster::Launch launch) const {
  if (host == kWeb) return launch;
  std::vector<std::string> wrapper{"nsenter",
                                   "--net=/run/netns/" + host,
                                   "unshare",
                                   "--mount",
                                   "sh",
                                   "-c",
                                   R"(mount --bind "$0" /etc/hosts && exec "$@")",
                                   scratch / ("hosts-" + host),
                                   launch.program};
  launch.arguments.insert(launch.arguments.begin(), wrapper.begin(), wrapper.end());
  launch.program = "/usr/bin/env";
  return launch;
}

void Site::on(const std::string& host, const std::string& script) {
  const Scratch output;
  std::vector<std::string> command{"sh", "-ec", script};
  if (host != kWeb) command.insert(command.begin(), {"nsenter", "--net=/run/netns/" + host});
  if (cluster::Child({"/usr/bin/env", command, output / "out"}).wait() != 0) {
    throw std::runtime_error(script + ": " + config::read_text(output / "out"));
  }
}

void Site::plug_in(const std::string& host, const std::string& ip) {
  hosts_.push_back(host);
  if (host != kWeb) on(kWeb, "ip netns add " + host);
  on(host, fmt::format("ip link add name eth mtu 9000 gso_max_segs 1 up type veth "
                       "peer name {0} mtu 9000 netns switch;"
                       "ip -n switch link set {0} master bridge up;"
                       "ip address add {1}/24 dev eth; ip link set lo up",
                       host == kWeb ? "web" : host, ip));
}

void Site::switch_off(ReplicaId id) {
  on(kSwitch, "ip link set down " + machine(id));
  power_cut({id});
  for (const std::string& host : hosts_) on(host, "ip neighbour flush to " + ip_of(id));
}

void Site::switch_on(ReplicaId id) {
  on(kSwitch, "ip link set up " + machine(id));
  restart({id});
}

void Site::raise_firewall(const std::string& host, const std::string& open_ports) {
  on(host, fmt::format("nft 'table ip wall {{ chain in {{"
                       "  type filter hook input priority 0; policy drop;"
                       "  ct state established accept; iif lo accept; {}"
                       "}}; }}'",
                       open_ports.empty() ? "" : "udp dport " + open_ports + " accept;"));
}

// In place and at one length, since the files are mounted and are being read.
void Site::publish_names() {
  for (const std::string& host : hosts_) {
    std::string text = local_names[host] + "\n";
    for (const auto& [name, ip] : names) {
      if (!mentions(local_names[host], name)) text += fmt::format("{} {}\n", ip, name);
    }
    text.resize(1000, '\n');
    const std::filesystem::path file = scratch / ("hosts-" + host);
    const os::Descriptor out(open(file.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644), "open");
    ASSERT_EQ(write(out.get(), text.data(), text.size()), text.size());
  }
}

Ran Site::run_on(const std::string& host, std::vector<std::string> arguments) {
  if (std::ranges::count(arguments, "-c") == 0) {
    arguments.insert(arguments.end(), {"-c", cluster->config_file()});
  }
  const Scratch output;
  const int code =
      cluster::Child(placed_on(host, {TESSERA_PROGRAM, std::move(arguments), output / "out"}))
          .wait();
  return {code, config::read_text(output / "out")};
}

void Site::expect_a_flawless_load() {
  EXPECT_EQ(finish().tally.waits.infinite, 0) << "requests were shed or left unanswered";
}

}  // namespace tessera::hosts
