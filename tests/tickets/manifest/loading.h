// Imports text that should load, or that should not.
#pragma once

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

#define EXPECT_SAYS(text, part) EXPECT_PRED_FORMAT2(testing::IsSubstring, part, problems(text))

}  // namespace tessera::manifest
