// The model of one scope: the catalogue, or an event from before its creation to after its archive.
#pragma once

#include "tessera/tools/check/catalogue.h"
#include "tessera/tools/check/record.h"
#include "tessera/tools/check/sale.h"

namespace tessera::check {

class Model {
 public:
  Model(api::EventId event, bool keep_feed) : event_(event), keep_feed_(keep_feed) {}

  // The result that the call should have had. Calls come in log order, and each ID only once. Of
  // the call's own result it uses only what it cannot know: a new hold's ID, a catalogue entry.
  api::Result apply(const Recorded& call);
  // As in Sale.
  void move_holds(UnixMs from, UnixMs to) {
    if (sale_) sale_->move_holds(from, to);
  }
  bool has_holds_at(UnixMs time) { return sale_ && !archived_ && sale_->has_holds_at(time); }
  // For an Archive that took effect without an answer.
  void archive() { archived_ = true; }

  // Null until the event is created. It stays after the archive.
  [[nodiscard]] const Sale* sale() const { return sale_ ? &*sale_ : nullptr; }

 private:
  api::Result create(const api::CreateEvent& command, UnixMs now);

  api::EventId event_;
  bool keep_feed_;
  bool archived_ = false;
  api::Reading manifest_;
  std::optional<Sale> sale_;
  Catalogue catalogue_;
};

}  // namespace tessera::check
