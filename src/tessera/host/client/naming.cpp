// What a creation does about the other events that have had its name.
#include <fmt/format.h>

#include "tessera/compat/api/previous_commands.h"
#include "tessera/host/client/outcome.h"
#include "tessera/host/client/steps.h"

namespace tessera::client::steps {
namespace {

// For the group of another event that has the name. If that is silent, the name counts as taken.
constexpr Duration kPatienceWithRival = 2s;

class Naming : public Sequence<Naming> {
 public:
  Naming(Submitter& client, PackedEvent event, Callback done)
      : client_(client), event_(std::move(event)), done_(std::move(done)) {}

  void start() {
    client_.submit({.command = api::FindEvent{event_.reserve.name}, .timeout = event_.timeout},
                   calling(&Naming::on_bearer));
  }

 private:
  void on_bearer(Reply&& reply) {
    if (!reply.result) return give_up(std::move(reply));
    const auto* entry = reply.get<api::EventEntry>();
    if (entry == nullptr || entry->retired) return reserve();
    bearer_ = entry->event;
    is_repeat_ = is_repeat_of(event_, *entry);
    const Duration timeout =
        is_repeat_ ? event_.timeout : std::min(event_.timeout, kPatienceWithRival);
    client_.submit({.event = entry->event, .command = api::ReadPlacement{}, .timeout = timeout},
                   calling(&Naming::on_bearers_state));
  }

  // An archiving that was cut short is finished first. Otherwise the catalogue would take this
  // creation for a repeat of the archived event's, and store that under the key.
  void on_bearers_state(Reply&& reply) {
    if (!reply.result && is_repeat_) return give_up(std::move(reply));
    if (!reply.is(api::Status::kEventArchived)) return reserve();
    client_.submit(
        {.command = api::RetireEvent{std::exchange(bearer_, 0)}, .timeout = event_.timeout},
        calling(&Naming::on_name_freed));
  }

  void on_name_freed(Reply&& reply) { reply.result ? reserve() : give_up(std::move(reply)); }

  [[nodiscard]] bool file_lacks_group() const {
    return event_.reserve.group.value_or(0) >= event_.reserve.group_count;
  }

  void reserve() {
    // A repeat places nothing, so it may name a group that this client's cluster file lacks.
    if (bearer_ != 0 && file_lacks_group())
      event_.reserve.group_count = event_.reserve.group.value_or(0) + 1;
    if (!api::is_series(event_.reserve.series)) return write();
    client_.submit(
        {.event = event_.reserve.series, .command = api::ReadManifest{}, .timeout = event_.timeout},
        calling(&Naming::on_series));
  }

  // A package adds its dates' prices, so a date must have the decimals of its series. Its group
  // checks that too, but only when the name has been taken.
  void on_series(Reply&& reply) {
    if (reply.is(api::Status::kEventArchived)) {
      // Its archiving may have been cut short, and the catalogue would then still give the date a
      // name. Afterwards it refuses the date, or has the answer to an earlier try.
      client_.submit(
          {.command = api::RetireEvent{event_.reserve.series}, .timeout = event_.timeout},
          calling(&Naming::on_series_retired));
      return;
    }
    const auto* packed = reply.get<api::PackedManifest>();
    // Even without a key, an earlier try may have come from a client that could read the series.
    if (packed == nullptr)
      return give_up(Operation(Operation::Tries::kKeyed).after_look_up(std::move(reply)));
    const std::optional<api::Manifest> series = api::unpack(packed->bytes);
    if (!series)
      return give_up(rejection(api::Status::kInvalid, "its series' manifest cannot be read"));
    if (series->decimals == event_.decimals) return write();
    give_up(rejection(
        api::Status::kInvalid,
        fmt::format("its currency must have {} decimals, as its series' has", series->decimals)));
  }

  void on_series_retired(Reply&& reply) { reply.result ? write() : give_up(std::move(reply)); }

  void write() { create(client_, event_, calling(&Naming::on_answer)); }

  void on_answer(Reply&& reply) {
    // The catalogue stores its refusal, so the reason must be the same from a client with any file.
    const GroupId group = event_.reserve.group.value_or(0);
    const size_t name_bytes = event_.reserve.name.size();
    if (reply.is(api::Status::kInvalid) && reply.cause == Cause::kAnswered && reply.group == 0 &&
        group > 0 && name_bytes > 0 && name_bytes <= api::kMaxNameBytes) {
      const bool may_await_switch =
          (event_.id && event_.reserve.origin.is_read_otherwise) ||
          (event_.reserve.is_series && reply.detail == api::previous::kNeedsSwitch);
      reply.detail =
          fmt::format("the cluster file of the client that first sent this has no group {}", group);
      if (may_await_switch)
        reply.detail = fmt::format("{}. Or else {}", api::previous::kNeedsSwitch, reply.detail);
    }
    finish(std::move(reply));
  }

  void give_up(Reply&& reply) {
    reply.id = {};
    finish(std::move(reply));
  }

  void finish(Reply&& reply) {
    reply.id = event_.id.value_or(reply.id);
    done_(std::move(reply));
  }

  Submitter& client_;
  PackedEvent event_;
  Callback done_;
  api::EventId bearer_ = 0;  // The live event that has the name, if any.
  bool is_repeat_ = false;   // Of that one's creation.
};

}  // namespace

void name_and_create(Submitter& client, PackedEvent event, Callback done) {
  std::make_shared<Naming>(client, std::move(event), as_a_repeat(std::move(done)))->start();
}

}  // namespace tessera::client::steps
