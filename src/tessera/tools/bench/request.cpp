#include "tessera/tools/bench/request.h"

#include <fmt/compile.h>

namespace tessera::bench {

api::Command Request::command() const {
  const auto order = static_cast<api::OrderId>(subject);
  switch (op) {
    case Op::kHoldBest:
      return api::HoldBest{.buyer = subject, .count = places};
    case Op::kHoldSeats:
      return api::HoldSeats{.buyer = subject, .seats = {{first_seat, places}}};
    case Op::kHoldStanding:
      return api::HoldStanding{.buyer = subject, .standing = {.count = places}};
    case Op::kReadAvailability:
      return api::ReadAvailability{};
    case Op::kReadOrder:
      return api::ReadOrder{order};
    case Op::kPurchase:
      // Fifteen digits need no allocation.
      return api::Purchase{{subject}, fmt::format(FMT_COMPILE("{:x}"), subject >> 4)};
    case Op::kRelease:
      return api::Release{.hold = {subject}};
    case Op::kHoldPackage:
    case Op::kHoldSameSeats: {
      api::HoldPackage package{subject, std::vector<api::Wish>(dates)};
      for (uint16_t i = 0; i < dates; ++i) {
        package.parts[i].event = api::date_id(event, date + i);
        (op == Op::kHoldPackage ? package.parts[i].best : package.same_seats) = api::Best{places};
      }
      return package;
    }
    case Op::kHoldForExchange:
      return api::HoldBest{
          .buyer = subject, .count = places, .replaces = {api::date_id(event, date), second}};
    case Op::kExchange:
      return api::ChangeOrder{
          order, {{{first_seat, places}}}, api::HoldId{second}, api::date_id(event, date)};
    case Op::kTransfer:
      return api::ChangeOrder{.order = order, .pass = {{{first_seat, 1}}}, .to = second};
    case Op::kJoin:
      return api::JoinList{subject, {.best = {places}}};
    case Op::kJoinStanding:
      return api::JoinList{subject, {.standing = {.count = places}}};
    case Op::kLeave:
      return api::LeaveList{subject};
    case Op::kReadEntry:
      return api::ReadListEntry{subject};
    case Op::kReadOffers:
      return api::ReadOffers{subject};
    case Op::kRefund:
      break;
  }
  return api::Refund{.order = order};
}

}  // namespace tessera::bench
