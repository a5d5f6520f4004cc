// Archiving an event: its group deletes it, and then the catalogue frees its name.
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
  }

  void start() {
    client_.submit({.event = event_, .command = archive_, .timeout = timeout_},
                   calling(&Archiving::on_archived));
  }

 private:
  void on_archived(Reply&& reply) {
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
    archive_.listed ? start() : done_(std::move(refusal_));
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
