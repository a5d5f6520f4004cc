#include "tessera/frontends/gateway/tokens.h"

#include <absl/strings/match.h>
#include <openssl/crypto.h>

namespace tessera::gateway {
namespace {

bool is_among(std::string_view given, const std::vector<std::string>& tokens) {
  bool found = false;
  for (const std::string& token : tokens) {
    found |= token.size() == given.size() &&
             CRYPTO_memcmp(token.data(), given.data(), token.size()) == 0;
  }
  return found;
}

}  // namespace

Role Tokens::role_of(std::string_view authorization) const {
  constexpr absl::string_view kScheme = "Bearer ";
  if (!absl::StartsWithIgnoreCase({authorization.data(), authorization.size()}, kScheme)) {
    return Role::kAnyone;
  }
  const std::string_view token = authorization.substr(kScheme.size());
  if (is_among(token, sale)) return Role::kSale;
  return is_among(token, operators) ? Role::kOperator : Role::kAnyone;
}

}  // namespace tessera::gateway
