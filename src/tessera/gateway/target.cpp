#include "tessera/gateway/target.h"

#include <boost/url/parse.hpp>

namespace tessera::gateway {

Target parse_target(std::string_view text) {
  const auto url = boost::urls::parse_origin_form(text);
  if (!url) throw json::Error("the path or the query has characters that must be percent-encoded");
  Target target;
  for (const auto segment : url->encoded_segments()) target.segments.push_back(segment.decode());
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
