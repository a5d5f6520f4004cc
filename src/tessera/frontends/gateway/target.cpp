#include "tessera/frontends/gateway/target.h"

#include <absl/strings/str_split.h>

#include <array>
#include <boost/url/parse.hpp>

namespace tessera::gateway {
namespace {

constexpr auto kPlain = [] {
  std::array<bool, 256> plain{};
  for (const uint8_t letter : std::string_view("/_-0123456789")) plain[letter] = true;
  for (size_t i = 0; i < 26; ++i) plain['a' + i] = plain['A' + i] = true;
  return plain;
}();

// A path with nothing to check or decode, as a sale's are.
bool is_plain(std::string_view text) {
  return text.size() > 1 && text[0] == '/' && text[1] != '/' &&
         std::ranges::all_of(text, [](uint8_t letter) { return kPlain[letter]; });
}

}  // namespace

Target parse_target(std::string_view text) {
  Target target;
  if (is_plain(text)) {
    for (const auto segment : absl::StrSplit(absl::string_view(&text[1], text.size() - 1), '/')) {
      target.segments.emplace_back(segment.data(), segment.size());
    }
    return target;
  }
  const auto url = boost::urls::parse_origin_form(text);
  if (!url) throw json::Error("the path or the query has characters that must be percent-encoded");
  target.decoded = std::make_unique<std::vector<std::string>>();
  for (const auto segment : url->encoded_segments()) target.decoded->push_back(segment.decode());
  target.segments.assign(target.decoded->begin(), target.decoded->end());
  boost::urls::encoding_opts form;
  form.space_as_plus = true;
  for (const auto parameter : url->encoded_params()) {
    const std::string name = parameter.key.decode(form);
    if (name.empty() || target.query.emplace(name, parameter.value.decode(form)).second) continue;
    throw json::Error("the parameter " + json::quote(name) + " is given twice");
  }
  return target;
}

}  // namespace tessera::gateway
