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

  api::Result run(const api::ReserveEvent& command);
  api::Result run(const api::RetireEvent& command);
  [[nodiscard]] api::Result run(const api::FindEvent& command) const;
  [[nodiscard]] api::Result run(const api::ListEvents& command) const;

  [[nodiscard]] Checksum digest() const;

 private:
  struct Load {
    __uint128_t demand = 0;  // No sum of forecasts can overflow it.
    uint64_t events = 0;
  };

  [[nodiscard]] GroupId place(const api::ReserveEvent& command) const;
  void add(api::EventEntry entry);
  void save(const api::EventEntry& entry);

  store::Store& store_;
  std::vector<api::EventEntry> entries_;  // By serial number, from 1.
  absl::flat_hash_map<std::string, size_t> by_name_;
  std::vector<Load> loads_;  // By group. Those past the end have none.
};

}  // namespace tessera::inventory
