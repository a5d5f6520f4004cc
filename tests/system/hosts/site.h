// Five machines and a switch, as network namespaces. Machine N is `hN` at 10.9.0.(N+1), and runs
// replica N. The test and its load are on the web host, 10.9.0.100. All have Debian's default
// socket buffers, and know names only from hosts files of the test's own.
#pragma once

#include "system/faults/rig.h"

namespace tessera::hosts {

using faults::print_figure;
using faults::Replicas;
using faults::until;
using faults::wait;

inline bool in_own_namespaces = false;

class Site : public faults::Rig {
 protected:
  static constexpr const char* kWeb = "";
  static constexpr const char* kSwitch = "switch";

  void SetUp() override;
  void TearDown() override;

  static std::string machine(ReplicaId id) { return "h" + std::to_string(id); }
  static std::string ip_of(ReplicaId id) { return "10.9.0." + std::to_string(id + 1); }

  // Runs a shell script in a machine's network, and throws if it fails.
  void on(const std::string& host, const std::string& script);
  // Its port on the switch has its name. Every link has an MTU of 9000, and passes no packet whole
  // that a wire would carry in segments.
  void plug_in(const std::string& host, const std::string& ip);
  // It is as if the others had long ceased to hear it: they must ask for its link address again.
  void switch_off(ReplicaId id);
  void switch_on(ReplicaId id);
  // Drops what comes in, except to these ports and in answer to what went out.
  void raise_firewall(const std::string& host, const std::string& open_ports = "");

  // Writes `names` to every host's file, and after them a host's own `local_names`, which win.
  void publish_names();
  // `tessera`, with the cluster's file unless the arguments have another.
  Ran run_on(const std::string& host, std::vector<std::string> arguments);
  // The whole of it is answered, with nothing left unknown.
  void expect_a_flawless_load();

  std::map<std::string, std::string> names;        // From name to address.
  std::map<std::string, std::string> local_names;  // By host: lines of its hosts file.
  std::vector<std::string> serve_flags;

 private:
  [[nodiscard]] cluster::Launch placed_on(const std::string& host, cluster::Launch launch) const;

  std::vector<std::string> hosts_;
  std::vector<std::string> mounts_;
};

}  // namespace tessera::hosts
