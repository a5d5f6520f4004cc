// A group of format 3 does not wait to be accepted, so it may have been written off unless group 0
// has it on record. Its entries must keep their effect, but it need not confirm them: until its own
// log has a receipt of that record, its callers are told to wait.
#pragma once

#include "tessera/tickets/moves/holdings.h"

namespace tessera::moves::format_3 {

// Any step to the group itself can carry it. Earlier releases store it alike, and make no use of
// it.
inline api::GroupNames receipt_of(GroupId group) { return {group}; }

constexpr std::string_view kWhyUnheard =
    "its group has format 3, and sells nothing until it has reached group 0 once, or "
    "`tessera upgrade finish` has run";

// It has no receipt, nor has it heard that it was written off.
bool is_unheard(const Holdings& holdings);

// Whether the request would sell, or tell a buyer of a sale. An operator can still export the event
// and archive it.
bool concerns_a_sale(const Request& request);

}  // namespace tessera::moves::format_3
