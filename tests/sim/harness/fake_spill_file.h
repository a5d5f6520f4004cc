#pragma once

#include "sim/harness/lane.h"
#include "sim/harness/violation.h"
#include "tessera/replication/ports/spill_file.h"

namespace tessera::sim {

// A test may change it at any time.
struct SpillRoom {
  uint64_t bytes = 0;   // A server gives none to a state as small as the simulator's.
  bool rotten = false;  // Every read has a bit flipped.
};

class FakeSpillFile final : public SpillFile {
 public:
  FakeSpillFile(Scheduler& scheduler, Process& process, const Pace& pace, const SpillRoom& room)
      : process_(process), lane_(scheduler, process, pace), room_(room) {}

  [[nodiscard]] uint64_t capacity() const override { return room_.bytes; }
  [[nodiscard]] uint64_t state_bytes() const override { return capacity(); }

  void write(uint64_t offset, Bytes bytes, std::function<void()> done) override {
    lane_.push([this, offset, bytes = std::move(bytes), done = std::move(done)] {
      require(offset >= bytes_.size(), "port: a spill is overwritten");
      bytes_.resize(offset);
      append(bytes_, bytes);
      process_.post(done);
    });
  }

  void read(uint64_t offset, size_t size, std::function<void(Bytes)> done) override {
    lane_.push([this, offset, size, done = std::move(done)] {
      require(offset >= released_ && offset + size <= bytes_.size(),
              "port: a read outside the spill");
      Bytes bytes = copy_of(ByteView(bytes_).subspan(offset, size));
      if (room_.rotten) bytes[size / 2] ^= 1;
      process_.post([done, bytes] { done(bytes); });
    });
  }

  void release(uint64_t offset) override {
    lane_.push([this, offset] { released_ = offset; });
  }

 private:
  Process& process_;
  Lane lane_;
  const SpillRoom& room_;
  Bytes bytes_;
  uint64_t released_ = 0;
};

}  // namespace tessera::sim
