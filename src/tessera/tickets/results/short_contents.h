#pragma once

#include "tessera/base/aes.h"
#include "tessera/replication/wire/request.h"

namespace tessera::results {

// From this format, a request with a short command is stored with the content from ShortContents.
constexpr uint8_t kShortContentFormat = 6;

// Does what ContentKey does, for the commands that make up nearly all of a sale, at a quarter of
// the cost. It is CBC-MAC with AES over exactly three blocks: the padded command, its size, and the
// payload's digest. So it can take each step for many requests in one call.
class ShortContents {
 public:
  explicit ShortContents(ByteView secret);

  // Whatever its format.
  [[nodiscard]] static bool takes(const Request& request);
  // The next `finish` sets `content`. The request must last until then.
  void add(const Request& request, Checksum& content);
  void finish();

 private:
  static constexpr size_t kMostBytes = 23;
  // It finishes by itself when it has this many.
  static constexpr size_t kLanes = 32;

  struct Waiting {
    const Request* request;
    Checksum* content;
    std::array<uint8_t, kMostBytes + 1> command;  // Then zeros, and last its size.
  };

  Aes aes_;
  size_t count_ = 0;
  std::array<Waiting, kLanes> waiting_{};
};

}  // namespace tessera::results
