#include "tessera/tools/bench/steward.h"

#include <fmt/format.h>

#include <algorithm>

#include "tessera/base/codec.h"
#include "tessera/tools/bench/recording.h"

namespace tessera::bench {
namespace {

constexpr Duration kRetryPause = 50ms;
// From the events' manifest to the start of the load. If that takes longer, they open earlier in
// it.
constexpr Duration kTimeToPrepare = 2s;
constexpr size_t kOrderBytesBesidePayload = 64;

// The catalogue has a history that this run did not see. A retried archive cannot be settled, and
// no call follows it.
bool belongs_in_record(api::EventId event, const api::Command& command) {
  return event != api::kCatalogue && !std::holds_alternative<api::Archive>(command) &&
         !std::holds_alternative<api::ReadPlacement>(command);
}

}  // namespace

Steward::Steward(const Plan& plan, check::Spool& spool)
    : plan_(plan), recorder_(spool), client_(plan.client_options(KeyKind::kOperator)) {
  api::Manifest manifest = manifest_of(plan.workload.inventory);
  if (const auto& list = plan.workload.waiting_list) {
    manifest.terms.opens_at = opens_at_ =
        plan.start_at.value_or(net::wall_clock() + kTimeToPrepare / 1ms) + list->opens_at / 1ms;
  }
  manifest_checksum_ = api::manifest_checksum(manifest);
  manifest_digest_ = api::manifest_digest(manifest);
  packed_manifest_ = api::pack(manifest);
  const auto largest = static_cast<size_t>(
      std::ranges::max(plan.workload.traffic.payload_bytes, {}, &workload::Pair::first).first);
  orders_per_page_ = kPageBytes / (largest + kOrderBytesBesidePayload);
}

size_t Steward::datagram_bytes() const { return client_.datagram_bytes(0); }

void Steward::create(std::string name, uint64_t expected_demand, std::optional<api::EventId> beside,
                     std::function<void(api::EventId)> done) {
  api::ReserveEvent command{.name = std::move(name),
                            .manifest = manifest_checksum_,
                            .expected_demand = expected_demand,
                            .group_count = static_cast<GroupId>(plan_.cluster.groups.size()),
                            .digest = manifest_digest_,
                            .series = series_};
  if (!beside) return reserve(std::move(command), packed_manifest_, std::move(done));
  ready_.push_back({*beside, api::ReadPlacement{},
                    [this, command, done = std::move(done)](const api::Result& placed) mutable {
                      command.group = std::get<api::Placement>(placed).group;
                      reserve(command, packed_manifest_, done);
                    }});
}

api::EventId Steward::create_series(std::string name, uint32_t max_per_buyer) {
  const api::Manifest manifest = api::series_manifest(
      {max_per_buyer, static_cast<uint64_t>(plan_.workload.inventory.hold_ttl / 1ms)});
  reserve({.name = std::move(name),
           .manifest = api::manifest_checksum(manifest),
           .group_count = static_cast<GroupId>(plan_.cluster.groups.size()),
           .digest = api::manifest_digest(manifest),
           .is_series = true},
          api::pack(manifest), [this](api::EventId series) { series_ = series; });
  finish();
  return series_;
}

void Steward::reserve(api::ReserveEvent command, Bytes packed_manifest,
                      std::function<void(api::EventId)> done) {
  ready_.push_back({api::kCatalogue, std::move(command),
                    [this, create = api::CreateEvent{std::move(packed_manifest)},
                     done = std::move(done)](const api::Result& reserved) {
                      const api::EventId event = std::get<api::EventEntry>(reserved).event;
                      ready_.push_back({event, create, [this, event, done](const api::Result&) {
                                          const auto& list = plan_.workload.waiting_list;
                                          if (!list) return done(event);
                                          ready_.push_back(
                                              {event, api::SetList{list->max_offers},
                                               [event, done](const api::Result&) { done(event); }});
                                        }});
                    }});
}

void Steward::read_back(api::EventId event, bool then_archive) {
  read_page(event, 0, then_archive);
}

void Steward::read_page(api::EventId event, api::OrderId after, bool then_archive) {
  ready_.push_back({event, api::ExportOrders{after, orders_per_page_, true},
                    [this, event, after, then_archive](const api::Result& result) {
                      const std::vector<api::Order>& page = std::get<api::OrderPage>(result).orders;
                      if (!page.empty() && page.back().id > after) {
                        read_page(event, page.back().id, then_archive);
                      } else if (then_archive) {
                        archive(event);
                      } else if (plan_.workload.waiting_list) {
                        read_offers(event, 0);
                      }
                    }});
}

// It comes last, since the list goes on making offers, and the model needs the ID of each that any
// answer shows.
void Steward::read_offers(api::EventId event, uint64_t after) {
  ready_.push_back({event, api::ReadOffers{after}, [this, event](const api::Result& result) {
                      const auto& page = std::get<api::OfferPage>(result);
                      if (page.offers.size() == api::kMaxItemsPerPage)
                        return read_offers(event, page.next);
                      ready_.push_back({event, api::ReadList{}, [](const api::Result&) {}});
                    }});
}

void Steward::freeze(api::EventId event, Instant from, Instant until) {
  const Step thaw{event, api::ThawHolds{}, [](const api::Result&) {}};
  planned_.emplace(from, Step{event, api::FreezeHolds{}, [this, until, thaw](const api::Result&) {
                                planned_.emplace(until, thaw);
                              }});
}

void Steward::archive(api::EventId event) {
  ready_.push_back(
      {event, api::Archive{.force = true}, [this, event](const api::Result&) {
         ready_.push_back({api::kCatalogue, api::RetireEvent{event}, [](const api::Result&) {}});
       }});
}

void Steward::send(Step step) {
  const Instant sent = net::now();
  step.give_up = std::min(step.give_up, sent + plan_.patience);
  client::Request request{
      .event = step.event, .command = step.command, .id = step.id, .timeout = plan_.timeout};
  client_.submit(std::move(request),
                 [this, step = std::move(step), sent](client::Reply&& reply) mutable {
                   on_reply(std::move(step), sent, reply);
                 });
}

void Steward::on_reply(Step step, Instant sent, const client::Reply& reply) {
  const Instant ended = now_or_later();
  const bool write = api::kind_of(step.command) != RequestKind::kRead;
  // The model knows no consumers of the feed of orders. Archiving waits for them, under new IDs.
  const bool unread = reply.is(api::Status::kFeedUnread);
  if (belongs_in_record(step.event, step.command) && !unread) {
    const Bytes command = encode(step.command);
    record_reply(
        recorder_,
        {.event = step.event, .write = write, .command = command, .sent = sent, .ended = ended},
        reply);
  }
  const auto fail = [&](std::string_view why) {
    failure_ =
        fmt::format("{} in group {} failed: {}", api::name_of(step.command), reply.group, why);
  };
  if (!reply.result || (unread && ended < step.give_up)) {
    if (ended >= step.give_up) return fail(client::name_of(reply.cause));
    if (write) step.id = unread ? decltype(step.id){} : reply.id;
    to_retry_.push_back(std::move(step));
    retry_at_ = std::min(retry_at_, ended + kRetryPause);
    return;
  }
  const api::Status status = api::status_of(*reply.result);
  const bool archived_by_earlier_try =
      status == api::Status::kEventArchived && std::holds_alternative<api::Archive>(step.command);
  if (status != api::Status::kOk && !archived_by_earlier_try) return fail(api::name_of(status));
  if (std::holds_alternative<api::CreateEvent>(step.command) && reply.group == api::kHeir &&
      api::group_of(step.event) != api::kHeir) {
    answered_by_heir_.push_back(step.event);
  }
  try {
    step.then(*reply.result);
  } catch (const std::bad_variant_access&) {
    fail("the wrong kind of result");
  }
}

void Steward::turn(Instant until) {
  if (net::now() >= retry_at_) {
    retry_at_ = kNever;
    for (Step& step : std::exchange(to_retry_, {})) send(std::move(step));
  }
  while (!planned_.empty() && planned_.begin()->first <= net::now())
    ready_.push_back(std::move(planned_.extract(planned_.begin()).mapped()));
  const auto can_send = [&] {
    return !ready_.empty() && client_.open_calls() + to_retry_.size() < kMaxOpenCalls;
  };
  for (; can_send(); ready_.pop_front()) send(std::move(ready_.front()));
  Instant next = std::min(client_.poll(), until);
  if (!planned_.empty()) next = std::min(next, planned_.begin()->first);
  if (!failure_.empty()) throw std::runtime_error(std::exchange(failure_, {}));
  // An idle client still has its own timers, which finish() must not wait for.
  const bool waits =
      until != kNever || client_.open_calls() > 0 || !to_retry_.empty() || !planned_.empty();
  if (waits && !can_send() && std::min(next, retry_at_) != kNever) {
    net::wait_readable(client_.fd(), std::min(next, retry_at_));
  }
}

void Steward::run_until(Instant until) {
  do {
    turn(until);
  } while (net::now() < until);
}

void Steward::finish() {
  while (!ready_.empty() || !planned_.empty() || !to_retry_.empty() || client_.open_calls() > 0)
    turn(kNever);
  recorder_.flush();
}

}  // namespace tessera::bench
