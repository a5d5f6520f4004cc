#pragma once

#include <atomic>
#include <mutex>
#include <thread>

#include "tessera/host/config/key_watch.h"
#include "tessera/host/net/scout.h"
#include "tessera/host/server/binding.h"
#include "tessera/host/server/server.h"
#include "tessera/replication/wire/checkpoint_meta.h"

namespace tessera::server {

// The process was told to stop while it waited to start.
struct StoppedWaiting : std::exception {};

// Where this replica and its peers are. A thread of its own watches the cluster file, the keys and
// this machine's addresses, so that the replica's thread waits for none. Any thread may call it.
class Whereabouts final : public Directory {
 public:
  // Waits a little for the group's names.
  explicit Whereabouts(const Options& options);

  // Its own changes only with a rename: a machine that is replaced must not become its successor.
  std::string name_of(ReplicaId id) override;
  Address resolve(const std::string& name) override { return atlas_.resolve(name); }
  std::vector<tessera::Whereabouts> whereabouts() override { return gazetteer_->all(); }
  void learn(const tessera::Whereabouts& told) override;
  // A replica of that group has called.
  void note_group(GroupId group);
  // As many as its cluster file lists, or more if a later group has called.
  [[nodiscard]] size_t groups_known() const;
  // What its replica has applied. One that hears no leader may have been replaced, so it asks its
  // own group too, and can then tell clients where that has gone.
  void publish(const CheckpointMeta& history, bool led);
  [[nodiscard]] const std::shared_ptr<net::Gazetteer>& gazetteer() const { return gazetteer_; }
  // By replica, as the cluster file has them. Zero if that is not known.
  std::vector<Address> addresses();

  // Nothing while its name leads to another machine.
  [[nodiscard]] std::optional<Binding> binding() const;
  // Throws StoppedWaiting if `stop_fd` becomes readable first.
  [[nodiscard]] Binding await_binding(int stop_fd) const;

  // A sentence for each name in use that does not resolve.
  std::vector<std::string> unresolved(const Membership& membership);
  // As the cluster file has them, or as other groups have moved since.
  [[nodiscard]] std::vector<config::Group> groups() const;
  // One of those, if the file has it.
  [[nodiscard]] std::optional<config::Group> group(GroupId id) const;
  [[nodiscard]] std::string file_problem() const { return atlas_.file_problem(); }
  [[nodiscard]] config::Keys keys() const { return keys_.keys(); }
  [[nodiscard]] std::string key_problem() const { return keys_.problem(); }

 private:
  void watch(const std::stop_token& stop);
  void gossip();
  void follow_rename();
  void update_binding();
  std::optional<Binding> find_binding(const std::vector<uint32_t>& ips);
  bool hides_behind(uint32_t loopback);
  bool shares_its_port();

  const Options& options_;
  std::string name_;
  std::vector<uint32_t> last_ips_;  // Of that name, when it last led here.
  bool has_been_on_all_ = false;
  bool port_was_taken_ = false;  // At its start, by a neighbour whose name may not resolve.
  net::Atlas atlas_;
  config::KeyWatch keys_{options_.keys};
  std::shared_ptr<net::Gazetteer> gazetteer_ = std::make_shared<net::Gazetteer>(
      net::Gazetteer::file_for(options_.cluster.id, KeyKind::kOperator));
  net::Endpoint endpoint_{{options_.cluster.id, options_.keys},
                          {.buffer_bytes = 256 * kKiB, .accepts = {KeyKind::kOperatorReply}}};
  net::Scout scout_{atlas_, *gazetteer_, endpoint_, KeyKind::kOperator};
  std::atomic<bool> led_ = true;
  mutable std::mutex
      mutex_;  // Of `told_`, and of `name_` and `binding_`, which only the watcher changes.
  // For the watcher to learn, since that writes a file.
  std::map<GroupId, tessera::Whereabouts> told_;
  GroupId highest_caller_ = 0;  // Under the mutex too.
  std::optional<Binding> binding_;
  Instant report_at_{};
  std::jthread watcher_;
};

}  // namespace tessera::server
