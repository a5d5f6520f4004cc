#include "tessera/tickets/json/load.h"

#include "tessera/tickets/json/scalars.h"

namespace tessera::json {
namespace {

constexpr size_t kEventsShown = 10;

void write_rate(Object& out, api::Rate rate) {
  out["requests_per_s"] = rate.requests_per_s;
  out["bytes_per_s"] = rate.bytes_per_s;
}

}  // namespace

void write_load(Object& out, const api::GroupLoad& load) {
  out["state"] = name_of(load.state);
  out["events"] = load.events;
  out["leaving"] = std::ranges::count_if(
      load.hottest, [](const auto& event) { return event.bound_for.has_value(); });
  write_rate(out, load.rate);
  std::vector<api::EventLoad> busy;
  for (const api::EventLoad& event : load.hottest) {
    if (event.rate.requests_per_s > 0 && busy.size() < kEventsShown) busy.push_back(event);
  }
  put_objects(out, "hottest", busy, [](Object& item, const api::EventLoad& event) {
    item["event"] = event_text(event.event);
    write_rate(item, event.rate);
    item["pinned"] = event.pinned;
    if (event.bound_for) item["moving_to"] = *event.bound_for;
  });
}

}  // namespace tessera::json
