#pragma once

#include "tessera/replication/bodies/body.h"

namespace tessera::bodies {

// Pieces of one body that came in a row, put together and checked away from the pool. It uses
// nothing of a replica, so a host may build it on another thread. The replica then takes it in one
// step, with the same effect as the pieces would have had, and does not touch its bytes.
class Bundle {
 public:
  // Empty unless this client's message is the first piece of a body of the usual size.
  static std::optional<Bundle> begin(ByteView message);
  // False, with nothing changed, unless the message is a further piece of that body.
  [[nodiscard]] bool add(ByteView message);

  [[nodiscard]] const wire::BodyPiece& first() const { return first_; }
  // Where the furthest piece ends.
  [[nodiscard]] uint32_t end() const { return end_; }
  // How often bytes did not match their digest or checksum, and were dropped.
  [[nodiscard]] uint32_t mismatches() const { return mismatches_; }
  [[nodiscard]] Content& content() { return content_; }

 private:
  void fill(uint32_t offset, ByteView bytes);

  wire::BodyPiece first_;
  uint32_t end_ = 0;
  uint32_t mismatches_ = 0;
  Content content_;
};

}  // namespace tessera::bodies
