#include "tessera/host/config/tokens.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>

#include <algorithm>
#include <utility>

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

using Words = std::vector<std::string>;

// Without its comment. Any line may have a byte order mark, since files are joined with `cat`.
Words words_of(const std::string& line) {
  Words words = absl::StrSplit(absl::StripPrefix(line, kByteOrderMark), absl::ByAnyChar(" \t\r"),
                               absl::SkipEmpty());
  words.erase(std::ranges::find(words, '#', [](const auto& word) { return word[0]; }), words.end());
  return words;
}

bool is_field(std::string_view word) {
  return word.starts_with("name=") || word.starts_with("scopes=") || word.starts_with("token=");
}

Token read_named(const Words& words, Holder holder) {
  const auto field = [&](std::string_view label) {
    const auto found =
        std::ranges::find_if(words, [&](const auto& word) { return word.starts_with(label); });
    if (words.size() != 3 || found == words.end() || *found == label)
      throw Error("expected a token alone, or: name=NAME scopes=SCOPE,SCOPE token=TOKEN");
    if (found->find_first_of("\"'") == label.size()) throw Error("write it without quotes");
    return found->substr(label.size());
  };
  Token token{field("name="), field("token=")};
  const auto known = std::span(kScopeNames)
                         .first(holder == Holder::kSale ? static_cast<size_t>(Scope::kExport)
                                                        : kScopeNames.size());
  const Words scopes = absl::StrSplit(field("scopes="), ',');
  for (const std::string& scope : scopes) {
    const auto found = std::ranges::find(known, scope);
    if (found == known.end())
      throw Error(fmt::format("this file's scopes are {}", fmt::join(known, ", ")));
    token.scopes.set(found - known.begin());
  }
  return token;
}

// No message quotes the line, since messages are logged.
Token read_token(const Words& words, size_t line, bool has_end, Holder holder) {
  for (const std::string& word : words) {
    // Nobody sees the no-break space that came with a pasted token, and no caller would send it.
    if (!std::ranges::all_of(word, absl::ascii_isgraph))
      throw Error("it has a character that is not printable ASCII, or the file is not UTF-8");
  }
  // A second word is never a second token: it may be a mistyped field, which anyone could guess.
  const bool alone = words.size() == 1 && !is_field(words[0]);
  // The first part of a token is easier to guess, above all where it begins as ours do.
  const std::string ours = fmt::format("tessera_{}_", name_of(holder));
  const bool begins_ours =
      words[0].starts_with(ours) && words[0].size() < ours.size() + 2 * sizeof(Uid);
  if (!has_end && (!alone || begins_ours))
    throw Error("it may have been cut short; if it is whole, end it with a line break");
  Token token = alone ? Token{fmt::format("{}.token:{}", name_of(holder), line), words[0]}
                      : read_named(words, holder);
  if (token.secret.size() < kMinTokenBytes)
    throw Error(fmt::format("a token must have at least {} characters", kMinTokenBytes));
  return token;
}

}  // namespace

std::vector<Token> load_tokens(const std::filesystem::path& key_folder, Holder holder) {
  const std::filesystem::path file = file_of(key_folder, holder);
  const std::vector<std::string> lines = absl::StrSplit(read_secret_text(file), '\n');
  std::vector<Token> tokens;
  for (size_t line = 1; line <= lines.size(); ++line) {
    const Words words = words_of(lines[line - 1]);
    if (words.empty()) continue;
    try {
      Token token = read_token(words, line, line < lines.size(), holder);
      const auto twin = std::ranges::find(tokens, token.secret, &Token::secret);
      if (twin != tokens.end() && twin->scopes != token.scopes)
        throw Error("an earlier line gives this token other scopes");
      tokens.push_back(std::move(token));
    } catch (const Error& error) {
      throw Error(fmt::format("{}, line {}: {}", file.string(), line, error.what()));
    }
  }
  if (tokens.empty())
    throw Error(file.string() + " must hold a token; to revoke the last one, replace it");
  return tokens;
}

TokenWatch::TokenWatch(std::filesystem::path key_folder, Holder holder)
    : folder_(std::move(key_folder)), holder_(holder), tokens_(load_tokens(folder_, holder)) {}

bool TokenWatch::refresh() try {
  const std::vector<Token> read = load_tokens(folder_, holder_);
  if (std::exchange(last_read_, read) != read) return false;
  const bool mended = !std::exchange(problem_, {}).empty();
  return std::exchange(tokens_, read) != read || mended;
} catch (const std::runtime_error& error) {
  last_read_.clear();
  return std::exchange(problem_, error.what()) != error.what();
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
