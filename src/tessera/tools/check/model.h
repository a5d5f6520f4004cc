// The model of the catalogue, or of an event or a whole series, from before its creation to after
// its archive.
#pragma once

#include "tessera/tools/check/background.h"
#include "tessera/tools/check/catalogue.h"
#include "tessera/tools/check/record.h"
#include "tessera/tools/check/sale.h"

namespace tessera::check {

class Model {
 public:
  // The background must outlive it.
  Model(const Background& background, bool keep_feed, Disclosures disclosures)
      : background_(background), keep_feed_(keep_feed), disclosures_(std::move(disclosures)) {}
  // Its sales point into it.
  Model(const Model&) = delete;

  // The result that the call should have had. Calls come in log order, and each ID only once. Of
  // the call's own result it uses only what it cannot know: a new hold's ID, a catalogue entry,
  // or how far a loss has made the orders' numbers leap.
  api::Result apply(const Recorded& call);
  // Log time goes on until `from`, and from there to `to` without ageing any hold.
  void move_holds(UnixMs from, UnixMs to);
  // Lets time pass until then, and says whether any is still live.
  bool has_holds_at(UnixMs time);
  [[nodiscard]] bool is_live(api::EventId event) const { return live_.contains(event); }
  // Also for an Archive that took effect without an answer.
  void archive(api::EventId event);

  // Those that have been created. They stay after the archive.
  [[nodiscard]] const std::deque<Sale>& sales() const { return sales_; }

 private:
  api::Result create(api::EventId event, const api::CreateEvent& command, UnixMs now);
  void pass_time(UnixMs now);
  [[nodiscard]] Circumstances circumstances_of(const Recorded& call, const Sale& sale) const;
  [[nodiscard]] bool may_be_in_older_format() const {
    return background_.older_format && !has_shown_format_6_;
  }

  const Background& background_;
  bool keep_feed_;
  // An event never goes back to an older format, since it moves only between groups of one.
  bool has_shown_format_6_ = false;
  Disclosures disclosures_;
  std::map<api::EventId, Sale*> with_lists_;  // The live ones.
  UnixMs now_ = 0;
  UnixMs no_rounds_through_ = 0;
  std::deque<Sale> sales_;
  Sale::Kin live_;
  std::set<api::EventId> archived_;
  std::map<api::EventId, api::Reading> manifests_;
  uint8_t series_decimals_ = 0;
  Catalogue catalogue_;
};

}  // namespace tessera::check
