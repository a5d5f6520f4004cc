#include "tessera/tickets/manifest/review.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <algorithm>

#include "tessera/base/codec.h"
#include "tessera/tickets/compare/likeness.h"
#include "tessera/tickets/manifest/labels.h"
#include "tessera/tickets/manifest/table.h"
#include "tessera/tickets/manifest/text.h"

namespace tessera::manifest {
namespace {

// What it names, the section and the row that it is in, if any, and the label itself.
using Label = std::array<std::string_view, 4>;

void for_each_label(const api::Manifest& manifest, const std::function<void(const Label&)>& visit) {
  for (const api::Tier& tier : manifest.tiers) visit({"tier", "", "", tier.name});
  for (const api::Channel& channel : manifest.channels) visit({"channel", "", "", channel.name});
  for (const api::Pool& pool : manifest.pools) visit({"pool", "", "", pool.name});
  for (const api::Section& section : manifest.sections) {
    visit({"section", "", "", section.name});
    for (const api::Row& row : section.rows) {
      visit({"row", section.name, "", row.label});
      for (const std::string& seat : row.seats) visit({"seat", section.name, row.label, seat});
    }
  }
}

std::string describe(const Label& label) {
  const auto& [what, section, row, text] = label;
  return fmt::format("the {} {}{}{}", what, quoted(text),
                     row.empty() ? "" : " of row " + quoted(row),
                     section.empty() ? "" : " in section " + quoted(section));
}

}  // namespace

std::string seat_key(std::string_view seat) {
  const std::string plain =
      std::ranges::all_of(seat, absl::ascii_isascii) ? std::string(seat) : folded(seat);
  char padding = 0;
  bool in_number = false;
  for (size_t at = 0; at < plain.size(); ++at) {
    if (plain[at] == '0' && !in_number && absl::ascii_isdigit(plain[at + 1])) {
      ++padding;
    } else {
      in_number = absl::ascii_isdigit(plain[at]);
    }
  }
  return compare::likeness(seat) + padding;
}

void review_places(const api::Manifest* event, Import& import) {
  const std::vector<std::string> invalid = api::validate(import.manifest);
  for (const std::string& message : invalid) import.problems.push_back({0, message});
  if (!import.problems.empty()) return;

  // By checksums, since half a million whole keys would take more memory than the manifest.
  const auto sum_of = [](Label label, std::string_view text) {
    label.back() = text;
    return checksum_of(encode(label)).value;
  };
  absl::flat_hash_set<uint64_t> present;
  if (event != nullptr)
    for_each_label(*event,
                   [&](const Label& label) { present.insert(sum_of(label, label.back())); });
  absl::flat_hash_map<uint64_t, std::string_view> spellings;
  for_each_label(import.manifest, [&](const Label& label) {
    const auto is_new = [&](std::string_view text) {
      return !present.contains(sum_of(label, text));
    };
    const std::string_view text = label.back();
    const std::string key = label.front() == "seat" ? seat_key(text) : compare::likeness(text);
    const std::string_view first = spellings.try_emplace(sum_of(label, key), text).first->second;
    if (first != text && (is_new(first) || is_new(text))) {
      doubt(import, 0,
            fmt::format("{} looks like {}; spell them the same way, or tell them apart",
                        describe(label), quoted(first)));
    } else if (is_spoilt(text) && is_new(text)) {
      doubt(import, 0, fmt::format("{} is a spreadsheet's error or exponent", describe(label)));
    }
  });
}

}  // namespace tessera::manifest
