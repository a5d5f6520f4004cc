// The settler against real services, with more events than one page of stakes holds.
#include <gtest/gtest.h>

#include <deque>

#include "tessera/tickets/moves/settler.h"
#include "tessera/tickets/service/ticket_service.h"
#include "tessera/tickets/state/memory_backend.h"
#include "tickets/service/requests.h"

namespace tessera::service {
namespace {

class LargeSettlement : public testing::Test, private AnswerSink, protected moves::MoverPorts {
 protected:
  static constexpr size_t kEvents = 2 * moves::Settling::kEventsPerPage + 100;

  LargeSettlement() {
    for (GroupId group = 0; group < 2; ++group)
      groups_.emplace_back(std::make_shared<state::MemoryBackend>(), group, bytes_of("secret"));
    write(api::kCatalogue, letter_with(moves::Enlist{1}));
    write(api::group_scope(1), letter_with(moves::Enrol{true}));
  }

  api::Result write(api::EventId scope, const api::Command& command) {
    const GroupId group = api::group_of(scope);
    const Index index = ++last_.at(group);
    groups_[group].begin_entry(index, ++time_);
    groups_[group].write(Call(scope, {{1, 1}, number(index)}, command).request(),
                         {position_of(index, 0), time_}, *this);
    return decode<api::Result>(answer_).value_or(api::Status::kInvalid);
  }

  // Returns how many steps it took.
  size_t lose_and_settle(GroupId group) {
    moves::Custody& custody = groups_[group].custody();
    custody.note_loss(Generation{1}, last_.at(group), time_, 2);
    moves::Settler settler(group, *this);
    size_t steps = 0;
    for (settler.poll(custody.agenda(), {}); !answers_.empty(); answers_.pop_front(), ++steps)
      answers_.front()();
    EXPECT_FALSE(custody.agenda().unsettled);
    return steps;
  }

  std::deque<TicketService> groups_;
  const api::CreateEvent creation_{pack(api::grid_manifest(1, 1, 2, 0))};

 private:
  void answer(Stamp /*stamp*/, ByteView result) override { answer_ = copy_of(result); }
  void defer(LateAnswer late) override { answer_ = late().result; }

  void send(GroupId group, api::MoveStep step, Duration /*timeout*/,
            std::function<void(std::optional<api::StepTaken>)> done) override {
    const auto taken = std::get<api::StepTaken>(write(api::group_scope(group), step));
    answers_.emplace_back([taken, done = std::move(done)] { done(taken); });
  }
  void visit(std::function<void(moves::Custody&)> /*work*/,
             std::function<void()> /*done*/) override {}
  std::optional<std::vector<std::string>> names_of(GroupId /*group*/) override { return {}; }
  void learn(const api::GroupNames& /*names*/) override {}
  void warn(const std::string& /*sentence*/) override {}

  std::array<Index, 2> last_{};
  UnixMs time_ = 1'800'000'000'000;
  Bytes answer_;
  std::deque<std::function<void()>> answers_;
};

TEST_F(LargeSettlement, ALossThatTouchedNoMoveTakesAFewSteps) {
  for (size_t event = 0; event < kEvents; ++event) {
    const api::ReserveEvent reserve{.name = std::to_string(event), .group = 1, .group_count = 2};
    write(std::get<api::EventEntry>(write(api::kCatalogue, reserve)).event, creation_);
  }
  EXPECT_LE(lose_and_settle(1), 20);
  EXPECT_TRUE(groups_[1].custody().holdings().losses.findings().empty());
  EXPECT_TRUE(groups_[1].custody().holdings().tenants.records().empty());
}

TEST_F(LargeSettlement, TheCatalogueGetsBackEveryEventOfEveryPage) {
  for (size_t serial = 1; serial <= kEvents; ++serial) write(api::event_id(serial, 1), creation_);
  lose_and_settle(0);
  EXPECT_EQ(groups_[0].custody().holdings().catalogue.listings().size(), kEvents);
  EXPECT_EQ(groups_[0].custody().holdings().losses.findings().size(), kEvents);
}

}  // namespace
}  // namespace tessera::service
