#include "tessera/compat/api/previous_commands.h"

#include <boost/mp11/algorithm.hpp>

#include "tessera/tickets/api/command.h"

namespace tessera::api::previous {
namespace {

template <class T>
constexpr size_t kTag = boost::mp11::mp_find<Command, T>::value;

// For each command of a format, how many fields it has after kFirstFields.
constexpr auto kFieldsOfFormat3 = [] {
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

constexpr auto kFieldsOfFormat4 = [] {
  auto added = kFieldsOfFormat3;
  added[kTag<ReadGroup>] = added[kTag<ClaimGroup>] = 1;
  added[kTag<AddSeats>] = 2;
  added[kTag<MoveStep>] = 3;
  return added;
}();

constexpr auto kFieldsOfFormat5 = [] {
  auto added = kFieldsOfFormat4;
  added[kTag<ListEvents>] = added[kTag<AmendEntry>] = 1;
  added[kTag<ReadManifest>] = 2;
  added[kTag<AddSeats>] = added[kTag<ReserveEvent>] = 3;
  added[kTag<WriteOffGroup>] = 4;
  added[kTag<Archive>] = 5;
  return added;
}();

// What formats 1 and 2 lack besides is among their quirks.
ByteView added_fields_in(uint8_t format) {
  if (format <= 3) return kFieldsOfFormat3;
  return format == 4 ? kFieldsOfFormat4 : kFieldsOfFormat5;
}
static_assert(kPreviousFormat == 5,
              "describe the commands of the release that is now the previous");

}  // namespace

bool lacks(ByteView command, uint8_t format) {
  if (format >= kLogFormat) return false;
  const ByteView added = added_fields_in(format);
  const uint8_t tag = tag_of(command);
  return tag >= added.size() ||
         (command.size() > 1 && command[0] != tag && (added[tag] == 0 || command[1] > added[tag]));
}

uint8_t first_format_with(ByteView command) {
  uint8_t format = kOldestFormat;
  while (lacks(command, format)) ++format;
  return format > kOldestFormat ? format : 0;
}

Request as_read(const Request& request) {
  Request read = request;
  if (lacks(request.command, request.format)) {
    const bool has_tag = tag_of(request.command) < added_fields_in(request.format).size();
    read.command = request.command.first(has_tag ? 1 : 0);
  }
  return read;
}

}  // namespace tessera::api::previous
