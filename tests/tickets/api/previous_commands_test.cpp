#include "tessera/compat/api/previous_commands.h"

#include <gtest/gtest.h>

#include "tessera/tickets/api/command.h"

namespace tessera::api {
namespace {

TEST(PreviousRelease, HasTheLastFieldOfEachOfItsCommands) {
  for (const Command& command : std::vector<Command>{
           HoldSeats{.channel = "c"}, HoldBest{.channel = "c"}, HoldStanding{.channel = "c"},
           ReadSeatMap{"c"}, ReadManifest{Revision{}}, Block{.even_taken = true},
           Unblock{.pools = {1}}, Archive{.discard_payloads = true}, ExportOrders{.seen = 1},
           Amend{.decimals = 2}, ReserveEvent{.digest = digest_of({})}, MoveEvent{.pin = true},
           AvoidGroups{.surveyed = 1}, MoveStep{.groups = {{1}}}, WriteOffGroup{}}) {
    Bytes bytes = encode(command);
    EXPECT_FALSE(previous::lacks(bytes, 3)) << name_of(command);
    // One more field, or the next command.
    ++bytes[std::holds_alternative<WriteOffGroup>(command) ? 0 : 1];
    EXPECT_TRUE(previous::lacks(bytes, 3)) << name_of(command);
  }
}

TEST(PreviousRelease, HasTheFieldsThatFormat4Added) {
  for (const Command& command :
       std::vector<Command>{AddSeats{.confirmation = 1}, ReadGroup{0, 0}, ClaimGroup{.format = 4},
                            MoveStep{.format = 4}}) {
    Bytes bytes = encode(command);
    EXPECT_TRUE(previous::lacks(bytes, 3)) << name_of(command);
    EXPECT_FALSE(previous::lacks(bytes, 4)) << name_of(command);
    EXPECT_EQ(previous::first_format_with(bytes), 4) << name_of(command);
    ++bytes[1];
    EXPECT_EQ(previous::first_format_with(bytes), std::holds_alternative<AddSeats>(command) ? 5 : 6)
        << name_of(command);
    EXPECT_TRUE(previous::lacks(bytes, 4)) << name_of(command);
  }
}

TEST(PreviousRelease, HasTheFieldsThatFormat5Added) {
  for (const Command& command : std::vector<Command>{
           ListEvents{0, 1, true}, ReadManifest{.needs_origins = true},
           AddSeats{.origin = {.is_read_otherwise = true}}, ReserveEvent{.found_open = true},
           WriteOffGroup{.has_closed = true}, Archive{.listed = true}}) {
    EXPECT_EQ(previous::first_format_with(encode(command)), 5) << name_of(command);
  }
}

TEST(PreviousRelease, LacksAllThatFormat6Added) {
  const OrderRef order{0, 1};
  for (const Command& command : std::vector<Command>{
           HoldSeats{.seats = {{0, 1}}, .replaces = order}, HoldBest{.replaces = order},
           HoldStanding{.replaces = order}, Refund{.channel = "c"},
           ReadManifest{.even_archived = true}, Archive{.consumers = std::vector<Consumer>{}},
           SetAside{.allow_empty = true}, ReserveEvent{.is_series = true},
           ReserveEvent{.series = 1}, HoldPackage{}, ChangeOrder{}, CancelEvent{}, AddConsumer{},
           DropConsumer{}, ListConsumers{}, ReadFeed{}, Acknowledge{}}) {
    const Bytes bytes = encode(command);
    EXPECT_EQ(previous::first_format_with(bytes), 6) << name_of(command);
    EXPECT_FALSE(decode<Command>(previous::as_read({.command = bytes, .format = 5}).command))
        << name_of(command);
  }
}

TEST(PreviousRelease, ReadsOnlyTheTagOfACommandWithANewField) {
  const Bytes bytes = encode(Command{MoveStep{.format = kLogFormat}});
  const ByteView read = previous::as_read({.command = bytes, .format = 3}).command;
  EXPECT_EQ(tag_of(read), tag_of(bytes));
  EXPECT_FALSE(decode<Command>(read));
}

}  // namespace
}  // namespace tessera::api
