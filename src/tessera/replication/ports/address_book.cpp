#include "tessera/replication/ports/address_book.h"

namespace tessera {

void AddressBook::update(const Membership& membership, Instant now) {
  constexpr Duration kPeriod = 250ms;
  if (now < due_ && membership.since == since_) return;
  due_ = now + kPeriod;
  since_ = membership.since;
  for (size_t id = 0; id < membership.size(); ++id) {
    const std::string listed = directory_.name_of(id);
    const std::string& name = membership.members[id].name_given(listed);
    places_[id] = {tag_of(name), directory_.resolve(name), tag_of(listed),
                   directory_.resolve(listed)};
  }
}

}  // namespace tessera
