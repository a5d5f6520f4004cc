#include "tessera/host/config/cluster_id.h"

#include "tessera/base/codec.h"
#include "tessera/base/digest.h"

namespace tessera::config {
namespace {

// The high word is random. The low one has 32 bits that follow from it, which show that the ID is
// of this kind, and then 32 that follow from the key too.
uint64_t low_word(uint64_t high, const Keys& keys) {
  const auto hash = [&](const auto&... more) {
    return digest_of(encode(std::string_view("cluster ID"), high, more...)).words[0] >> 32;
  };
  const Secret key = keys.service.value_or(Secret{});
  return hash() << 32 | (keys.inherited ? hash(key, *keys.inherited) : hash(key));
}

}  // namespace

Uid new_cluster_id(const Keys& keys) {
  const uint64_t high = random_uid().high;
  return {high, low_word(high, keys)};
}

bool is_founded_with_another(Uid cluster, const Keys& keys) {
  const uint64_t difference = cluster.low ^ low_word(cluster.high, keys);
  return difference != 0 && difference >> 32 == 0;
}

}  // namespace tessera::config
