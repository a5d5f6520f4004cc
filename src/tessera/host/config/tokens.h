// The gateway's bearer tokens: sale.token and operator.token in the key folder. Each line is a
// token alone, or "name=NAME scopes=SCOPE,... token=TOKEN". All that reads them throws Error.
#pragma once

#include <array>
#include <bitset>
#include <string>
#include <vector>

#include "tessera/host/config/keys.h"

namespace tessera::config {

// From kExport on, they are only for operator.token.
enum class Scope : uint8_t {
  kRead,
  kSell,
  kRefund,
  kMetrics,
  kExport,
  kFeed,
  kManage,
  kCancel,
  kArchive,
};
constexpr auto kScopeNames = std::to_array<std::string_view>(
    {"read", "sell", "refund", "metrics", "export", "feed", "manage", "cancel", "archive"});

struct Token {
  std::string name;  // If its line gives none: its file and line.
  std::string secret;
  std::bitset<kScopeNames.size()> scopes;  // None: all that its file allows.

  bool operator==(const Token&) const = default;
};

// For Holder::kSale or Holder::kOperator.
std::vector<Token> load_tokens(const std::filesystem::path& key_folder, Holder holder);
// Writes a random token for each. It never overwrites a file.
void create_tokens(const std::filesystem::path& key_folder);

// One file's tokens, as it changes.
class TokenWatch {
 public:
  TokenWatch(std::filesystem::path key_folder, Holder holder);

  // Says whether the tokens or the problem have changed. It takes what two calls in a row have
  // read, since the file may be half written. A broken file leaves the tokens as they are.
  bool refresh();

  [[nodiscard]] const std::vector<Token>& tokens() const { return tokens_; }
  // Why the file as it now stands was not taken, or nothing.
  [[nodiscard]] const std::string& problem() const { return problem_; }

 private:
  std::filesystem::path folder_;
  Holder holder_;
  std::vector<Token> tokens_;
  std::vector<Token> last_read_;
  std::string problem_;
};

}  // namespace tessera::config
