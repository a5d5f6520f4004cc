#pragma once

#include <absl/container/flat_hash_map.h>

#include "tessera/api/command.h"
#include "tessera/api/result.h"
#include "tessera/store/store.h"

namespace tessera::inventory {

// Every event's name and group. It is empty except in group 0. A write goes to the store at once.
class Catalogue {
 public:
  // Loads what the store holds.
  explicit Catalogue(store::Store& store);

  // `serial` is where a restore has made the events' serial numbers go on from, or 0.
  api::Result reserve(const api::ReserveEvent& command, uint8_t format, uint64_t serial);
  api::Result run(const api::RetireEvent& command);
  api::Result run(const api::AmendEntry& command);
  [[nodiscard]] api::Result run(const api::FindEvent& command) const;
  [[nodiscard]] api::Result run(const api::ListEvents& command) const;

  [[nodiscard]] Checksum digest() const;
  // 0 if there is none.
  [[nodiscard]] api::EventId newest() const { return entries_.empty() ? 0 : entries_.back().event; }

 private:
  // As it is stored. Format 1 ends after `retired`.
  struct Entry {
    api::EventId event = 0;
    std::string name;
    Checksum manifest;
    uint64_t expected_demand = 0;
    bool retired = false;
    Digest digest;
    std::vector<std::string> former_names;

    [[nodiscard]] api::EventEntry shown() const {
      return {event, name, manifest, expected_demand, retired};
    }
  };
  struct Load {
    __uint128_t demand = 0;  // No sum of forecasts can overflow it.
    uint64_t events = 0;
  };

  [[nodiscard]] GroupId place(const api::ReserveEvent& command) const;
  // The event that is not retired, or else the newest. Null if none has had the name.
  [[nodiscard]] const Entry* bearer_of(const std::string& name) const;
  Entry* find(api::EventId event);
  void add(Entry entry);
  void save(const Entry& entry);

  store::Store& store_;
  std::vector<Entry> entries_;                                     // In the order of their IDs.
  absl::flat_hash_map<std::string, std::vector<size_t>> by_name_;  // All that have had it.
  std::vector<Load> loads_;  // By group. Those past the end have none.
};

}  // namespace tessera::inventory
