#include "tessera/frontends/gateway/tokens.h"

#include <absl/strings/match.h>
#include <openssl/crypto.h>

#include "tessera/frontends/gateway/call.h"

namespace tessera::gateway {
namespace {

const config::Token* find_token(std::string_view given, const std::vector<config::Token>& tokens) {
  for (const config::Token& token : tokens) {
    if (token.secret.size() == given.size() &&
        CRYPTO_memcmp(token.secret.data(), given.data(), given.size()) == 0)
      return &token;
  }
  return nullptr;
}

}  // namespace

config::Scope scope_of(const Route& route) {
  using enum config::Scope;
  const bool reads = route.method == "GET";
  if (route.role == Role::kOperator) {
    if (route.path.ends_with("/feed") || route.path.ends_with("/acknowledge")) return kFeed;
    if (route.path.ends_with("/cancel")) return kCancel;
    if (route.path.ends_with("/archive")) return kArchive;
    return reads ? kExport : kManage;
  }
  if (reads) return route.path == "/metrics" ? kMetrics : kRead;
  return route.path.starts_with("/v1/events/{event}/orders/") ? kRefund : kSell;
}

// A batch needs no scope, since each of its items is judged.
bool Bearer::may_call(const Route& route) const {
  if (role < route.role) return false;
  return route.role == Role::kAnyone || token->scopes.none() || route.form == Form::kBatch ||
         token->scopes[static_cast<size_t>(scope_of(route))];
}

Problem Bearer::refusal_of(const Route& route) const {
  if (role == Role::kAnyone) return {401, "unauthorized", "A valid bearer token is required"};
  Problem problem = problem_of(api::Status::kForbidden);
  if (role < route.role) return problem;
  problem.title = "The token's scopes do not allow this";
  problem.detail = "this token lacks the scope " +
                   std::string(config::kScopeNames[static_cast<size_t>(scope_of(route))]);
  return problem;
}

Bearer Tokens::bearer_of(std::string_view authorization) const {
  constexpr absl::string_view kScheme = "Bearer ";
  if (!absl::StartsWithIgnoreCase({authorization.data(), authorization.size()}, kScheme)) {
    return {};
  }
  const std::string_view token = authorization.substr(kScheme.size());
  if (const config::Token* found = find_token(token, sale)) return {Role::kSale, found};
  if (const config::Token* found = find_token(token, operators)) return {Role::kOperator, found};
  return {};
}

}  // namespace tessera::gateway
