#pragma once

#include "tessera/host/config/tokens.h"

namespace tessera::gateway {

struct Problem;
struct Route;

// Each may do all that the ones before it may, within its token's scopes.
enum class Role : uint8_t { kAnyone, kSale, kOperator };

config::Scope scope_of(const Route& route);

// Whoever has sent a request.
struct Bearer {
  Role role = Role::kAnyone;
  const config::Token* token = nullptr;  // Null for kAnyone. It lasts until the tokens change.

  [[nodiscard]] bool may_call(const Route& route) const;
  // Why it may not.
  [[nodiscard]] Problem refusal_of(const Route& route) const;
};

struct Tokens {
  std::vector<config::Token> sale;
  std::vector<config::Token> operators;

  // Takes an Authorization header. A wrong token takes as long however nearly it is right.
  [[nodiscard]] Bearer bearer_of(std::string_view authorization) const;
};

}  // namespace tessera::gateway
