#pragma once

#include <functional>

#include "tessera/replication/recovery/messages.h"

namespace tessera::recovery {

// What a holder keeps on its disk. Its incarnation is fenced if there is any charter.
struct Fence {
  using Growable = void;
  // An answer has room for these.
  static constexpr size_t kMaxCharters = 48;
  std::vector<Charter> charters;  // Ascending.
  // Why it does not count. That lasts, though fencing changes the files that showed it.
  std::string doubt;
};

// A data directory whose replica is stopped, and its host.
class HolderPorts {
 public:
  // The generation's first checkpoint, which is durable beside the holder's files, or why not.
  struct Made {
    std::optional<CheckpointMeta> meta;
    std::string failure;
  };
  using Done = std::function<void(Made)>;

  virtual ~HolderPorts() = default;

  // These three block until it is durable. After the last two the host ends the holder.
  virtual void write_fence(const Fence& fence) = 0;
  // Sets the files aside, for the checkpoint that was made last.
  virtual void found(const Lineage& lineage, Incarnation incarnation) = 0;
  // Lets a replica start in that generation without a vote. Unless it has no log, that is a new
  // incarnation, with its files set aside. A lender's host just stops.
  virtual void join(const Lineage& lineage) = 0;

  // These call back later, while the holder lives. Each of the first two calls off the one before.
  virtual void build(const Build& build, Done done) = 0;
  virtual void fetch(const Fetch& fetch, Done done) = 0;
  // Gives the answers that come promptly.
  virtual void ask(const std::vector<std::string>& names, const Call& call,
                   std::function<void(std::vector<Holding>)> done) = 0;

  // That replica's generation has a leader. Clients that still call here should be told.
  virtual void point_to(const Holding& /*ready*/) {}
  // Whether that name leads to this process.
  virtual bool is_here(const std::string& name) = 0;
};

// The charter for which a running replica must stop, if the call has one.
std::optional<Charter> stops_replica(const Call& call, Generation generation);

// A machine's side of a recovery, from when its replica has stopped until one may start again.
class Holder {
 public:
  // It looks this often for a generation that it can join.
  static constexpr Duration kWatchPeriod = 250ms;

  // `files` says what is on the disk, and has a fresh `run`.
  Holder(Holding files, Fence fence, HolderPorts& ports);

  const Holding& on_call(const Call& call);
  // A replica of that generation looks for this holder's place here. It may be one that the holder
  // knows nothing of, if it was down during that recovery.
  void on_called_by(Generation generation, const std::string& name);
  // Call it a few times a second.
  void poll(Instant now);

 private:
  void handle(const Survey& /*survey*/) {}
  void handle(const PutFence& put);
  void handle(const Build& build);
  void handle(const Fetch& fetch);
  void handle(const Found& found);
  // Empty if that job is no new one for the newest charter.
  HolderPorts::Done begin_job(Generation generation, Bytes job);
  void on_running(const Holding& other);

  HolderPorts& ports_;
  Holding holding_;
  Fence fence_;
  Bytes job_;
  std::optional<CheckpointMeta> made_;
  bool over_ = false;
  bool watching_ = false;
  Instant watch_at_{};
  std::vector<std::string> rivals_;  // The places of a generation that it keeps stopped.
};

}  // namespace tessera::recovery
