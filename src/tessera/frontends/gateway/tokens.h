#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace tessera::gateway {

// Each may do all that the ones before it may.
enum class Role : uint8_t { kAnyone, kSale, kOperator };

struct Tokens {
  std::vector<std::string> sale;
  std::vector<std::string> operators;

  // Takes an Authorization header. Its time depends on the lengths of tokens, not on their content.
  [[nodiscard]] Role role_of(std::string_view authorization) const;
};

}  // namespace tessera::gateway
