#include "tessera/tickets/api/command.h"

#include <array>

namespace tessera::api {

std::string_view name_of(const Command& command) {
  static constexpr auto kNames = std::to_array<std::string_view>({"hold_seats",
                                                                  "hold_best",
                                                                  "hold_standing",
                                                                  "extend",
                                                                  "release",
                                                                  "purchase",
                                                                  "refund",
                                                                  "read_availability",
                                                                  "read_seat_map",
                                                                  "read_manifest",
                                                                  "read_hold",
                                                                  "read_order",
                                                                  "find_order",
                                                                  "read_buyer",
                                                                  "read_changes",
                                                                  "create_event",
                                                                  "block",
                                                                  "unblock",
                                                                  "pause",
                                                                  "resume",
                                                                  "archive",
                                                                  "export_orders",
                                                                  "read_blocks",
                                                                  "reserve_event",
                                                                  "retire_event",
                                                                  "find_event",
                                                                  "list_events",
                                                                  "amend",
                                                                  "add_seats",
                                                                  "set_aside",
                                                                  "open_channel",
                                                                  "erase_payload",
                                                                  "amend_entry",
                                                                  "move_event",
                                                                  "pin_event",
                                                                  "read_placement",
                                                                  "locate",
                                                                  "read_group",
                                                                  "set_group_state",
                                                                  "keep_for_backup",
                                                                  "avoid_groups",
                                                                  "move_step",
                                                                  "renew_for_backup",
                                                                  "claim_group",
                                                                  "note_groups",
                                                                  "write_off_group",
                                                                  "hold_package",
                                                                  "change_order",
                                                                  "cancel_event",
                                                                  "add_consumer",
                                                                  "drop_consumer",
                                                                  "list_consumers",
                                                                  "read_feed",
                                                                  "acknowledge",
                                                                  "read_lags",
                                                                  "join_list",
                                                                  "leave_list",
                                                                  "read_list_entry",
                                                                  "read_list",
                                                                  "read_offers",
                                                                  "set_list",
                                                                  "export_list",
                                                                  "freeze_holds",
                                                                  "thaw_holds",
                                                                  "read_freeze",
                                                                  "read_seat"});
  static_assert(kNames.size() == std::variant_size_v<Command>);
  return kNames[command.index()];
}

}  // namespace tessera::api

template tessera::Bytes tessera::encode(const tessera::api::Command&);
template std::optional<tessera::api::Command> tessera::decode(tessera::ByteView);
