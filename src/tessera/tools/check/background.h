#pragma once

#include "tessera/tickets/api/placement.h"
#include "tessera/tickets/api/standstill.h"

namespace tessera::check {

// What has happened to a record's events, beside their answers. Each list may be in any order.
struct Background {
  std::vector<api::Standstill> standstills;  // Holds age at all other times.
  std::vector<api::Arrival> arrivals;
  bool loss_accepted = false;  // Some group has been recovered so, and orders' numbers may leap.
  // Some group was in a format before 6 for part of the time. Answers do not tell their format, so
  // an event may then answer by the older rules, until it has given an answer that only format 6
  // has.
  bool older_format = false;
  api::BuyerId last_bot = 0;  // The verdict counts the buyers up to this one apart.
};

}  // namespace tessera::check
