#pragma once

#include <array>
#include <atomic>
#include <filesystem>

#include "tessera/host/os/random.h"
#include "tessera/host/server/worker.h"
#include "tessera/replication/ports/spill_file.h"
#include "tessera/replication/wire/ids.h"

namespace tessera::server {

// A SpillFile as numbered files in the state's folder, with a thread of its own. They are
// encrypted with a key that only its memory has.
class SpillFolder final : public SpillFile {
 public:
  static std::filesystem::path in(const std::filesystem::path& state_folder) {
    return state_folder / "spill";
  }

  SpillFolder(const std::filesystem::path& state_folder, net::Mailbox& home);
  ~SpillFolder() override;

  // After each checkpoint, works out the capacity from the state's size and the disk's free space.
  void survey(Index checkpoint);

  [[nodiscard]] uint64_t capacity() const override { return capacity_; }
  [[nodiscard]] uint64_t state_bytes() const override { return state_bytes_; }
  void write(uint64_t offset, Bytes bytes, std::function<void()> done) override;
  void read(uint64_t offset, size_t size, std::function<void(Bytes)> done) override;
  void release(uint64_t offset) override;

 private:
  [[nodiscard]] std::filesystem::path file_at(uint64_t offset) const;
  // Encrypts or decrypts the bytes that belong at `offset`.
  void apply_key(uint64_t offset, Bytes& bytes) const;
  // After an error it gives up all that it holds.
  void attempt(const std::function<void()>& work);
  void remove_all() const;

  std::filesystem::path folder_;
  net::Mailbox& home_;
  const std::array<uint8_t, 32> key_ = os::random<std::array<uint8_t, 32>>();
  Index surveyed_{};
  std::atomic<uint64_t> capacity_ = 0;
  std::atomic<uint64_t> state_bytes_ = 0;
  uint64_t released_ = 0;  // These two belong to the worker.
  uint64_t written_ = 0;
  Worker worker_{"spill", home_};
};

}  // namespace tessera::server
