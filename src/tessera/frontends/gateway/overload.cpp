#include "tessera/frontends/gateway/overload.h"

#include "tessera/frontends/gateway/routes.h"
#include "tessera/host/os/clock.h"

namespace tessera::gateway {

ThreadClocks real_clocks() {
  const auto processor_time = [] {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec / 1000);
  };
  return {os::now, processor_time};
}

// Operators and their metrics are few, a public map spares more requests in its cache, and a
// batch's items are judged one by one.
std::optional<Urgency> urgency_of(const Route& route) {
  if (route.role == Role::kOperator || route.form != Form::kJson) return std::nullopt;
  if (!is_urgent(route)) return Urgency::kUsual;
  return route.path.ends_with("/purchase") ? Urgency::kPurchase : Urgency::kOnHold;
}

bool is_new_viewer(const Route& route, const http::Request& head) {
  return route.form == Form::kStream && !head.last_event_id && !is_urgent(route);
}

const http::Response& no_time_for(const http::Request& head) {
  constexpr std::string_view kTitle = "The gateway is past its capacity";
  static const http::Response not_done = to_response({429, "overloaded", kTitle, "", false});
  static const http::Response unknown = to_response({429, "overloaded", kTitle, "", true});
  return head.may_be_retry() ? unknown : not_done;
}

}  // namespace tessera::gateway
