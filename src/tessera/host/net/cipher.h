// AES-128-GCM. This folder's CMakeLists.txt chooses the library beneath it.
#pragma once

#include <array>
#include <memory>

#include "tessera/base/bytes.h"

namespace tessera::net {

class Cipher {
 public:
  static constexpr size_t kTagBytes = 16;
  using Key = std::array<uint8_t, 16>;

  // One message, which is transformed in place.
  struct Parts {
    std::array<uint8_t, 12> nonce{};
    ByteView associated;
    std::span<uint8_t> message;
    std::span<uint8_t, kTagBytes> tag;
  };

  // Throws if the processor cannot run the library.
  explicit Cipher(const Key& key);

  void encrypt(const Parts& parts);
  // False if the tag is wrong, and then the message is noise. A second call puts it back.
  [[nodiscard]] bool decrypt(const Parts& parts);

 private:
  struct State;
  struct Free {
    void operator()(State* state) const;
  };

  std::unique_ptr<State, Free> state_;
};

}  // namespace tessera::net
