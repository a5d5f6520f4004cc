#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include "tessera/tickets/results/period.h"
#include "tessera/tickets/results/seen.h"

namespace tessera::results {

// All that a write needs to know of its client.
struct alignas(kCacheLineBytes) Client {
  Uid name;
  Seen seen;
  Period::Hint hint;
  uint32_t last_used_s = 0;  // By the recorder's age.
  bool gaps_unread = false;  // `seen` has only the highest counter, and the store has the rest.
};
static_assert(sizeof(Client) == kCacheLineBytes);

// One event's clients. Adding or erasing one may move the others.
//
// A small index gives a client's address without reading the client, so a batch of writes can load
// all its clients side by side. A map that held them would stall on each, to compare its name.
class ClientTable {
 public:
  static uint32_t hash_of(const Uid& name) { return absl::Hash<Uid>()(name); }

  [[nodiscard]] size_t size() const { return clients_.size(); }
  // Null if there is none.
  [[nodiscard]] Client* find(const Uid& name);
  // The same, but for any client with that hash.
  [[nodiscard]] Client* guess(uint32_t hash) { return at(index_.find(AnyWith{hash})); }
  void prefetch_guess(uint32_t hash) const { prefetch_key(index_, AnyWith{hash}); }

  // Its name must be new.
  Client& add(Client client);
  // Returns how many went.
  size_t erase_if(absl::FunctionRef<bool(const Client&)> goes);

 private:
  struct Indexed {
    uint32_t hash = 0;
    mutable uint32_t place = 0;
  };
  struct AnyWith {
    uint32_t hash;
  };
  struct Named {
    uint32_t hash;
    Uid name;
    const Client* clients;
  };
  // Both the hash and the equality.
  struct Match {
    using is_transparent = void;
    size_t operator()(const auto& key) const { return key.hash; }
    bool operator()(Indexed a, Indexed b) const { return a.place == b.place; }
    bool operator()(Indexed a, AnyWith b) const { return a.hash == b.hash; }
    bool operator()(Indexed a, const Named& b) const {
      return a.hash == b.hash && b.clients[a.place].name == b.name;
    }
  };
  using Index = absl::flat_hash_set<Indexed, Match, Match>;

  Client* at(Index::iterator found) {
    return found != index_.end() ? &clients_[found->place] : nullptr;
  }
  [[nodiscard]] Indexed entry_of(size_t place) const {
    return {hash_of(clients_[place].name), static_cast<uint32_t>(place)};
  }

  Index index_;
  std::vector<Client> clients_;
};

}  // namespace tessera::results
