// The results of consecutive counters, packed. Each is: the change in position and in time from
// the one before, the content digest, and the result.
#pragma once

#include <optional>

#include "tessera/base/checksum.h"
#include "tessera/replication/wire/ids.h"

namespace tessera::results {

// What is kept of a request.
struct Outcome {
  Stamp stamp;
  Checksum content;
  ByteView result;
};

class PageWriter {
 public:
  void add(const Outcome& outcome);
  void clear();
  [[nodiscard]] ByteView bytes() const { return bytes_; }

 private:
  Bytes bytes_;
  Stamp last_;
};

// Throws state::Damaged on a page that no writer made.
class PageReader {
 public:
  explicit PageReader(ByteView page) : rest_(page) {}
  // Empty at the end. The result points into the page.
  std::optional<Outcome> next();

 private:
  ByteView rest_;
  Stamp last_;
};

}  // namespace tessera::results
