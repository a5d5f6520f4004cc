// Flags and files that the commands on events take.
#pragma once

#include <CLI/CLI.hpp>

#include "tessera/tickets/api/seat_index.h"
#include "tessera/tickets/json/fields.h"

namespace tessera::cli {

// Reads a file, or standard input for "-". Throws if it has more than `max_bytes`.
std::string read_input(const std::string& file, size_t max_bytes);

// A flag that takes a time such as 500ms, 90s or 1h30m. A value above 0 is shown as its default.
CLI::Option* add_duration(CLI::App& command, const std::string& flag, Duration& value,
                          const std::string& help);
uint64_t to_ms(Duration duration);

// Seats and standing places, by label.
struct PlaceFlags {
  std::vector<std::vector<std::string>> seats;  // A section, a row, then seats.
  std::optional<std::pair<std::string, std::string>> standing;

  void add_seats_to(CLI::App& command, const std::string& help,
                    const std::string& flag = "--seats");
  void add_standing_to(CLI::App& command, const std::string& help,
                       const std::string& flag = "--standing");
  // As the gateway would get them, so that both read labels with the same code.
  // With `areas`, a section or a row may come without seats.
  [[nodiscard]] json::Object to_json(bool areas = false) const;
};

// A wish for the best seats.
struct BestFlags {
  std::optional<uint16_t> count;
  std::optional<std::string> section;
  std::optional<std::string> tier;
  bool split = false;

  // Returns --best.
  CLI::Option* add_to(CLI::App& command);
  // As "best", if that was given.
  void put_into(json::Object& request) const;
};

}  // namespace tessera::cli
