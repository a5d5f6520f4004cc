#pragma once

#include "tessera/host/net/poll.h"
#include "tessera/host/net/recent.h"
#include "tessera/host/net/sealing.h"
#include "tessera/host/net/socket.h"

namespace tessera::net {

// Who uses which secret during a rotation. A caller is answered with the one that it used, so a
// caller that has not been given the new one is served until the old one is retired.
class KeyUse {
 public:
  struct Heard {
    Instant when;
    Address from;  // Zero if nobody has been heard since the keys changed, which was `when`.
  };

  explicit KeyUse(const config::Keys& keys) { set_keys(keys); }

  void set_keys(const config::Keys& keys) {
    rotating_ = false;
    for (const KeyKind kind : config::kSealingKeys) {
      const size_t place = config::place_of(kind);
      const config::Fingerprints fresh = keys.fingerprints(kind);
      if (std::exchange(prints_[place], fresh) != fresh) second_heard_[place] = {now()};
      rotating_ |= fresh.second != 0;
    }
    if (!rotating_) callers_ = {};
  }

  void hear(const Opened& opened) {
    if (!rotating_) [[likely]]
      return;
    const size_t place = config::place_of(opened.datagram.key);
    const bool second = opened.secret == Which::kSecond;
    if (second) second_heard_[place] = {now(), opened.datagram.from};
    if (!is_callers(opened.datagram.key)) return;
    callers_.note(key_of(opened.datagram.from),
                  second ? prints_[place].second : prints_[place].in_use);
  }

  [[nodiscard]] Which secret_for(KeyKind kind, Address to) const {
    if (!rotating_) [[likely]]
      return Which::kInUse;
    const uint64_t used = callers_.find(key_of(to), 0);
    return used != 0 && used == prints_[config::place_of(kind)].second ? Which::kSecond
                                                                       : Which::kInUse;
  }

  [[nodiscard]] config::Fingerprints fingerprints(KeyKind kind) const {
    return prints_[config::place_of(kind)];
  }
  [[nodiscard]] Heard second_heard(KeyKind kind) const {
    return second_heard_[config::place_of(kind)];
  }

 private:
  bool rotating_ = false;
  std::array<config::Fingerprints, config::kSealingKeys.size()> prints_;
  std::array<Heard, config::kSealingKeys.size()> second_heard_;
  Recent<uint64_t, uint64_t> callers_;  // Fingerprints, by address.
};

}  // namespace tessera::net
