#pragma once

#include "sim/harness/fabric.h"
#include "sim/harness/fake_machine.h"
#include "sim/harness/names.h"
#include "sim/recovery/books.h"
#include "tessera/host/holding/held_directory.h"
#include "tessera/host/storage/fake_disk.h"
#include "tessera/host/storage/fake_memory.h"
#include "tessera/tickets/state/memory_backend.h"

namespace tessera::sim {

class Site;

// A machine on which `tessera serve` or `tessera recover --lend` runs. Unlike a Node it can be
// fenced, and keeps the states that it sets aside.
class Host {
 public:
  // A state's folder on the disk has only a file with one of these numbers.
  using States = std::map<uint64_t, std::shared_ptr<state::MemoryBackend>>;
  struct Image {
    storage::FakeDisk::Image data;
    storage::FakeDisk::Image marks;
    States states;
  };

  Host(Site& site, ReplicaId place, std::vector<std::string> file);
  ~Host();

  // As `tessera init`.
  void init();
  // Gives it another cluster file, for its next start.
  void set_file(std::vector<std::string> file);
  // These two do nothing if it is up. If its disk fails, it loses power.
  void start();
  void lend();
  void kill();
  // It loses unsynced writes and its memory.
  void cut_power();

  [[nodiscard]] Image image() const;
  // These kill it first.
  void wipe() { put_data({}); }
  void put_data(const Image& image);  // Its mark stays.
  void roll_back(const Image& image);
  void damage_state();
  void damage_state_unnoticed();  // The process runs on.

  // Empty while it stops its replica.
  std::optional<recovery::Holding> on_call(const recovery::Call& call);

  storage::FakeDisk& disk() { return disk_; }
  [[nodiscard]] Ip ip() const { return addresses_[place_].ip; }
  [[nodiscard]] bool up() const { return server_ || hold_; }
  [[nodiscard]] bool runs_replica() const { return server_ != nullptr; }
  [[nodiscard]] bool is_ready_in(Generation generation) const;
  [[nodiscard]] bool leads() const;
  [[nodiscard]] std::string describe() const;

  int side = 0;  // Set it through the site.

 private:
  class Server;
  class Hold;

  [[nodiscard]] storage::DirectoryOptions options();
  // Runs `step`, which may meet a failing disk.
  void guard(const std::function<void()>& step);
  // For a process, which cannot destroy itself in mid-call.
  void soon(Action action);
  void boot(bool follows_hold, std::string rejoin_reason = {});
  void hold(const std::optional<recovery::Charter>& charter, bool lent);
  // Null if that folder has none.
  std::shared_ptr<state::MemoryBackend> state_in(const storage::Path& folder);
  void put_state(const storage::Path& folder, std::shared_ptr<state::MemoryBackend> state);

  Site& site_;
  ReplicaId place_;
  std::vector<std::string> file_;
  std::vector<Address> addresses_;
  storage::FakeDisk disk_;
  std::shared_ptr<storage::FakeMemory> memory_ = std::make_shared<storage::FakeMemory>();
  States states_;
  Paces paces_;
  uint64_t kills_ = 0;
  std::unique_ptr<Server> server_;
  std::unique_ptr<Hold> hold_;
};

}  // namespace tessera::sim
