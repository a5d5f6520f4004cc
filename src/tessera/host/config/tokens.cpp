#include "tessera/host/config/tokens.h"

#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <algorithm>

#include "tessera/host/config/error.h"
#include "tessera/host/config/text_file.h"

namespace tessera::config {
namespace {

// Nothing slows a guesser down but the token's length.
constexpr size_t kMinTokenBytes = 24;

std::string name_of(Holder holder) { return holder == Holder::kSale ? "sale" : "operator"; }

std::filesystem::path file_of(const std::filesystem::path& folder, Holder holder) {
  return folder / (name_of(holder) + ".token");
}

}  // namespace

std::vector<std::string> load_tokens(const std::filesystem::path& key_folder, Holder holder) {
  const std::filesystem::path file = file_of(key_folder, holder);
  std::vector<std::string> tokens =
      absl::StrSplit(read_secret_text(file), absl::ByAnyChar(" \t\r\n"), absl::SkipEmpty());
  const auto is_short = [](const std::string& token) { return token.size() < kMinTokenBytes; };
  if (tokens.empty() || std::ranges::any_of(tokens, is_short)) {
    throw Error(fmt::format("{} must hold one token a line, each of at least {} characters",
                            file.string(), kMinTokenBytes));
  }
  return tokens;
}

void create_tokens(const std::filesystem::path& key_folder) {
  for (const Holder holder : {Holder::kSale, Holder::kOperator}) {
    const Uid secret = random_uid();
    create_text(
        file_of(key_folder, holder),
        fmt::format("tessera_{}_{:016x}{:016x}\n", name_of(holder), secret.high, secret.low), 0600);
  }
}

}  // namespace tessera::config
