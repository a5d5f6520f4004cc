#pragma once

#include <unicode/normalizer2.h>

#include "tessera/base/check.h"

namespace tessera::compare {

struct Normalizers {
  const icu::Normalizer2* nfc;
  const icu::Normalizer2* nfd;
  const icu::Normalizer2* nfkd;
  const icu::Normalizer2* nfkc_casefold;
};

// ICU makes each at its first use, under a guard that ThreadSanitizer cannot see. It sees this one.
inline const Normalizers& normalizers() {
  static const Normalizers all = [] {
    using icu::Normalizer2;
    UErrorCode error = U_ZERO_ERROR;
    const Normalizers made{Normalizer2::getNFCInstance(error), Normalizer2::getNFDInstance(error),
                           Normalizer2::getNFKDInstance(error),
                           Normalizer2::getNFKCCasefoldInstance(error)};
    TESSERA_CHECK(U_SUCCESS(error));
    return made;
  }();
  return all;
}

}  // namespace tessera::compare
