// Archiving an event: the catalogue names the feed's consumers, the event's group deletes the event
// if they have read its orders, and then the catalogue frees its name.
#include "tessera/host/client/outcome.h"
#include "tessera/host/client/steps.h"

namespace tessera::client::steps {
namespace {

class Archiving : public Sequence<Archiving> {
 public:
  Archiving(Submitter& client, api::EventId event, api::Archive archive, Duration timeout,
            Callback done)
      : client_(client),
        event_(event),
        archive_(std::move(archive)),
        timeout_(timeout),
        done_(std::move(done)) {
    archive_.listed = false;
    archive_.consumers.reset();
  }

  void start() {
    client_.submit({.command = api::ListConsumers{}, .timeout = timeout_},
                   calling(&Archiving::on_consumers));
  }

 private:
  // Before its switch the catalogue refuses the question, and has no consumers.
  void on_consumers(Reply&& reply) {
    if (const auto* list = reply.get<api::ConsumerList>()) {
      archive_.consumers = list->consumers;
    } else if (!reply.result) {
      // There may be one that has read nothing. So only an event without records can go.
      archive_.consumers.emplace(1);
      silence_ = std::move(reply);
    }
    to_event();
  }

  void to_event() {
    client_.submit({.event = event_, .command = archive_, .timeout = timeout_},
                   calling(&Archiving::on_archived));
  }

  void on_archived(Reply&& reply) {
    // A group that switches after the catalogue refuses any list until then, even an empty one.
    const bool refuses_list = reply.is(api::Status::kInvalid) && archive_.consumers;
    if (refuses_list && archive_.consumers->empty()) {
      archive_.consumers.reset();
      return to_event();
    }
    if (silence_ && (refuses_list || reply.is(api::Status::kFeedUnread)))
      return done_(operation_.after_look_up(std::move(*silence_)));
    if (reply.is(api::Status::kUnknownEvent) && reply.cause == Cause::kAnswered &&
        !archive_.listed) {
      // Its creation may have been cut short, and have left only the catalogue's entry.
      refusal_ = std::move(reply);
      client_.submit(
          {.command = api::ListEvents{.after = event_ - 1, .limit = 1}, .timeout = timeout_},
          calling(&Archiving::on_listing));
      return;
    }
    if (reply.is(api::Status::kEventArchived)) reply.outcome = Outcome::kDone;
    reply = operation_.after_write(std::move(reply));
    if (reply.outcome != Outcome::kDone) return done_(std::move(reply));
    group_ = reply.group;
    client_.submit({.command = api::RetireEvent{event_}, .timeout = timeout_},
                   calling(&Archiving::on_retired));
  }

  void on_listing(Reply&& reply) {
    const auto* page = reply.get<api::EventPage>();
    if (page == nullptr) return done_(operation_.after_look_up(std::move(reply)));
    archive_.listed = !page->events.empty() && page->events.front().event == event_;
    archive_.listed ? to_event() : done_(std::move(refusal_));
  }

  void on_retired(Reply&& reply) {
    reply.group = group_;
    done_(operation_.after_write(std::move(reply)));
  }

  Submitter& client_;
  api::EventId event_;
  api::Archive archive_;
  Duration timeout_;
  Callback done_;
  Operation operation_;
  std::optional<Reply> silence_;  // Of the catalogue, when it was asked for the consumers.
  Reply refusal_;
  GroupId group_ = 0;
};

}  // namespace

void archive(Submitter& client, api::EventId event, api::Archive archive, Duration timeout,
             Callback done) {
  std::make_shared<Archiving>(client, event, std::move(archive), timeout,
                              as_a_repeat(std::move(done)))
      ->start();
}

}  // namespace tessera::client::steps
