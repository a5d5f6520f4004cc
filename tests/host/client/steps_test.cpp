// Creations and archivings, against a cluster whose answers each test scripts.
#include "tessera/host/client/steps.h"

#include <gtest/gtest.h>

#include <deque>

#include "tessera/compat/api/previous_commands.h"
#include "tessera/host/client/order_feed.h"
#include "tessera/host/client/outcome.h"

namespace tessera::client {
namespace {

using api::Status;

class Steps : public testing::Test {
 protected:
  static constexpr api::EventId kShow = api::event_id(3, 1);
  static constexpr api::EventId kTour = api::series_id(1, 1);

  // The oldest open call must be a T to that scope. Ends it, and returns its command.
  template <class T>
  T end(api::EventId scope, Reply reply) {
    if (open_.empty()) throw std::runtime_error("no call is open");
    const auto [request, done] = std::move(open_.front());
    open_.pop_front();
    if (!std::holds_alternative<T>(request.command))
      throw std::runtime_error("the next call is " + std::string(api::name_of(request.command)));
    EXPECT_EQ(request.event, scope);
    done(std::move(reply));
    return std::get<T>(request.command);
  }

  static Reply answer(api::Result result) {
    const bool done = api::status_of(result) == Status::kOk;
    return {.outcome = done ? Outcome::kDone : Outcome::kNotDone,
            .cause = Cause::kAnswered,
            .result = std::move(result)};
  }
  // As for a call that never left the client.
  static Reply unsent() { return {.outcome = Outcome::kNotDone, .cause = Cause::kShed}; }

  Callback keep() {
    return [this](Reply&& reply) { last_ = std::move(reply); };
  }
  void archive() { steps::archive(client_, kShow, {.force = true}, 1s, keep()); }
  // Up to the step after the look at its name, which is free.
  void create(NewEvent event) {
    PackedEvent packed = pack_event(std::move(event));
    packed.reserve.group_count = 2;
    steps::name_and_create(client_, std::move(packed), keep());
    end<api::FindEvent>(api::kCatalogue, answer(Status::kUnknownEvent));
  }
  void create_date() {
    create({.name = "oslo", .manifest = api::grid_manifest(1, 1, 5), .series = kTour});
  }
  void expect_end(Outcome outcome) {
    EXPECT_TRUE(open_.empty());
    EXPECT_EQ(last_.value().outcome, outcome);
  }

  std::deque<std::pair<Request, Callback>> open_;
  Submitter client_{[this](Request request, Callback done) {
    open_.emplace_back(std::move(request), std::move(done));
    return RequestId{};
  }};
  std::optional<Reply> last_;
  const std::vector<api::Consumer> consumers_{{.name = "warehouse"}};
};

TEST_F(Steps, AnArchivingNamesAConsumerThatHasReadNothing) {
  archive();
  end<api::ListConsumers>(api::kCatalogue, answer(api::ConsumerList{consumers_}));
  EXPECT_EQ(end<api::Archive>(kShow, answer(api::FeedUnread{"warehouse"})).consumers, consumers_);
  expect_end(Outcome::kNotDone);
}

TEST_F(Steps, AnArchivingThatUndoesACreationNamesThemToo) {
  archive();
  end<api::ListConsumers>(api::kCatalogue, answer(api::ConsumerList{consumers_}));
  EXPECT_FALSE(end<api::Archive>(kShow, answer(Status::kUnknownEvent)).listed);
  end<api::ListEvents>(api::kCatalogue, answer(api::EventPage{{{.event = kShow}}}));
  // The creation may have been finished meanwhile, and have sold.
  const auto second = end<api::Archive>(kShow, answer(Status::kOk));
  EXPECT_TRUE(second.listed);
  EXPECT_EQ(second.consumers, consumers_);
  end<api::RetireEvent>(api::kCatalogue, answer(Status::kOk));
  expect_end(Outcome::kDone);
}

TEST_F(Steps, WhileTheCatalogueIsSilentNoOrdersAreArchived) {
  // The second is the answer of a group that has not switched, and so cannot wait for a consumer.
  for (const api::Result& refusal : {api::Result{api::FeedUnread{}}, {Status::kInvalid}}) {
    archive();
    end<api::ListConsumers>(api::kCatalogue, unsent());
    EXPECT_EQ(end<api::Archive>(kShow, answer(refusal)).consumers.value().size(), 1);
    expect_end(Outcome::kUnknown);
    EXPECT_EQ(last_.value().cause, Cause::kShed);
  }
}

TEST_F(Steps, BeforeTheSwitchAnArchivingNamesNoConsumers) {
  archive();
  end<api::ListConsumers>(api::kCatalogue, answer(Status::kInvalid));
  EXPECT_EQ(end<api::Archive>(kShow, answer(Status::kOk)).consumers, std::nullopt);
  end<api::RetireEvent>(api::kCatalogue, answer(Status::kOk));
  expect_end(Outcome::kDone);
}

TEST_F(Steps, AGroupThatSwitchesLateArchivesOnlyIfThereAreNoConsumers) {
  archive();
  end<api::ListConsumers>(api::kCatalogue, answer(api::ConsumerList{consumers_}));
  end<api::Archive>(kShow, answer(Status::kInvalid));
  expect_end(Outcome::kNotDone);

  archive();
  end<api::ListConsumers>(api::kCatalogue, answer(api::ConsumerList{}));
  end<api::Archive>(kShow, answer(Status::kInvalid));
  EXPECT_EQ(end<api::Archive>(kShow, answer(Status::kOk)).consumers, std::nullopt);
  end<api::RetireEvent>(api::kCatalogue, answer(Status::kOk));
  expect_end(Outcome::kDone);
}

TEST_F(Steps, ADateWithoutAKeyMayBeARepeat) {
  for (const Reply& reply : {unsent(), rejection(Status::kUnknownEvent, "it lacks the group")}) {
    create_date();
    end<api::ReadManifest>(kTour, reply);
    expect_end(Outcome::kUnknown);
  }
  create_date();
  end<api::ReadManifest>(kTour, answer(Status::kUnknownEvent));
  expect_end(Outcome::kNotDone);
}

TEST_F(Steps, ADateWithOtherDecimalsTakesNoName) {
  create_date();
  end<api::ReadManifest>(kTour,
                         answer(api::PackedManifest{api::pack(api::series_manifest({}, 0))}));
  expect_end(Outcome::kNotDone);
  EXPECT_EQ(last_.value().detail, "its currency must have 0 decimals, as its series' has");
}

TEST_F(Steps, ADateFinishesTheArchivingOfItsSeriesBeforeItTakesAName) {
  create_date();
  end<api::ReadManifest>(kTour, answer(Status::kEventArchived));
  EXPECT_EQ(end<api::RetireEvent>(api::kCatalogue, answer(Status::kOk)).event, kTour);
  end<api::ReserveEvent>(api::kCatalogue, answer(Status::kEventArchived));
  EXPECT_TRUE(open_.empty());
  EXPECT_TRUE(last_.value().is(Status::kEventArchived));
}

TEST_F(Steps, ASeriesInANamedGroupSaysThatItAwaitsTheSwitch) {
  create({.name = "tour", .manifest = api::series_manifest({}), .group = 1, .is_series = true});
  Reply refusal = answer(Status::kInvalid);
  refusal.detail = api::previous::kNeedsSwitch;
  end<api::ReserveEvent>(api::kCatalogue, refusal);
  expect_end(Outcome::kNotDone);
  EXPECT_TRUE(last_.value().detail.starts_with(api::previous::kNeedsSwitch));
}

TEST_F(Steps, AnAcknowledgementMayBeARepeat) {
  acknowledge(client_.submit, {consumers_[0], {{kShow, 1}}}, 1s, keep());
  end<api::Acknowledge>(kShow, unsent());
  expect_end(Outcome::kUnknown);
}

}  // namespace
}  // namespace tessera::client
