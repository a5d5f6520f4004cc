// The model of the catalogue, or of an event or a whole series, from before its creation to after
// its archive.
#pragma once

#include "tessera/tools/check/catalogue.h"
#include "tessera/tools/check/record.h"
#include "tessera/tools/check/sale.h"

namespace tessera::check {

class Model {
 public:
  explicit Model(bool keep_feed) : keep_feed_(keep_feed) {}
  // Its sales point into it.
  Model(const Model&) = delete;

  // The result that the call should have had. Calls come in log order, and each ID only once. Of
  // the call's own result it uses only what it cannot know: a new hold's ID, a catalogue entry.
  api::Result apply(const Recorded& call);
  // As in Sale.
  void move_holds(UnixMs from, UnixMs to) {
    for (const auto& [event, sale] : live_) sale->move_holds(from, to);
  }
  bool has_holds_at(UnixMs time) {
    return std::ranges::any_of(live_,
                               [time](auto sale) { return sale.second->has_holds_at(time); });
  }
  [[nodiscard]] bool is_live(api::EventId event) const { return live_.contains(event); }
  // Also for an Archive that took effect without an answer.
  void archive(api::EventId event);

  // Those that have been created. They stay after the archive.
  [[nodiscard]] const std::deque<Sale>& sales() const { return sales_; }

 private:
  api::Result create(api::EventId event, const api::CreateEvent& command, UnixMs now);

  bool keep_feed_;
  UnixMs now_ = 0;
  std::deque<Sale> sales_;
  Sale::Kin live_;
  std::set<api::EventId> archived_;
  std::map<api::EventId, api::Reading> manifests_;
  uint8_t series_decimals_ = 0;
  Catalogue catalogue_;
};

}  // namespace tessera::check
