#include "tessera/frontends/cli/sale_input.h"

#include <absl/time/time.h>
#include <fmt/core.h>

#include <fstream>
#include <iostream>

namespace tessera::cli {

std::string read_input(const std::string& file, size_t max_bytes) {
  std::ifstream opened;
  if (file != "-") opened.open(file, std::ios::binary);
  std::istream& in = file == "-" ? std::cin : opened;
  std::string text;
  for (std::array<char, 64 * kKiB> block{}; in && text.size() <= max_bytes;) {
    text.append(block.data(), in.read(block.data(), block.size()).gcount());
  }
  if (text.size() > max_bytes) {
    throw std::runtime_error(fmt::format("{} is larger than {} bytes", file, max_bytes));
  }
  if (!in.eof()) throw std::system_error(errno, std::generic_category(), "cannot read " + file);
  return text;
}

CLI::Option* add_duration(CLI::App& command, const std::string& flag, Duration& value,
                          const std::string& help) {
  const auto parse = [flag, &value](const std::string& text) {
    absl::Duration parsed;
    if (!absl::ParseDuration(text, &parsed) || parsed < absl::Milliseconds(1) ||
        parsed > absl::Milliseconds(api::kMaxHoldMs)) {
      throw CLI::ValidationError(flag, "give a time from 1ms to 720h, such as 90s or 15m");
    }
    value = absl::ToChronoMicroseconds(parsed);
  };
  return command.add_option_function<std::string>(flag, parse, help)
      ->type_name("TIME")
      ->default_str(value > 0us ? absl::FormatDuration(absl::FromChrono(value)) : "");
}

uint64_t to_ms(Duration duration) { return duration / 1ms; }

void PlaceFlags::add_seats_to(CLI::App& command, const std::string& help, const std::string& flag) {
  // With extra arguments allowed, the parser would read a label such as [Box] as a list.
  command.add_option(flag, seats, help)
      ->option_text("SECTION ROW SEAT...")
      ->allow_extra_args(false);
}

void PlaceFlags::add_standing_to(CLI::App& command, const std::string& help,
                                 const std::string& flag) {
  command.add_option(flag, standing, help)->option_text("POOL COUNT");
}

json::Object PlaceFlags::to_json(bool areas) const {
  json::Array list;
  json::Array whole;
  for (const std::vector<std::string>& row : seats) {
    if (areas && row.size() == 1) whole.push_back(json::Object{{"section", row[0]}});
    if (areas && row.size() == 2)
      whole.push_back(json::Object{{"section", row[0]}, {"row", row[1]}});
    if (areas && !row.empty() && row.size() < 3) continue;
    if (row.size() < 3)
      throw json::Error("seats are given as a section, a row and at least one seat");
    for (const std::string& seat : std::span(row).subspan(2)) {
      list.push_back(json::Object{{"section", row[0]}, {"row", row[1]}, {"seat", seat}});
    }
  }
  json::Object object;
  if (!list.empty()) object["seats"] = std::move(list);
  if (!whole.empty()) object["areas"] = std::move(whole);
  if (standing) {
    object["standing"] = json::Object{
        {"pool", standing->first}, {"count", json::parse_decimal(standing->second, "the count")}};
  }
  return object;
}

CLI::Option* BestFlags::add_to(CLI::App& command) {
  auto* best = command.add_option("--best", count, "This many of the best adjacent seats");
  command.add_option("--section", section, "Search this section only")->needs(best);
  command.add_option("--tier", tier, "Search this tier only")->needs(best);
  command.add_flag("--split", split, "Split the party if no seats adjoin")->needs(best);
  return best;
}

void BestFlags::put_into(json::Object& request) const {
  if (!count) return;
  json::Object best{{"count", *count}, {"allow_split", split}};
  if (section) best["section"] = *section;
  if (tier) best["tier"] = *tier;
  request["best"] = std::move(best);
}

}  // namespace tessera::cli
