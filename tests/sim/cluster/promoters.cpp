#include "sim/cluster/promoters.h"

#include "sim/harness/violation.h"
#include "tessera/base/hooks.h"
#include "tessera/host/client/outcome.h"

namespace tessera::sim {

Promoter::Promoter(Cluster& cluster, Caller& caller, std::string name)
    : cluster_(cluster), random_(cluster.random()), caller_(caller), name_(std::move(name)) {}

void Promoter::start() { go_on(); }

void Promoter::go_on() {
  cluster_.scheduler().after(random_.skewed(100us, 100ms), [this] { act(); });
}

void Promoter::act() {
  check_one_on_sale();
  if (winding_up_) return abandoned_ > 0 ? go_on() : finish();
  const Then next = [this](const client::Reply* /*reply*/) { go_on(); };
  const uint64_t choice = random_.below(8);
  if (choice < 2 || creations_.empty()) return create(plan_creation(), true, next);
  if (choice == 2) return create(creations_.size() - 1, true, next);
  if (choice == 3) return create(random_.below(creations_.size()), true, next);
  if (choice == 4 && random_.chance(0.5)) return come_back_later();
  if (choice == 4 && !holds_.empty()) return hold(holds_.size() - 1, [this] { go_on(); });
  find([this, archives = choice >= 6](const api::EventEntry* entry) {
    if (entry == nullptr) return go_on();
    if (archives) return archive(entry->event, true, [this] { go_on(); });
    holds_.push_back({entry->event});
    hold(holds_.size() - 1, [this] { go_on(); });
  });
}

// A buyer tries the event in between, and its group has time to retire.
void Promoter::come_back_later() {
  const size_t creation = plan_creation();
  const auto repeat_both = [this, creation] {
    create(creation, false, [this](const client::Reply* /*reply*/) {
      hold(holds_.size() - 1, [this] { go_on(); });
    });
  };
  create(creation, true, [this, repeat_both](const client::Reply* reply) {
    if (reply != nullptr) return go_on();
    find([this, repeat_both](const api::EventEntry* entry) {
      if (entry == nullptr || entry->retired || cluster_.seller_of(entry->event)) return go_on();
      holds_.push_back({entry->event});
      hold(holds_.size() - 1, [this, repeat_both] {
        cluster_.scheduler().after(random_.between(0ms, 3s), repeat_both);
      });
    });
  });
}

void Promoter::send(const client::Request& request, bool fresh, const client::Callback& done) {
  Operation operation = operation_on(request.event, request.command);
  operation.id = request.id.value_or(RequestId{});
  caller_.call(operation, 1s, [=, this](const channel::Completion& completion) {
    if (completion.ending != channel::Ending::kAnswered)
      return caller_.process().after(10ms, [=, this] { send(request, fresh, done); });
    client::Reply reply = client::judge(completion, operation.id, fresh, !operation.writes());
    if (const auto* entry = reply.get<api::EventEntry>()) events_.insert(entry->event);
    done(std::move(reply));
  });
}

// The call at which an operation is cut short is lost, or is sent at once, or arrives late.
void Promoter::run(bool may_be_cut, const Steps& steps, const Then& then) {
  constexpr uint64_t kMostCalls = 12;
  uint64_t calls = UINT64_MAX;
  if (may_be_cut && random_.chance(0.7))
    calls = random_.below(random_.one_of({uint64_t{4}, kMostCalls}));
  const auto submit = [this, calls, then](client::Request request,
                                          const client::Callback& done) mutable {
    const bool fresh = !request.id;
    if (fresh && api::kind_of(request.command) != RequestKind::kRead)
      request.id = caller_.next_id(request.event);
    const RequestId id = request.id.value_or(RequestId{});
    if (calls-- > 0) {
      send(request, fresh, done);
      return id;
    }
    cluster_.scheduler().trace(1, "{} is cut short at {}", name_, api::name_of(request.command));
    TESSERA_MARK(fmt::format("cut short at {}", api::name_of(request.command)));
    if (random_.chance(0.5)) {
      ++abandoned_;
      cluster_.scheduler().after(
          random_.one_of({Duration{}, random_.skewed(1ms, 500ms)}), [=, this] {
            send(request, fresh, [this](const client::Reply& /*unheard*/) { --abandoned_; });
          });
    }
    then(nullptr);
    return id;
  };
  steps(submitters_.emplace_back(client::Submitter{submit}),
        [then](const client::Reply& reply) { then(&reply); });
}

void Promoter::find(const std::function<void(const api::EventEntry*)>& then) {
  send({.command = api::FindEvent{name_}}, true,
       [then](const client::Reply& reply) { then(reply.get<api::EventEntry>()); });
}

size_t Promoter::plan_creation() {
  client::NewEvent event{
      .name = name_,
      .manifest = api::grid_manifest(1, 1, random_.one_of<uint32_t>({20, 20, 21})),
      .id = client::id_from_key(name_ + "/" + std::to_string(creations_.size()))};
  if (!winding_up_) event.group = random_.below(cluster_.size());
  creations_.push_back({client::pack_event(std::move(event))});
  creations_.back().event.reserve.group_count = cluster_.size();
  return creations_.size() - 1;
}

void Promoter::create(size_t number, bool may_be_cut, const Then& then) {
  Creation& creation = creations_[number];
  const bool must_settle = abandoned_ == 0 && !creation.tried;
  creation.tried = true;
  run(
      may_be_cut,
      [&](client::Submitter& submitter, client::Callback done) {
        client::steps::name_and_create(submitter, creation.event, std::move(done));
      },
      [this, &creation, must_settle, then](const client::Reply* reply) {
        if (reply != nullptr && reply->outcome == client::Outcome::kUnknown) {
          require(!must_settle && reply->is(api::Status::kEventArchived),
                  "creation: that of {} stays unknown", name_);
        } else if (reply != nullptr) {
          if (!creation.verdict) creation.verdict = reply->result;
          require(creation.verdict == reply->result, "creation: a retry for {} gets another answer",
                  name_);
        }
        then(reply);
      });
}

void Promoter::archive(api::EventId event, bool may_be_cut, const Action& then) {
  run(
      may_be_cut,
      [&](client::Submitter& submitter, client::Callback done) {
        client::steps::archive(submitter, event, {.force = true}, 1s, std::move(done));
      },
      [event, then](const client::Reply* reply) {
        require(reply == nullptr || reply->outcome == client::Outcome::kDone,
                "creation: event {} cannot be archived", event);
        then();
      });
}

void Promoter::hold(size_t number, const Action& then) {
  Hold& hold = holds_[number];
  send({.event = hold.event,
        .command = api::HoldBest{number + 1, 1},
        .id = client::id_from_key(std::to_string(number))},
       false, [&hold, then](const client::Reply& reply) {
         if (reply.result && !reply.is(api::Status::kEventArchived)) {
           const std::pair answer(*reply.result, reply.stamp);
           if (hold.first && reply.is(api::Status::kUnknownEvent))
             TESSERA_MARK("early refusal repeated");
           if (!hold.first) hold.first = answer;
           require(hold.first == answer, "creation: a retried hold of event {} gets another answer",
                   hold.event);
         }
         then();
       });
}

void Promoter::finish() {
  find([this](const api::EventEntry* entry) {
    if (entry != nullptr && !entry->retired)
      return archive(entry->event, false, [this] { go_on(); });
    for (const api::EventId event : events_)
      require(!cluster_.seller_of(event), "creation: event {} sells under a free name", event);
    create(plan_creation(), false, [this](const client::Reply* reply) {
      require(reply->outcome == client::Outcome::kDone, "creation: the name {} is not free", name_);
      done_ = true;
    });
  });
}

void Promoter::check_one_on_sale() const {
  const auto sells = [this](api::EventId event) { return cluster_.seller_of(event).has_value(); };
  require(std::ranges::count_if(events_, sells) <= 1, "creation: two events sell as {}", name_);
}

}  // namespace tessera::sim
