#include "tessera/tools/check/show.h"

#include <fmt/core.h>

#include <boost/core/demangle.hpp>

#include "tessera/base/codec.h"
#include "tessera/tickets/api/command.h"
#include "tessera/tickets/api/result.h"

namespace tessera::check {
namespace {

constexpr size_t kMaxTextBytes = 200;

template <class T>
void show(const T& value, std::string& text) {
  const auto show_item = [&text](const auto& item) {
    if (text.size() > kMaxTextBytes) return;
    if (text.back() != '{') text += ", ";
    show(item, text);
  };
  if constexpr (std::same_as<T, api::Status>) {
    text += api::name_of(value);
  } else if constexpr (std::is_enum_v<T> || std::is_integral_v<T>) {
    text += std::to_string(static_cast<uint64_t>(value));
  } else if constexpr (codec::Blob<T>) {
    text += fmt::format("{} bytes", value.size());
    if (!value.empty()) text += fmt::format(" #{:04x}", checksum_of(encode(value)).value & 0xffff);
  } else if constexpr (codec::Optional<T>) {
    value ? show(*value, text) : void(text += '-');
  } else {
    text += '{';
    if constexpr (codec::List<T>) {
      for (const auto& item : value) show_item(item);
    } else if constexpr (!std::is_empty_v<T>) {
      boost::pfr::for_each_field(value, show_item);
    }
    text += '}';
  }
}

template <class Variant>
std::string show_encoded(ByteView bytes) {
  const std::optional<Variant> value = decode<Variant>(bytes);
  if (!value) return "bytes that do not decode";
  return std::visit(
      []<class T>(const T& held) {
        std::string text = std::is_enum_v<T> ? "" : boost::core::demangle(typeid(T).name());
        text.erase(0, text.rfind(':') + 1);
        show(held, text);
        return text;
      },
      *value);
}

}  // namespace

std::string show_command(ByteView command) { return show_encoded<api::Command>(command); }
std::string show_result(ByteView result) { return show_encoded<api::Result>(result); }

}  // namespace tessera::check
