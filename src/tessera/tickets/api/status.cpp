#include "tessera/tickets/api/status.h"

#include <algorithm>
#include <array>

namespace tessera::api {
namespace {

struct Wording {
  std::string_view name;
  std::string_view meaning;
};

#define TESSERA_WORDING(enumerator, name, meaning) Wording{#name, meaning},
constexpr std::array kWordings = {TESSERA_STATUSES(TESSERA_WORDING)
                                      Wording{"unrecognised", "A status from a newer server"}};
#undef TESSERA_WORDING
static_assert(kWordings.size() == kStatusCount + 1);

const Wording& wording_of(Status status) {
  return kWordings[std::min(static_cast<size_t>(status), kStatusCount)];
}

}  // namespace

std::string_view name_of(Status status) { return wording_of(status).name; }
std::string_view meaning_of(Status status) { return wording_of(status).meaning; }

}  // namespace tessera::api
