// The results of ascending counters, packed. Each is: the change in position and in time from the
// one before, the content digest, and the result. Where a client's stored page skips counters, it
// has the bytes 0x80 and 0, with which no number begins, and how many it skips.
#pragma once

#include <optional>

#include "tessera/base/checksum.h"
#include "tessera/replication/wire/ids.h"

namespace tessera::results {

// Before this log format, a counter that was never used ends a page. Shed requests leave many.
constexpr uint8_t kSkipsFormat = 6;

// What is kept of a request.
struct Outcome {
  Stamp stamp;
  Checksum content;
  ByteView result;
};

class PageWriter {
 public:
  void add(const Outcome& outcome);
  // An outcome must follow.
  void skip(uint64_t counters);
  void clear();
  [[nodiscard]] ByteView bytes() const { return bytes_; }

 private:
  Bytes bytes_;
  Stamp last_;
};

// Throws state::Damaged on a page that no writer made.
class PageReader {
 public:
  explicit PageReader(ByteView page, uint64_t first = 0) : rest_(page), counter_(first - 1) {}
  // Empty at the end. The result points into the page.
  std::optional<Outcome> next();
  // That of the last outcome.
  [[nodiscard]] uint64_t counter() const { return counter_; }

 private:
  ByteView rest_;
  uint64_t counter_;
  Stamp last_;
};

}  // namespace tessera::results
