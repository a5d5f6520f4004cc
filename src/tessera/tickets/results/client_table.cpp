#include "tessera/tickets/results/client_table.h"

namespace tessera::results {

Client* ClientTable::find(const Uid& name) {
  return at(index_.find(Named{hash_of(name), name, clients_.data()}));
}

Client& ClientTable::add(Client client) {
  clients_.push_back(std::move(client));
  index_.insert(entry_of(clients_.size() - 1));
  return clients_.back();
}

size_t ClientTable::erase_if(absl::FunctionRef<bool(const Client&)> goes) {
  const size_t before = clients_.size();
  for (size_t place = before; place-- > 0;) {
    if (!goes(clients_[place])) continue;
    index_.erase(entry_of(place));
    // The last one fills the hole.
    if (const size_t last = clients_.size() - 1; place != last) {
      index_.find(entry_of(last))->place = place;
      clients_[place] = std::move(clients_[last]);
    }
    clients_.pop_back();
  }
  if (clients_.empty()) *this = {};
  return before - clients_.size();
}

}  // namespace tessera::results
