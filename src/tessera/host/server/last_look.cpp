#include "tessera/host/server/last_look.h"

#include <spdlog/spdlog.h>

#include "tessera/base/codec.h"
#include "tessera/host/storage/real_memory.h"

namespace tessera::server {
namespace {

struct Record {
  using RawEncoding = void;
  UnixMs time = 0;
  int64_t at_us = 0;
  uint64_t idle_ms = 0;
};

}  // namespace

LastLook::LastLook(const Options& options) {
  try {
    memory_ = storage::open_memory({options.cluster.id, options.group, options.replica},
                                   storage::kLookExtension);
  } catch (const storage::Refusal& reason) {
    spdlog::warn("{}. So only its peers can tell it of clocks that were set while it was stopped",
                 reason.what());
  }
}

std::optional<Look> LastLook::read() const {
  const auto record = memory_ ? decode<Record>(memory_->read()) : std::nullopt;
  if (!record) return std::nullopt;
  return Look{record->time, Instant(Duration(record->at_us)), record->idle_ms};
}

void LastLook::write(const std::optional<Look>& look) const {
  if (!memory_ || !look) return;
  memory_->write(encode(Record{look->time, look->at.time_since_epoch().count(), look->idle_ms}));
}

}  // namespace tessera::server
