#include "tessera/compat/moves/unheard.h"

namespace tessera::moves::format_3 {

bool is_unheard(const Holdings& holdings) {
  const Standing& standing = holdings.standing;
  // Until its first entry, a group does not know its format.
  return quirk::kNoEnrolment.in(holdings.group.format()) && holdings.group.time() != 0 &&
         standing.group() != api::kHeir && !standing.closed() && !standing.own().write_offs.own &&
         std::ranges::count(standing.own().groups, receipt_of(standing.group())) == 0;
}

bool concerns_a_sale(const Request& request) {
  if (api::is_group_scope(request.scope)) return false;
  return !request.from_operator || (request.kind != RequestKind::kRead && !winds_up(request));
}

}  // namespace tessera::moves::format_3
