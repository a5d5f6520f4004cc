#include "tessera/frontends/cli/sale_output.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <boost/json/serialize.hpp>

#include "tessera/frontends/cli/terminal.h"
#include "tessera/tickets/manifest/csv_line.h"

namespace tessera::cli {
namespace {

std::string scalar_text(const json::Value& value) {
  return value.is_string() ? escape_controls(value.get_string()) : boost::json::serialize(value);
}

bool is_flat_object(const json::Value& value) {
  return value.is_object() && std::ranges::none_of(value.get_object(), [](const auto& field) {
           return field.value().is_structured();
         });
}

void put_table(const json::Array& items, const std::string& indent, std::string& out) {
  std::vector<std::vector<std::string>> lines(1);
  for (const json::Value& item : items) {
    for (const auto& field : item.get_object()) {
      if (std::ranges::count(lines[0], std::string_view(field.key())) == 0)
        lines[0].emplace_back(field.key());
    }
  }
  for (const json::Value& item : items) {
    lines.emplace_back();
    for (const std::string& name : lines[0]) {
      const json::Value* value = item.get_object().if_contains(name);
      lines.back().push_back(value != nullptr ? scalar_text(*value) : "-");
    }
  }
  std::vector<size_t> widths(lines[0].size());
  for (const auto& line : lines) {
    for (size_t i = 0; i + 1 < line.size(); ++i)
      widths[i] = std::max(widths[i], line[i].size() + 2);
  }
  for (const auto& line : lines) {
    out += indent;
    for (size_t i = 0; i < line.size(); ++i) out += fmt::format("{:{}}", line[i], widths[i]);
    out += '\n';
  }
}

void put_object(const json::Object& object, const std::string& indent, std::string& out);

void put_array(const json::Array& items, const std::string& indent, std::string& out) {
  if (std::ranges::all_of(items, is_flat_object)) return put_table(items, indent, out);
  for (const json::Value& item : items) {
    if (!item.is_object()) {
      out += indent + scalar_text(item) + '\n';
      continue;
    }
    const size_t start = out.size();
    put_object(item.get_object(), indent + "  ", out);
    out.at(start + indent.size()) = '-';
  }
}

void put_object(const json::Object& object, const std::string& indent, std::string& out) {
  for (const auto& field : object) {
    const json::Value& value = field.value();
    // Payloads are long, and may be anything.
    if (field.key().starts_with("payload") || (value.is_array() && value.get_array().empty()))
      continue;
    out += indent + std::string(field.key()) + (value.is_structured() ? ":\n" : ": ");
    if (value.is_object()) {
      put_object(value.get_object(), indent + "  ", out);
    } else if (value.is_array()) {
      put_array(value.get_array(), indent + "  ", out);
    } else {
      out += scalar_text(value) + '\n';
    }
  }
}

}  // namespace

void write_output(std::string_view text) {
  // A file gets CSV and JSON as they are.
  static const bool to_terminal = isatty(STDOUT_FILENO) != 0;
  std::string escaped;
  if (to_terminal) {
    escaped =
        escape_controls(absl::StrReplaceAll({text.data(), text.size()}, {{"\r\n", "\n"}}), "\n");
    text = escaped;
  }
  if (std::fwrite(text.data(), 1, text.size(), stdout) != text.size() || std::fflush(stdout) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot write the output");
  }
}

std::string to_plain_text(const json::Object& object) {
  std::string out;
  put_object(object, "", out);
  return out;
}

json::Array rows_of(const api::Manifest& manifest, const api::SeatMap* map) {
  constexpr std::string_view kMarks = ".hsx";  // By api::SeatState.
  json::Array rows;
  api::SeatNumber next = 0;
  for (const api::Section& section : manifest.sections) {
    for (const api::Row& row : section.rows) {
      if (map != nullptr && next == map->seat_count) return rows;  // The rest came after the map.
      std::string seats = map == nullptr ? absl::StrJoin(row.seats, " ") : "";
      for (size_t i = 0; map != nullptr && i < row.seats.size(); ++i) {
        seats += kMarks.at(static_cast<size_t>(state_of(*map, next++)));
      }
      rows.push_back(json::Object{{"section", section.name},
                                  {"row", row.label},
                                  {"tier", manifest.tiers[row.tier].name},
                                  {"seats", seats}});
    }
  }
  return rows;
}

std::string order_csv_header(api::EventId event) {
  std::vector<std::string> names{"order", "reference", "buyer", "purchased_at"};
  if (api::is_series(event)) {
    names.insert(names.end(), {"date", "date_order", "total_minor"});
  } else {
    names.insert(names.end(), {"section", "row", "seat", "tier", "price_minor", "status"});
  }
  if (api::is_date(event)) names.insert(names.end(), {"package", "package_reference"});
  return manifest::csv_line(names);
}

std::string order_csv(api::EventId event, const api::Order& order, const api::SeatIndex& index) {
  std::string lines;
  const auto add_line = [&](std::initializer_list<std::string> rest) {
    std::vector cells{json::order_text(order.id), json::utf8_only(order.reference),
                      std::to_string(order.buyer), json::time_text(order.time)};
    cells.insert(cells.end(), rest);
    const api::OrderId package = order.lineage.package;
    if (api::is_date(event)) {
      cells.push_back(package != 0 ? json::order_text(package) : "");
      cells.push_back(json::utf8_only(order.lineage.package_reference));
    }
    lines += manifest::csv_line(cells);
  };
  for (const api::Part& part : order.lineage.parts)
    add_line(
        {json::event_text(part.event), json::order_text(part.order), std::to_string(part.total)});
  const auto add = [&](const api::SeatLabel& label, uint16_t tier, bool refunded, bool passed) {
    add_line({json::utf8_only(label.section), json::utf8_only(label.row),
              json::utf8_only(label.seat), json::utf8_only(index.manifest().tiers[tier].name),
              std::to_string(index.price_of(tier, order.revision)),
              refunded ? "refunded"
              : passed ? "passed"
                       : "sold"});
  };
  const std::vector<api::SeatNumber> refunded = api::numbers_of(order.refunded.seats);
  const std::vector<api::SeatNumber> passed = api::numbers_of(order.lineage.passed.seats);
  for (const api::SeatNumber seat : api::numbers_of(order.places.seats)) {
    add(index.label_of(seat), index.tier_number_of(seat),
        std::ranges::binary_search(refunded, seat), std::ranges::binary_search(passed, seat));
  }
  for (uint32_t place = 0; place < order.places.standing.count; ++place) {
    const api::Pool& pool = index.manifest().pools.at(order.places.standing.pool);
    add({pool.name}, pool.tier, place < order.refunded.standing.count,
        place < uint32_t{order.refunded.standing.count} + order.lineage.passed.standing.count);
  }
  return lines;
}

}  // namespace tessera::cli
