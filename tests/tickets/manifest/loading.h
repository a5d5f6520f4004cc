// Imports text that should load, or that should not.
#pragma once

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <gtest/gtest.h>

#include "tessera/tickets/manifest/import.h"

namespace tessera::manifest {

using Labels = std::vector<std::string>;

inline api::Manifest load(std::string_view text,
                          const ImportOptions& options = {.default_price = 100}) {
  const Import import = import_csv(text, options);
  for (const Problem& problem : import.problems) ADD_FAILURE() << describe(problem);
  return import.manifest;
}

inline std::string problems(std::string_view text,
                            const ImportOptions& options = {.default_price = 100}) {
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

// As "1 2|4", with a bar between seats that don't adjoin.
inline std::string runs_of(const std::string& text,
                           const ImportOptions& options = {.default_price = 100}) {
  Labels runs;
  for (const api::Section& section : load(text, options).sections) {
    for (const api::Row& row : section.rows) runs.push_back(absl::StrJoin(row.seats, " "));
  }
  return absl::StrJoin(runs, "|");
}

#define EXPECT_SAYS(text, part) EXPECT_PRED_FORMAT2(testing::IsSubstring, part, problems(text))

}  // namespace tessera::manifest
