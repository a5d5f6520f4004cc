#include "tessera/frontends/gateway/assets.h"

#include <algorithm>
#include <array>

namespace tessera::gateway {
namespace {

using namespace std::string_view_literals;

struct Asset {
  std::string_view name;
  std::string_view text;
};

constexpr std::array kAssets{
#include "assets.inc"
};

// Nothing inline, nothing from elsewhere, and no string may be parsed as markup.
constexpr std::string_view kPolicy =
    "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; "
    "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
    "require-trusted-types-for 'script'";

std::string_view type_of(std::string_view name) {
  if (name.ends_with(".html")) return "text/html; charset=utf-8";
  if (name.ends_with(".css")) return "text/css; charset=utf-8";
  if (name.ends_with(".js")) return "text/javascript; charset=utf-8";
  if (name.ends_with(".svg")) return "image/svg+xml";
  return "application/yaml";
}

}  // namespace

std::optional<http::Response> find_asset(std::string_view name) {
  const auto* found = std::ranges::find(kAssets, name.empty() ? "index.html" : name, &Asset::name);
  if (found == kAssets.end()) return std::nullopt;
  static const auto texts = [] {
    std::array<http::SharedText, kAssets.size()> all;
    std::ranges::transform(kAssets, all.begin(),
                           [](const Asset& asset) { return http::share(std::string(asset.text)); });
    return all;
  }();
  // "no-store" keeps the page out of the browser's back/forward cache. A page that waits there
  // keeps its own copy of the tab's storage, and would bring back an old sale or token with it.
  return http::Response{.content_type = type_of(found->name),
                        .headers = {{"Content-Security-Policy", std::string(kPolicy)},
                                    {"X-Content-Type-Options", "nosniff"},
                                    {"Referrer-Policy", "no-referrer"},
                                    {"Cache-Control", "no-store"}},
                        .shared_rest = texts.at(found - kAssets.begin())};
}

}  // namespace tessera::gateway
