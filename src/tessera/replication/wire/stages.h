// Where a request's time goes, as its client and the replica that answers see it.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace tessera {

enum class Stage : uint8_t {
  kBody,    // In the client, until the body that is answered leaves. Earlier tries count here.
  kTrips,   // To the group and back: what the other stages leave over.
  kEntry,   // From its arrival to that of the entry which names it.
  kAppend,  // Until the entry's cores are all there, and the log takes it.
  kLog,     // The log's sync, as far as it comes before the commit.
  kMark,    // The same for the mark's.
  kCommit,  // The rest of the majority's syncs, and word of them.
  kApply,
  kKeeper,  // Until a majority has synced the payloads too.
  kResend,  // The answer was ready, but lost or not sent: until it was asked for, or a standby sent
            // it.
};

constexpr std::array<std::string_view, 10> kStageNames{
    "body", "trips", "entry", "append", "log", "mark", "commit", "apply", "keeper", "resend"};

// In microseconds.
struct Stages {
  std::array<uint32_t, kStageNames.size()> us{};

  uint32_t& operator[](Stage stage) { return us[static_cast<size_t>(stage)]; }
  uint32_t operator[](Stage stage) const { return us[static_cast<size_t>(stage)]; }
};

}  // namespace tessera
