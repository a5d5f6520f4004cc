#pragma once

#include <array>
#include <memory>
#include <span>

#include "tessera/base/digest.h"

struct evp_cipher_ctx_st;

namespace tessera {

// AES-128 as a keyed function of one block. A call costs as much as several blocks, so callers
// bring many at once. For one thread.
class Aes {
 public:
  using Block = std::array<uint64_t, 2>;

  // It uses the first two words.
  explicit Aes(const Digest& key);

  // Each by itself, in place.
  void encipher(std::span<Block> blocks) const;

 private:
  std::unique_ptr<evp_cipher_ctx_st, void (*)(evp_cipher_ctx_st*)> context_;
};

}  // namespace tessera
