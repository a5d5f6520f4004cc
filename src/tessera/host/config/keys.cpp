#include "tessera/host/config/keys.h"

#include <absl/strings/ascii.h>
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

constexpr std::array<KeyFile, 4> kKeyFiles{{
    {"sale.key", &Keys::sale, Holder::kSale},
    {"operator.key", &Keys::operators, Holder::kOperator},
    {"replica.key", &Keys::replica, Holder::kReplica},
    {"service.key", &Keys::service, Holder::kReplica},
}};

void load_secret(const fs::path& folder, const KeyFile& file, Keys& keys) {
  const fs::path path = folder / file.name;
  std::string text = read_secret_text(path);
  absl::StripAsciiWhitespace(&text);
  Secret& secret = (keys.*file.secret).emplace();
  if (from_hex(text, secret)) return;
  Bytes restored = secret_with({}, {});
  const bool may_inherit = file.secret == &Keys::service;
  if (!may_inherit || !from_hex(text, restored)) {
    throw Error(fmt::format(
        "{} must hold 64 hexadecimal digits{}", path.string(),
        may_inherit ? fmt::format(", or {} in a restored cluster", 2 * restored.size()) : ""));
  }
  std::copy_n(restored.begin(), secret.size(), secret.begin());
  keys.inherited = heritage_of(restored);
}

}  // namespace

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

Keys load_keys(const fs::path& folder, Holder holder) {
  Keys keys;
  for (const KeyFile& file : kKeyFiles) {
    if (holder == Holder::kReplica || holder == file.holder) load_secret(folder, file, keys);
  }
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
