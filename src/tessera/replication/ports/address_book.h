#pragma once

#include <array>

#include "tessera/replication/ports/directory.h"
#include "tessera/replication/wire/limits.h"
#include "tessera/replication/wire/membership.h"

namespace tessera {

// Where each place of a group is: by this host's cluster file, unless the place has left that name.
class AddressBook {
 public:
  struct Place {
    NameTag name;
    Address address;  // Zero while the name does not resolve.
    NameTag listed_name;
    Address listed;  // Where the file's own name leads.
  };

  explicit AddressBook(Directory& directory) : directory_(directory) {}

  // Call before each use.
  void update(const Membership& membership, Instant now);
  [[nodiscard]] const Place& operator[](ReplicaId id) const { return places_[id]; }
  [[nodiscard]] std::string listed_name(ReplicaId id) const { return directory_.name_of(id); }
  [[nodiscard]] Directory& directory() const { return directory_; }

 private:
  Directory& directory_;
  std::array<Place, kMaxReplicas> places_;
  Index since_{};
  Instant due_;
};

}  // namespace tessera
