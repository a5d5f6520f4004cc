#include <gtest/gtest.h>

#include "tessera/compat/moves/unheard.h"
#include "tessera/tickets/moves/custody.h"
#include "tessera/tickets/moves/seal.h"
#include "tessera/tickets/service/ticket_service.h"
#include "tessera/tickets/state/memory_backend.h"
#include "tickets/service/requests.h"
#include "tickets/state/helpers.h"

namespace tessera::service {
namespace {

// One group's log, with an entry for each call.
struct GroupLog {
  explicit GroupLog(GroupId id, uint8_t first_format = 4) : group(id), format(first_format) {
    service = std::make_unique<TicketService>(backend, group, bytes_of("secret"));
  }

  void restart() {
    service->freeze(encode(index))();
    service = std::make_unique<TicketService>(backend, group, bytes_of("secret"));
  }
  api::Result send(Call call) {
    call.head.format = format;
    const Stamp stamp{position_of(++index, 0), 1000};
    service->begin_entry({.index = index, .time = stamp.time, .format = format});
    state::LastAnswer sink;
    call.head.kind == RequestKind::kRead ? service->read(call.request(), stamp, sink)
                                         : service->write(call.request(), stamp, sink);
    return decode<api::Result>(sink.get().result).value_or(api::Result{});
  }
  api::Result ask(const api::Command& command) {
    return send({api::group_scope(group), {{1, 1}, number(index) + 1}, command});
  }
  api::Result take(const moves::Step& step) { return ask(letter_with(step, format)); }
  // Always under the same ID.
  api::Result create() {
    return send({api::event_id(1, group),
                 {{2, 2}, 1},
                 api::CreateEvent{api::pack(api::grid_manifest(1, 1, 5))}});
  }
  api::GroupState state() { return std::get<api::Located>(ask(api::Locate{})).state; }

  GroupId group;
  uint8_t format;
  Index index{};
  std::shared_ptr<state::Backend> backend = std::make_shared<state::MemoryBackend>();
  std::unique_ptr<TicketService> service;
};

class Enrolment : public testing::Test {
 protected:
  const api::Result ok_ = api::Status::kOk;
  const api::Result invalid_ = api::Status::kInvalid;
  const api::Result taken_ = api::StepTaken{};
  const api::Result refused_ = api::StepTaken{.problem = api::MoveProblem::kNotOpen};
};

TEST_F(Enrolment, ACallToAWaitingGroupLeavesNoResult) {
  GroupLog log(1);
  const api::Result wait = api::Elsewhere{.group = 1, .underway = true};
  EXPECT_EQ(log.create(), wait);
  EXPECT_EQ(log.take(moves::Open{{api::event_id(2, 0), 2, 0}, {}, 1000}),
            api::Result{api::Status::kGroupClosed})
      << "its source is to ask again";
  log.restart();
  EXPECT_EQ(log.create(), wait);
  ASSERT_EQ(log.take(moves::Enrol{true}), taken_);
  log.restart();
  EXPECT_EQ(log.create(), ok_);
}

TEST_F(Enrolment, ARefusedGroupSellsNothingEvenIfItIsOpenedAgain) {
  GroupLog log(1);
  log.take(moves::Enrol{false});
  log.ask(api::SetGroupState{api::GroupState::kOpen});
  EXPECT_EQ(log.state(), api::GroupState::kWaiting);
  log.take(moves::Enrol{false});
  ASSERT_EQ(log.take(moves::Close{}), taken_);
  EXPECT_EQ(log.create(), (api::Result{api::Elsewhere{api::kHeir, 1}}));
}

TEST_F(Enrolment, Group0KnowsWhichGroupsCannotHaveSold) {
  const auto waits = [](GroupLog& heir, GroupId group) {
    heir.restart();
    return heir.ask(api::WriteOffGroup{.group = group, .only_if_it_waits = true});
  };
  GroupLog founded(0, 5);
  EXPECT_EQ(waits(founded, 1), ok_);

  GroupLog upgraded(0, 3);
  ASSERT_EQ(upgraded.ask(api::ClaimGroup{{1, {"a:1"}}}), ok_);
  upgraded.format = 5;
  ASSERT_EQ(upgraded.ask(api::ClaimGroup{{1, {"a:1"}}, 5}), ok_);
  ASSERT_EQ(upgraded.ask(api::ClaimGroup{{2, {"b:1"}}, 5}), ok_);
  EXPECT_EQ(waits(upgraded, 1), invalid_);
  EXPECT_EQ(waits(upgraded, 2), ok_);
}

TEST_F(Enrolment, AnOperatorsNoteIsUndoneOnlyForAGroupThatWaitsAndNeverCame) {
  GroupLog heir(0, 4);
  for (const GroupId group : {1, 2}) ASSERT_EQ(heir.ask(api::NoteGroups{group, 3, true}), ok_);
  api::MoveStep enlist = letter_with(moves::Enlist{2}, 4);
  enlist.groups = {{2, {"a:1"}}};
  ASSERT_EQ(heir.ask(enlist), taken_);
  const auto write_off = [&](GroupId group, bool waits) {
    return heir.ask(api::WriteOffGroup{.group = group, .says_it_waits = waits});
  };
  const api::Result too_late = api::Status::kNameTaken;
  EXPECT_EQ(write_off(1, true), invalid_);
  heir.format = 5;
  EXPECT_EQ(write_off(1, false), too_late);
  EXPECT_EQ(write_off(2, true), too_late);
  EXPECT_EQ(write_off(1, true), ok_);
  EXPECT_EQ(heir.take(moves::Enlist{1}), refused_);
}

TEST_F(Enrolment, ASilentGroupIsWrittenOffOnlyIfItCanNeverGetAnEvent) {
  GroupLog heir(0, 4);
  for (const GroupId group : {1, 2, 3, 4})
    ASSERT_EQ(heir.ask(api::NoteGroups{group, 5, true}), ok_);
  api::MoveStep enlist = letter_with(moves::Enlist{2}, 4);
  enlist.groups = {{2, {"a:1"}}};
  ASSERT_EQ(heir.ask(enlist), taken_);
  const auto write_off = [&](GroupId group) {
    return heir.ask(api::WriteOffGroup{.group = group, .is_stranded = true});
  };
  EXPECT_EQ(write_off(1), invalid_);
  heir.format = 5;
  ASSERT_EQ(heir.ask(api::NoteGroups{3, 5, true}), ok_);
  ASSERT_TRUE(std::holds_alternative<api::EventEntry>(
      heir.ask(api::ReserveEvent{.name = "gala", .group = 4, .group_count = 5})));
  heir.restart();
  for (const GroupId group : {2, 3, 4})
    EXPECT_EQ(write_off(group), api::Result{api::Status::kNameTaken}) << group;
  EXPECT_EQ(write_off(1), ok_);
  EXPECT_EQ(heir.ask(api::WriteOffGroup{.group = 2, .says_it_waits = true, .has_closed = true}),
            ok_);
}

TEST_F(Enrolment, AGroupOfFormat3AppliesAsBeforeButAnswersOnlyWithItsReceipt) {
  GroupLog log(1, 3);
  GroupLog earlier(1, 3);
  log.service->await_receipt();
  EXPECT_EQ(log.create(), (api::Result{api::Elsewhere{.group = 1, .underway = true}}));
  EXPECT_EQ(earlier.create(), ok_);
  EXPECT_EQ(log.service->state_digest(), earlier.service->state_digest());
  api::MoveStep receipt = letter_with(moves::NoteHomes{1}, 3);
  receipt.groups = {moves::format_3::receipt_of(1)};
  ASSERT_EQ(log.ask(receipt), taken_);
  log.restart();
  log.service->await_receipt();
  EXPECT_EQ(log.create(), ok_);
}

TEST_F(Enrolment, TheHeirRepeatsTheRefusalsOfAnEventThatItCreates) {
  GroupLog heir(0, 5);
  GroupLog log(1, 5);
  ASSERT_EQ(log.take(moves::Enrol{true}), taken_);
  heir.ask(api::ReserveEvent{.name = "gala", .group = 1, .group_count = 2});
  std::vector<RequestId> ids;
  const auto hold = [](GroupLog& at, RequestId id) {
    return at.send({api::event_id(1, 1), id, api::HoldBest{1, 1}});
  };
  const api::Result unknown = api::Status::kUnknownEvent;
  // They come to be only on the disk, there and in memory, and only in memory.
  for (uint32_t round = 1; round <= 3; ++round) {
    for (const RequestId id : {RequestId{{3, round}}, RequestId{{4, 4}, 9 - 2 * round},
                               wire::id_on_strand(1, round, round)})
      ASSERT_EQ(hold(log, ids.emplace_back(id)), unknown);
    if (round == 1) log.restart();
    if (round == 2) log.service->freeze(encode(log.index))();
  }
  const auto send_refusals = [&] {
    results::Remains remains = log.service->custody().holdings().tenants.remains();
    for (auto part = remains.take(1); !part.empty(); part = remains.take(1))
      ASSERT_EQ(heir.take(moves::Refusals{1, part}), taken_);
  };
  send_refusals();
  heir.restart();
  send_refusals();
  ASSERT_EQ(heir.take(moves::Bequest{.from = 1, .last = true}), taken_);
  ASSERT_EQ(heir.send({api::event_id(1, 1),
                       {{2, 2}, 1},
                       api::CreateEvent{api::pack(api::grid_manifest(1, 1, 20))}}),
            ok_);
  send_refusals();
  for (const RequestId id : ids) EXPECT_EQ(hold(heir, id), unknown);
  EXPECT_EQ(api::status_of(hold(heir, {{5, 5}})), api::Status::kOk);
  EXPECT_EQ(GroupLog(0, 4).take(moves::Refusals{1}), invalid_);
}

TEST_F(Enrolment, WhicheverGroup0LogsFirstStands) {
  GroupLog heir(0);
  ASSERT_EQ(heir.take(moves::Enlist{1}), taken_);
  ASSERT_EQ(heir.ask(api::WriteOffGroup{2}), ok_);
  heir.restart();
  EXPECT_EQ(heir.ask(api::WriteOffGroup{1}), api::Result{api::Status::kNameTaken});
  EXPECT_EQ(heir.take(moves::Enlist{2}), refused_);
  EXPECT_EQ(heir.take(moves::Enlist{1}), taken_);
}

TEST_F(Enrolment, EveryGroupLogsAClaimOnlyAfterTheSwitch) {
  EXPECT_EQ(GroupLog(1, 5).ask(api::ClaimGroup{{2, {"a:1"}}, 5}), invalid_);
  GroupLog witness(1, 6);
  EXPECT_EQ(witness.ask(api::ClaimGroup{{UINT16_MAX}, 6}), invalid_);
  ASSERT_EQ(witness.ask(api::ClaimGroup{{2, {"a:1"}}, 6}), ok_);
  witness.restart();
  EXPECT_EQ(std::get<api::GroupInfo>(witness.ask(api::ReadGroup{})).roster.count, 3);
}

TEST_F(Enrolment, ALateGroupIsToldOfThoseThatWereAddedAfterIt) {
  for (const uint8_t format : {5, 6}) {
    GroupLog heir(0, format);
    ASSERT_EQ(heir.ask(api::ClaimGroup{{2, {"a:1"}}, format}), ok_);
    const api::StepTaken briefed{.answer = encode(moves::Briefing{.groups = 3})};
    EXPECT_EQ(heir.take(moves::Enlist{1}), format == 6 ? api::Result{briefed} : taken_);
  }
}

TEST_F(Enrolment, NoPartOfAWriteOffArchivesTheEventOfAGroupThatMayYetBeAccepted) {
  GroupLog heir(0);
  const api::EventId event = api::event_id(1, 1);
  EXPECT_EQ(heir.ask(api::WriteOffGroup{1, {{event, 0, 1}}, false}), invalid_);
  EXPECT_FALSE(heir.service->custody().holdings().tenants.is_archived(event));
}

TEST_F(Enrolment, AGroupOfFormat3KnowsNothingOfItAndNeverWaits) {
  GroupLog log(1, 3);
  EXPECT_EQ(log.take(moves::Enrol{false}), invalid_);
  EXPECT_EQ(GroupLog(0, 3).take(moves::Enlist{1}), invalid_);
  log.format = 4;
  EXPECT_EQ(log.create(), ok_);
}

TEST_F(Enrolment, NoGroupIsAddedInFormat3OnceGroup0HasSwitched) {
  GroupLog heir(0, 3);
  EXPECT_EQ(heir.ask(api::ClaimGroup{{1, {"a:1"}}, 4}), invalid_);
  EXPECT_EQ(heir.ask(api::ClaimGroup{{1, {"a:1"}}}), ok_);
  heir.format = 4;
  EXPECT_EQ(heir.ask(api::ClaimGroup{{2, {"b:1"}}}), invalid_) << "as 0.2.0 sends it";
  EXPECT_EQ(heir.ask(api::ClaimGroup{{2, {"c:1"}}, 4}), ok_);
}

TEST_F(Enrolment, ALateStepOfARetiredGroupBeginsNoArrival) {
  GroupLog heir(0);
  ASSERT_EQ(heir.take(moves::Bequest{.from = 2, .last = true}), taken_);
  const auto open_from = [&](GroupId source) {
    return heir.take(moves::Open{{api::event_id(1, source), 2, source}, {}, 1000});
  };
  EXPECT_EQ(open_from(2), api::Result{api::StepTaken{.problem = api::MoveProblem::kInterrupted}});
  EXPECT_TRUE(heir.service->custody().holdings().tenants.in_transit().empty());
  EXPECT_EQ(open_from(1), taken_);
}

TEST_F(Enrolment, WhatFormat3StoredStaysInForceAndNoMoreIsAdded) {
  const api::EventId event = api::event_id(1, 2);
  GroupLog witness(1, 3);
  GroupLog absent(2, 3);
  for (GroupLog* log : {&witness, &absent}) {
    ASSERT_EQ(log->ask(api::WriteOffGroup{2, {{event, 0, 2}}}), ok_);
    log->format = 4;
    EXPECT_EQ(log->ask(api::WriteOffGroup{3, {{event, 0, 3}}}), invalid_);
    log->restart();
  }
  const moves::Standing& known = witness.service->custody().holdings().standing;
  EXPECT_TRUE(moves::format_3::is_banned(known, 2, event));
  EXPECT_FALSE(moves::format_3::is_banned(known, 3, event));
  EXPECT_EQ(absent.create(), api::Result{api::Status::kGroupClosed});

  // The copy is empty, so an event that is not banned gets as far as being compared.
  const Bytes crate = encode(tenants::Item{tenants::Complete{}});
  const auto bring = [&](api::EventId arriving) {
    const moves::Attempt attempt{arriving, 2, 2};
    EXPECT_EQ(witness.take(moves::Open{attempt, {}, 1000}), taken_);
    return witness.take(moves::Piece{attempt, 0, true, crate});
  };
  EXPECT_EQ(bring(event), refused_);
  EXPECT_EQ(bring(api::event_id(2, 2)),
            api::Result{api::StepTaken{.problem = api::MoveProblem::kMismatch}});
}

}  // namespace
}  // namespace tessera::service
