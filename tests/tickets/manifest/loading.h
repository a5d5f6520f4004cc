// Imports text that should load, or that should not.
#pragma once

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <gtest/gtest.h>

#include "tessera/tickets/manifest/import.h"

namespace tessera::manifest {

using Labels = std::vector<std::string>;

inline ImportOptions ignoring(Labels columns) {
  return {.default_price = 100, .ignored_columns = std::move(columns)};
}

inline api::Manifest load(std::string_view text,
                          const ImportOptions& options = ignoring({"note", "notes"})) {
  const Import import = import_csv(text, options);
  for (const Problem& problem : import.problems) ADD_FAILURE() << describe(problem);
  return import.manifest;
}

inline std::string problems(std::string_view text,
                            const ImportOptions& options = ignoring({"note", "notes"})) {
  std::string all;
  for (const Problem& problem : import_csv(text, options).problems) all += describe(problem) + '\n';
  return all;
}

using Cases = std::vector<std::pair<std::string, std::string>>;

inline std::string headed(const std::string& heading, const std::string& price) {
  return "section;row;seat;" + heading + "\nS;A;1;" + price;
}

inline std::string row_of(const std::string& seats) {
  std::string text = "section;row;seat\n";
  for (const auto seat : absl::StrSplit(seats, ' ')) text += "S;A;" + std::string(seat) + '\n';
  return text;
}

inline std::string run_with(const std::string& columns) { return "Section,Row,From,To," + columns; }

// Seats from 1 on, with these cells.
inline std::string singles(const std::string& heading, const Labels& cells) {
  std::string text = "Section,Row,Seat," + heading;
  for (size_t at = 0; at < cells.size(); ++at)
    text += "\nS,A," + std::to_string(at + 1) + ',' + cells[at];
  return text;
}

// The options of a caller who pastes the flag that the file's refusal prints, if it prints one.
inline ImportOptions as_advised(std::string_view text) {
  constexpr std::string_view kFlag = "--ignore '";
  const std::string said = problems(text, ignoring({}));
  const size_t flag = said.rfind(kFlag);
  if (flag == std::string::npos) return ignoring({});
  const size_t first = flag + kFlag.size();
  return ignoring(absl::StrSplit(said.substr(first, said.find('\'', first) - first), ','));
}

// As "1 2|4", with a bar between seats that don't adjoin.
inline std::string runs_of(const std::string& text,
                           const ImportOptions& options = ignoring({"note", "notes"})) {
  Labels runs;
  for (const api::Section& section : load(text, options).sections) {
    for (const api::Row& row : section.rows) runs.push_back(absl::StrJoin(row.seats, " "));
  }
  return absl::StrJoin(runs, "|");
}

#define EXPECT_SAYS(text, part) EXPECT_PRED_FORMAT2(testing::IsSubstring, part, problems(text))

}  // namespace tessera::manifest
