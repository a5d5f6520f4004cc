#include "tessera/host/client/embedded_client.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include "tessera/base/codec.h"
#include "tessera/base/prefetch.h"
#include "tessera/compat/api/previous_commands.h"
#include "tessera/compat/client/additions.h"
#include "tessera/host/client/ids.h"
#include "tessera/host/client/outcome.h"
#include "tessera/host/client/pacing.h"
#include "tessera/host/client/ranks.h"
#include "tessera/host/client/routes.h"
#include "tessera/host/client/steps.h"
#include "tessera/host/client/survey.h"
#include "tessera/host/client/urgency.h"
#include "tessera/host/os/random.h"
#include "tessera/replication/wire/strand.h"
#include "tessera/tickets/api/event_text.h"

namespace tessera::client {
namespace {

constexpr uint32_t kSlotsAhead = 2;
// A callback that retries on kUnknown would never let a close end.
constexpr int kClosingRounds = 100;
// One that submits two for each would fill the memory first.
constexpr size_t kClosingGrowth = 65'536;
// Nor would it let the caller's loop sleep, while its request cannot be sent.
constexpr Duration kRetryPause = 10ms;

// A thread that serves many clients draws once for them all.
thread_local constinit Burst this_threads_burst;

// The allocator would touch a buffer as it frees it and as it hands it out, and miss the cache.
class CommandBuffers {
 public:
  Bytes take() {
    if (spare_.empty()) spare_.emplace_back().reserve(kUsualBytes);
    Bytes buffer = std::move(spare_.back());
    spare_.pop_back();
    buffer.clear();
    return buffer;
  }
  void give_back(Bytes& buffer) {
    if (buffer.capacity() == kUsualBytes && spare_.size() < kMostSpare)
      spare_.push_back(std::move(buffer));
  }

 private:
  static constexpr size_t kUsualBytes = 40;  // Most commands fit.
  static constexpr size_t kMostSpare = 256;

  std::vector<Bytes> spare_;
};

std::optional<Reply> check_size(std::string_view what, size_t size, size_t limit) {
  if (size <= limit) return std::nullopt;
  return rejection(api::Status::kInvalid,
                   fmt::format("the {} has {} bytes; the limit is {}", what, size, limit));
}

// The command line and the gateway would take such a name for another event's ID.
std::optional<Reply> check_name(const api::Command& command) {
  std::string_view name;
  if (const auto* reserve = std::get_if<api::ReserveEvent>(&command)) {
    if (reserve->series != 0 && !api::is_series(reserve->series))
      return rejection(api::Status::kInvalid,
                       "what was given as its series is an event, not a series");
    name = reserve->name;
  }
  if (const auto* amend = std::get_if<api::AmendEntry>(&command); amend != nullptr && amend->name)
    name = *amend->name;
  if (!api::parse_event(name)) return std::nullopt;
  return rejection(api::Status::kInvalid, "the name must not look like an event's ID");
}

}  // namespace

struct EmbeddedClient::Parts {
  struct Open {
    Callback done;
    RequestId id;
    api::EventId event = 0;
    bool fresh = false;
    bool harmless = false;
    uint8_t first_format = 0;  // As api::previous::first_format_with.
    bool is_hold = false;
  };

  Parts(Options options, EmbeddedClient& owner)
      : role(options.role),
        counts_ids(options.uid.has_value()),
        ids(options.uid),
        routes(std::move(options), std::bind_front(&Parts::complete, this)),
        pacing({std::bind_front(&EmbeddedClient::submit, &owner)}),
        submitter{std::bind_front(&Pacing::submit, &pacing)},
        survey(submitter.submit) {}

  // Open calls live in recycled slots, so that what a channel keeps is too small to allocate.
  // They are taken in a circle that is at most half full. A body's calls are then neighbours, and
  // each can fetch a later one into the cache, which they have left by the time of their answer.
  uint32_t remember(Open call) {
    ++open_count;
    do {
      if (++newest_slot >= 2 * open_count) newest_slot = 0;
      if (newest_slot + kSlotsAhead >= open.size()) open.resize(newest_slot + kSlotsAhead + 1);
    } while (open[newest_slot].done);
    prefetch(&open[newest_slot + kSlotsAhead], sizeof(Open));
    open[newest_slot] = std::move(call);
    return newest_slot;
  }

  void complete(uint32_t slot, const channel::Completion& completion, GroupId group) {
    prefetch(&open[slot + kSlotsAhead], sizeof(Open));
    const Open call = std::exchange(open[slot], {});
    --open_count;
    if (completion.call != nullptr) commands.give_back(completion.call->command);
    Reply reply = judge(completion, call.id, call.fresh, call.harmless);
    if (reply.is(api::Status::kUnknownEvent) && !routes.router().can_reach(call.event)) {
      const Operation operation(call.fresh ? Operation::Tries::kFirst : Operation::Tries::kKeyed);
      reply = operation.after_look_up(lack_of(api::group_of(call.event)));
      reply.id = call.id;
    }
    if (reply.is(api::Status::kEventArchived)) archived.insert(call.event);
    const bool knows_strands = call.fresh && wire::is_on_strand(call.id);
    if (!knows_strands && !reply.is(api::Status::kUnknownEvent) &&
        ids.on_answer(call.event, completion.format))
      shared_ids.on_answer(call.event, completion.format);
    if (call.is_hold && reply.result)
      ranks.on_hold_answered(call.event, api::status_of(*reply.result));
    reply.group = group;
    if (reply.cause == Cause::kTimedOut) reply.detail = routes.explain_silence(group);
    // A retry's answer may have been stored in any earlier format.
    if (call.first_format > (call.fresh ? completion.format : 0) && reply.is(api::Status::kInvalid))
      reply.detail = api::previous::kNeedsSwitch;
    call.done(std::move(reply));
  }

  // Says why the request cannot be sent, if it cannot.
  std::optional<Reply> refuse(const Request& request, const Bytes& command, bool fresh) {
    if (auto reply = check_size("payload", request.payload.size(), kMaxPayloadBytes)) return reply;
    if (auto reply = check_size("command", command.size(), kMaxCommandBytes)) return reply;
    if (auto reply = check_name(request.command)) return reply;
    if (closed) return judge({.ending = channel::Ending::kClosed}, {}, fresh, false);
    if (!api::is_group_scope(request.event) || routes.router().can_reach(request.event))
      return std::nullopt;
    return lack_of(api::group_of(request.event));
  }

  Reply lack_of(GroupId group) {
    if (routes.is_retired(group)) {
      return rejection(api::Status::kGroupClosed, fmt::format("group {} has been retired", group));
    }
    return rejection(api::Status::kUnknownEvent,
                     fmt::format("this client's cluster file has no group {}", group));
  }

  template <class Write>
  void name(Write& write) {
    if (write.id || counts_ids) return;
    write.id = shared_ids.next(write.event, net::now());
    write.id_is_new = true;
  }

  void deliver_refusals() {
    for (auto& [done, reply] : std::exchange(refused, {})) done(std::move(reply));
  }

  KeyKind role;
  bool counts_ids;  // As Options::uid has it do, which takes a single count.
  CommandBuffers commands;
  Ids ids;
  SharedIds shared_ids;
  Ranks ranks;
  Routes routes;
  Pacing pacing;
  Submitter submitter;  // For the operations of several calls.
  Survey survey;
  absl::flat_hash_set<api::EventId> archived;  // As answers have said.
  std::vector<Open> open;
  uint32_t open_count = 0;
  uint32_t newest_slot = 0;
  std::vector<std::pair<Callback, Reply>> refused;  // Until the next poll.
  bool closed = false;
  bool endless = false;  // Its callbacks outlasted the close, and what they refer to may be gone.
};

EmbeddedClient::EmbeddedClient(Options options)
    : parts_(std::make_unique<Parts>(std::move(options), *this)) {}

EmbeddedClient::~EmbeddedClient() {
  if (!parts_->endless) close();
}

void EmbeddedClient::close() {
  if (!std::exchange(parts_->closed, true)) parts_->routes.router().close();
  const size_t most = parts_->refused.size() + kClosingGrowth;
  for (int round = 0; round < kClosingRounds && parts_->refused.size() <= most; ++round) {
    parts_->deliver_refusals();
  }
  parts_->endless = !parts_->refused.empty();
}

RequestId EmbeddedClient::submit(Request request, Callback done) {
  Parts& parts = *parts_;
  parts.ids.prefetch(request.event);
  const RequestKind kind = api::kind_of(request.command);
  const bool fresh = kind == RequestKind::kRead || !request.id || request.id_is_new;
  RequestId id = fresh ? RequestId{} : request.id.value_or(RequestId{});
  Bytes command = parts.commands.take();
  Writer(command).put(request.command);

  if (std::optional<Reply> reply = parts.refuse(request, command, fresh)) {
    // It takes no counter, because the servers would remember the gap for good.
    reply->id = id;
    const Operation operation(fresh ? Operation::Tries::kFirst : Operation::Tries::kKeyed);
    parts.refused.emplace_back(std::move(done), operation.after_look_up(std::move(*reply)));
    return id;
  }
  if (!fresh && std::holds_alternative<api::AddSeats>(request.command)) [[unlikely]]
    done = with_older_addition(*this, request, std::move(done));
  const Instant now = net::now();
  const uint64_t draw = this_threads_burst.draw(now);
  bool harmless = fresh;
  if (fresh && kind != RequestKind::kRead) {
    id = request.id ? *request.id : parts.ids.with_draw(request.event, draw, now);
    harmless = parts.archived.contains(request.event);
  }

  const uint32_t slot =
      parts.remember({std::move(done), id, request.event, fresh, harmless,
                      api::previous::first_format_with(command), Ranks::is_hold(request.command)});
  channel::Call call{.kind = kind,
                     .scope = request.event,
                     .id = id,
                     .command = std::move(command),
                     .payload = std::move(request.payload),
                     .urgent = request.urgent || goes_first(request.command, parts.role),
                     .rank = parts.ranks.rank(request.event, request.command, now),
                     .deadline = now + std::clamp(request.timeout, Duration::zero(), kNever - now),
                     .new_id = fresh,
                     .abandoned = std::move(request.abandoned),
                     .draw = draw};
  parts.routes.router().submit(slot, std::move(call), now);
  return id;
}

void EmbeddedClient::name(Request& request) {
  if (api::kind_of(request.command) != RequestKind::kRead) parts_->name(request);
}

void EmbeddedClient::name(Amendment& amendment) { parts_->name(amendment); }

void EmbeddedClient::create_event(NewEvent event, Callback done) {
  if (const auto problems =
          event.is_series ? api::validate_series(event.manifest) : api::validate(event.manifest);
      !problems.empty()) {
    parts_->refused.emplace_back(
        std::move(done),
        rejection(api::Status::kInvalid, fmt::format("{}", fmt::join(problems, "\n"))));
    return;
  }
  create_event(pack_event(std::move(event)), std::move(done));
}

void EmbeddedClient::create_event(PackedEvent event, Callback done) {
  // It may end at a look-up, before any write has taken an ID. Its retry needs one of its own.
  done = [has_id = event.id.has_value(), done = std::move(done)](Reply&& reply) {
    if (!has_id && reply.id == RequestId{}) reply.id = {{os::draw(), os::draw()}};
    done(std::move(reply));
  };
  const std::optional<GroupId> named = event.reserve.group;
  const Duration timeout = event.timeout;
  auto then = [this, event = std::move(event), done = std::move(done)](
                  const api::AvoidGroups& report, std::optional<Reply> failure) mutable {
    if (failure) {
      failure->id = event.id.value_or(RequestId{});
      return as_a_repeat(std::move(done))(std::move(*failure));
    }
    const std::optional<GroupId> group = event.reserve.group;
    event.reserve.group_count = report.surveyed;
    event.reserve.found_open = group && report.surveyed > 1 && *group < report.surveyed &&
                               std::ranges::count(report.groups, *group) == 0;
    steps::name_and_create(parts_->submitter, std::move(event), std::move(done));
  };
  parts_->survey.before(parts_->routes.group_count(), named, timeout, std::move(then));
}

void EmbeddedClient::amend_event(Amendment amendment, Callback done) {
  // Group 0 may refuse the name for good, which would leave the amendment half done.
  if (amendment.name && encode(amendment.amend) != encode(api::Amend{})) {
    Reply reply = rejection(api::Status::kInvalid,
                            "a new name takes a call of its own, without terms or prices");
    reply.id = amendment.id.value_or(RequestId{});
    parts_->refused.emplace_back(std::move(done), std::move(reply));
    return;
  }
  steps::amend(parts_->submitter, std::move(amendment), std::move(done));
}

void EmbeddedClient::archive_event(api::EventId event, api::Archive archive, Callback done,
                                   Duration timeout) {
  steps::archive(parts_->submitter, event, std::move(archive), timeout, std::move(done));
}

Instant EmbeddedClient::poll(bool readable) {
  parts_->deliver_refusals();
  const bool retried = !parts_->refused.empty();
  parts_->survey.note_poll();
  const Instant routes_due = parts_->routes.poll(readable);
  const Instant next = std::min({routes_due, parts_->survey.due(), parts_->pacing.due()});
  // If it ends any, `next` has passed, so what their callbacks submit is sent at once.
  if (parts_->pacing.due() != kNever) parts_->pacing.expire(net::now());
  this_threads_burst.end();
  if (parts_->refused.empty()) return next;
  const bool in_vain = retried && std::ranges::all_of(parts_->refused, [](const auto& refusal) {
                         return refusal.second.outcome == Outcome::kUnknown;
                       });
  return std::min(next, net::now() + (in_vain ? kRetryPause : Duration::zero()));
}

int EmbeddedClient::fd() const { return parts_->routes.fd(); }

void EmbeddedClient::learn(const api::GroupNames& names) {
  parts_->routes.learn(names, /*current=*/true);
}

void EmbeddedClient::on_move(std::function<void(api::EventId, api::Elsewhere)> listener) {
  parts_->routes.router().on_move = std::move(listener);
}

size_t EmbeddedClient::open_calls() const { return parts_->open_count + parts_->refused.size(); }

channel::Traffic EmbeddedClient::traffic() const { return parts_->routes.traffic(); }

size_t EmbeddedClient::datagram_bytes(GroupId group) const {
  return parts_->routes.datagram_bytes(group);
}

}  // namespace tessera::client
