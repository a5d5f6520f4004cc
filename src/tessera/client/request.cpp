#include "tessera/client/request.h"

#include <openssl/evp.h>

#include <array>

#include "tessera/base/check.h"

namespace tessera::client {

RequestId id_from_key(std::string_view key) {
  static const EVP_MD* const sha256 = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  std::array<Uid, 2> hash;
  TESSERA_CHECK(EVP_Digest(key.data(), key.size(), reinterpret_cast<uint8_t*>(hash.data()), nullptr,
                           sha256, nullptr) == 1);
  return {.client = hash[0], .counter = 0};
}

PackedEvent pack_event(NewEvent event) {
  return {.reserve = {.name = std::move(event.name),
                      .manifest = api::manifest_digest(event.manifest),
                      .expected_demand = event.expected_demand,
                      .group = event.group},
          .create = {api::pack(event.manifest)},
          .timeout = event.timeout,
          .id = event.id};
}

std::string_view name_of(Outcome outcome) {
  constexpr std::array kNames{"done", "not_done", "unknown"};
  return kNames.at(static_cast<size_t>(outcome));
}

std::string_view name_of(Cause cause) {
  constexpr std::array kNames{"answered", "rejected", "shed", "timed_out", "closed"};
  return kNames.at(static_cast<size_t>(cause));
}

}  // namespace tessera::client
