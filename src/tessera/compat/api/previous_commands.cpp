#include "tessera/compat/api/previous_commands.h"

#include <boost/mp11/algorithm.hpp>

#include "tessera/tickets/api/command.h"

namespace tessera::api::previous {
namespace {

template <class T>
constexpr size_t kTag = boost::mp11::mp_find<Command, T>::value;

// For each of its commands, how many fields it knows after kFirstFields.
constexpr auto kAddedFields = [] {
  std::array<uint8_t, kTag<WriteOffGroup> + 1> added{};
  for (const size_t tag :
       {kTag<HoldSeats>, kTag<HoldBest>, kTag<HoldStanding>, kTag<ReadSeatMap>, kTag<ReadManifest>,
        kTag<ExportOrders>, kTag<Amend>, kTag<ReserveEvent>, kTag<MoveEvent>, kTag<AvoidGroups>}) {
    added[tag] = 1;
  }
  added[kTag<Unblock>] = added[kTag<MoveStep>] = 2;
  added[kTag<Block>] = 3;
  added[kTag<Archive>] = 4;
  return added;
}();

}  // namespace

bool lacks(ByteView command) {
  const uint8_t tag = tag_of(command);
  return tag >= kAddedFields.size() || (command.size() > 1 && command[0] != tag &&
                                        (kAddedFields[tag] == 0 || command[1] > kAddedFields[tag]));
}

Request as_read(const Request& request) {
  Request read = request;
  if (lacks(request.command)) {
    read.command = request.command.first(tag_of(request.command) < kAddedFields.size() ? 1 : 0);
  }
  return read;
}

}  // namespace tessera::api::previous
