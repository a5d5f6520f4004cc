#pragma once

#include "tessera/tickets/tenants/tenants.h"

namespace tessera::tenants {

// Who reads the feed of orders. Only group 0 has any. Each event keeps how far they have read it,
// and this keeps the same for the one record that belongs to no event: the cluster's last restore.
class Consumers {
 public:
  explicit Consumers(state::Store& store);

  api::Status add(const std::string& name, UnixMs now);
  api::Status drop(const std::string& name);
  [[nodiscard]] api::ConsumerList list(const api::Roster& roster) const;

  // `restore` is the ID of that record, or 0. A new consumer lacks it too, since the restore may
  // have lost that very consumer.
  [[nodiscard]] bool lacks(const api::Consumer& consumer, api::RecordId restore) const;
  api::Status acknowledge(const api::Acknowledge& command, api::RecordId restore);

  // 0 if it never had any.
  [[nodiscard]] Checksum digest() const;

 private:
  struct Entry {
    using Growable = void;
    api::Consumer consumer;
    api::RecordId restore = 0;
  };
  struct Record {
    using Growable = void;
    uint64_t last_number = 0;
    std::vector<Entry> entries;
  };

  api::Status save();

  state::Store& store_;
  Record own_;
};

// Adds unread records of the events that sell here. If not all fit, `turn` decides which go first,
// so that a busy event starves no other.
void fill_page(api::FeedPage& page, const Tenants& tenants, size_t limit, uint64_t turn);
// Of the same events.
api::Lag lag_of(const api::Consumer& consumer, const Tenants& tenants);

}  // namespace tessera::tenants
