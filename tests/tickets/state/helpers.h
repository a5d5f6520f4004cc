// Shared by the tests of the store, its backends and what is built on them.
#pragma once

#include <map>

#include "tessera/base/check.h"
#include "tessera/tickets/state/backend.h"

namespace tessera::state {

// Stages the newest checkpoint of `from` in `to`, last piece first.
inline Snapshot stage_copy(Backend& from, Backend& to) {
  constexpr uint64_t kPieceBytes = 50'000;
  const auto frozen = from.export_newest();
  for (const SnapshotFile& file : frozen->snapshot().files) {
    for (uint64_t end = file.size; end > 0;) {
      const uint64_t size = std::min(end, kPieceBytes);
      end -= size;
      to.stage(file.name, end, frozen->read(file.name, end, size));
    }
  }
  return frozen->snapshot();
}

// By the number that follows the prefix.
inline std::map<uint64_t, Bytes> contents_of(const View& view, const Key& prefix) {
  std::map<uint64_t, Bytes> contents;
  view.scan(prefix, {}, [&](ByteView suffix, ByteView value) {
    contents[number_in(suffix)] = copy_of(value);
    return true;
  });
  return contents;
}

// Keeps the last answer, and leaves a late one for later.
struct LastAnswer final : AnswerSink {
  void answer(Stamp stamp, ByteView result) override {
    late = nullptr;
    ready.stamp = stamp;
    ready.result.assign(result.begin(), result.end());
  }
  void defer(LateAnswer deferred) override { late = std::move(deferred); }
  [[nodiscard]] Answer get() const { return late ? late() : ready; }

  Answer ready;
  LateAnswer late;
};

}  // namespace tessera::state
