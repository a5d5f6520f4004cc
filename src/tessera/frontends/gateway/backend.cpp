#include "tessera/frontends/gateway/backend.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "tessera/frontends/gateway/lookahead.h"
#include "tessera/host/os/clock.h"
#include "tessera/tickets/api/placement.h"

namespace tessera::gateway {

GroupId Homes::of(api::EventId event) const {
  const auto found = moved_.find(api::tenant_of(event));
  return found == moved_.end() ? api::group_of(event) : found->second;
}

bool Homes::is_underway(api::EventId event) const {
  return underway_.contains(api::tenant_of(event));
}

void Homes::note(api::EventId event, api::Elsewhere place) {
  event = api::tenant_of(event);
  if (place.underway) {
    if (underway_.size() == kMaxMoved) underway_.clear();
    underway_.insert(event);
    return;
  }
  if (!underway_.empty()) underway_.erase(event);
  if (place.group == of(event)) return;
  if (moved_.size() == kMaxMoved) moved_.clear();
  moved_[event] = place.group;
}

bool Silences::is_silent(api::EventId scope, Instant now) const {
  const auto found = since_.find(api::tenant_of(scope));
  return found != since_.end() && now > found->second + kPatience;
}

void Silences::on_asked(api::EventId scope) {
  if (since_.size() >= kMaxScopes) since_.clear();
  const auto [place, is_new] = since_.try_emplace(api::tenant_of(scope));
  if (is_new) place->second = os::now();
}

void Silences::on_answered(api::EventId scope) { since_.erase(api::tenant_of(scope)); }

Backend::Backend(Station& station, Senders& senders) : station_(station) {
  for (Sender& sender : senders) {
    sender.introduce(*this);
    const bool watches = links_.size() % station.threads == station.thread;
    Link& link = links_.emplace_back(Link{sender});
    link.alarm = station.loop.make_alarm([&link] { work(link); });
    if (watches) station.loop.watch(sender.fd(), [&link] { work(link); });
  }
}

void Backend::work(Link& link) { link.alarm->ring_by(link.sender.work(link.leaving)); }

Errand& Backend::add(api::EventId event, OnReply done) {
  const GroupId group = station_.homes.of(event);
  station_.silences.on_asked(event);
  if (!station_.homes.is_underway(event)) station_.silences.on_asked(api::group_scope(group));
  Link& link = links_[group % links_.size()];
  if (link.leaving.empty()) {
    station_.loop.post([&link] {
      if (!link.leaving.empty()) work(link);
    });
  }
  Errand& errand = *link.leaving.emplace_back(std::make_unique<Errand>());
  errand.origin = this;
  errand.group = group;
  errand.event = event;
  errand.done = std::move(done);
  return errand;
}

void Backend::submit(client::Request request, OnReply done, const Call* call) {
  request.timeout = station_.timeout;
  Errand& errand = add(request.event, std::move(done));
  errand.request = std::move(request);
  errand.call = call;
}

void Backend::create_event(client::PackedEvent event, client::Callback done) {
  event.timeout = station_.timeout;
  add(api::kCatalogue, std::move(done)).steps = [event = std::move(event)](auto& client,
                                                                           auto finish) mutable {
    client.create_event(std::move(event), std::move(finish));
  };
}

void Backend::amend_event(client::Amendment amendment, client::Callback done) {
  amendment.timeout = station_.timeout;
  add(amendment.event, std::move(done)).steps = [amendment](auto& client, auto finish) {
    client.amend_event(amendment, std::move(finish));
  };
}

void Backend::archive_event(api::EventId event, api::Archive archive, client::Callback done) {
  add(event, std::move(done)).steps = [event, archive = std::move(archive),
                                       timeout = station_.timeout](auto& client, auto finish) {
    client.archive_event(event, archive, std::move(finish), timeout);
  };
}

void Backend::take_back(Errands& errands) {
  std::unique_lock lock(mutex_);
  const bool first = returned_.empty();
  std::ranges::move(errands, std::back_inserter(returned_));
  lock.unlock();
  errands.clear();
  if (first) station_.loop.post([this] { deliver(); });
}

void Backend::on_move(api::EventId event, api::Elsewhere place) {
  station_.loop.post([this, event, place] {
    // That group's silence may have been timed for calls that were not waiting for it.
    const GroupId before = station_.homes.of(event);
    if (place.underway || place.group != before)
      station_.silences.on_answered(api::group_scope(before));
    station_.homes.note(event, place);
  });
}

void Backend::log_silence(const std::string& reason) {
  constexpr Duration kGap = 10s;
  if (reason.empty() || os::now() < log_due_) return;
  log_due_ = os::now() + kGap;
  spdlog::warn("a call timed out: {}", reason);
}

void Backend::deliver() {
  {
    const std::lock_guard lock(mutex_);
    delivering_.swap(returned_);
  }
  for (std::unique_ptr<Errand>& errand : delivering_) {
    look_ahead_to_answer(delivering_, &errand - delivering_.data());
    if (errand->reply.cause == client::Cause::kAnswered) {
      station_.silences.on_answered(errand->event);
      station_.silences.on_answered(api::group_scope(errand->group));
    }
    if (!errand->steps && errand->reply.cause == client::Cause::kAnswered) {
      station_.homes.note(errand->event, {errand->reply.group});
      station_.on_answer(errand->reply.stages);
    }
    if (errand->reply.cause == client::Cause::kTimedOut) log_silence(errand->reply.detail);
    errand->done(std::move(errand->reply));
    errand.reset();
  }
  delivering_.clear();
}

}  // namespace tessera::gateway
