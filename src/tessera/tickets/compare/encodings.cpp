#include "tessera/tickets/compare/encodings.h"

#include <unicode/unistr.h>

#include <algorithm>

#include "tessera/base/check.h"
#include "tessera/tickets/api/limits.h"
#include "tessera/tickets/compare/normalizers.h"

namespace tessera::compare {

std::vector<std::string> encodings_of(std::string_view label) {
  std::vector<std::string> all{std::string(label)};
  // Decomposing at most triples a label's bytes, so a longer text is no form of any.
  if (label.size() > 3 * api::kMaxLabelBytes) return all;
  UErrorCode error = U_ZERO_ERROR;
  const auto text = icu::UnicodeString::fromUTF8(label);
  for (const icu::Normalizer2* normalizer : {normalizers().nfc, normalizers().nfd}) {
    std::string form;
    normalizer->normalize(text, error).toUTF8String(form);
    if (std::ranges::count(all, form) == 0) all.push_back(std::move(form));
  }
  return all;
}

}  // namespace tessera::compare
