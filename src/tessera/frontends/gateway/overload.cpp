#include "tessera/frontends/gateway/overload.h"

#include "tessera/frontends/gateway/routes.h"

namespace tessera::gateway {
namespace {

// New viewers go first. Calls on holds thin out as holds are refused, operators and their metrics
// are few, a public map spares more requests in its cache, and a batch's items are judged one by
// one.
Duration patience_of(const Route& route, const http::Request& head) {
  if (route.form == Form::kStream && !head.last_event_id) return {};
  const bool spared =
      route.role == Role::kOperator || route.form != Form::kJson || is_urgent(route);
  return spared ? Duration::max() : 20ms;
}

}  // namespace

const http::Response* refusal_if_overdue(const Route& route, const http::Request& head) {
  if (head.overdue == Duration() || head.overdue <= patience_of(route, head)) return nullptr;
  constexpr std::string_view kTitle = "The gateway is past its capacity";
  static const http::Response not_done = to_response({429, "overloaded", kTitle, "", false});
  static const http::Response unknown = to_response({429, "overloaded", kTitle, "", true});
  return head.may_be_retry() ? &unknown : &not_done;
}

}  // namespace tessera::gateway
