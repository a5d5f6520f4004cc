#include "tessera/host/config/keys.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>

#include "tessera/base/codec.h"
#include "tessera/base/digest.h"
#include "tessera/host/config/error.h"
#include "tessera/host/config/text_file.h"
#include "tessera/host/os/random.h"

namespace tessera::config {
namespace {

namespace fs = std::filesystem;

struct KeyFile {
  const char* name;
  std::optional<Secret> Keys::*secret;
  Holder holder;  // Replicas hold all of them.
};

// The sealing keys come first, in their order.
constexpr std::array<KeyFile, 4> kKeyFiles{{
    {"sale.key", &Keys::sale, Holder::kSale},
    {"operator.key", &Keys::operators, Holder::kOperator},
    {"replica.key", &Keys::replica, Holder::kReplica},
    {"service.key", &Keys::service, Holder::kReplica},
}};

void load_service_key(Keys& keys) {
  const fs::path path = keys.folder / kKeyFiles.back().name;
  std::string text(absl::StripPrefix(read_secret_text(path), kByteOrderMark));
  absl::StripAsciiWhitespace(&text);
  Secret& secret = keys.service.emplace();
  if (from_hex(text, secret)) return;
  Bytes restored = secret_with({}, {});
  if (!from_hex(text, restored)) {
    throw Error(fmt::format("{} must hold 64 hexadecimal digits, or {} in a restored cluster",
                            path.string(), 2 * restored.size()));
  }
  std::copy_n(restored.begin(), secret.size(), secret.begin());
  keys.inherited = heritage_of(restored);
}

uint64_t fingerprint_of(const Secret& secret) {
  return digest_of(encode(std::string_view("fingerprint of a key"), secret)).words[0] | 1;
}

}  // namespace

const std::optional<Secret>& Keys::in_use(KeyKind kind) const {
  return this->*kKeyFiles[place_of(kind)].secret;
}

std::optional<Secret> Keys::second_of(KeyKind kind) const {
  const std::optional<SecondKey>& key = second[place_of(kind)];
  return key ? std::optional(key->secret) : std::nullopt;
}

Fingerprints Keys::fingerprints(KeyKind kind) const {
  const auto& first = in_use(kind);
  const auto& other = second[place_of(kind)];
  return {first ? fingerprint_of(*first) : 0, other ? fingerprint_of(other->secret) : 0,
          other && other->is_next};
}

Bytes Keys::service_secret() const {
  if (!service) return {};
  return inherited ? secret_with(*service, *inherited) : copy_of(*service);
}

uint16_t tag_of(const std::optional<Secret>& key) {
  return key ? 1 + digest_of(encode(std::string_view("key tag"), *key)).words[0] % UINT16_MAX : 0;
}

Uid random_uid() { return {os::draw(), os::draw()}; }

Keys generate_keys() {
  Keys keys;
  for (const KeyFile& file : kKeyFiles) keys.*file.secret = os::random<Secret>();
  return keys;
}

fs::path default_key_folder(const fs::path& cluster_file) {
  return cluster_file.parent_path() / "keys";
}

fs::path key_file(const fs::path& folder, KeyKind kind) {
  return folder / kKeyFiles[place_of(kind)].name;
}

// Two keys have labels, so that no first part of such a file is itself a valid one.
std::string key_text(const Secret& in_use, const std::optional<SecondKey>& second) {
  if (!second) return to_hex(in_use) + "\n";
  return fmt::format("use {}\n{} {}\n", to_hex(in_use), second->is_next ? "next" : "previous",
                     to_hex(second->secret));
}

void load_key(Keys& keys, KeyKind kind) {
  const fs::path path = key_file(keys.folder, kind);
  const std::string text = read_secret_text(path);
  const std::vector<std::string> words = absl::StrSplit(
      absl::StripPrefix(text, kByteOrderMark), absl::ByAnyChar(" \t\r\n"), absl::SkipEmpty());
  Secret in_use{};
  std::optional<SecondKey> second;
  if (words.size() == 4 && words[0] == "use" && (words[2] == "next" || words[2] == "previous"))
    second = {.is_next = words[2] == "next"};
  const bool sound = second ? from_hex(words[1], in_use) && from_hex(words[3], second->secret)
                            : words.size() == 1 && from_hex(words[0], in_use);
  if (!sound) {
    throw Error(path.string() +
                " must hold 64 hexadecimal digits, or the two lines that `tessera keys` writes");
  }
  keys.*kKeyFiles[place_of(kind)].secret = in_use;
  keys.second[place_of(kind)] = second;
}

Keys load_keys(const fs::path& folder, Holder holder) {
  Keys keys{.folder = folder};
  for (const KeyKind kind : kSealingKeys) {
    if (holder == Holder::kReplica || holder == kKeyFiles[place_of(kind)].holder)
      load_key(keys, kind);
  }
  if (holder == Holder::kReplica) load_service_key(keys);
  keys.folder = fs::absolute(folder);
  return keys;
}

void save_keys(const Keys& keys, const fs::path& folder) {
  fs::create_directories(folder);
  fs::permissions(folder, fs::perms::owner_all);
  for (const KeyFile& file : kKeyFiles) {
    const std::optional<Secret>& secret = keys.*file.secret;
    if (!secret) continue;
    const Bytes whole = file.secret == &Keys::service ? keys.service_secret() : copy_of(*secret);
    create_text(folder / file.name, to_hex(whole) + "\n", 0600);
  }
}

}  // namespace tessera::config
