#include "tessera/frontends/cli/terminal.h"

#include <fmt/core.h>

#include <boost/locale/encoding_utf.hpp>

namespace tessera::cli {

std::string escape_controls(std::string_view text, std::string_view spared) {
  using boost::locale::conv::utf_to_utf;
  std::u32string safe;
  for (const char32_t letter : utf_to_utf<char32_t>(text.data(), text.data() + text.size())) {
    const bool is_control = letter < 0x20 || (letter >= 0x7f && letter < 0xa0);
    if (is_control && spared.find(static_cast<char>(letter)) == std::string_view::npos) {
      safe += utf_to_utf<char32_t>(fmt::format("\\u{:04x}", uint32_t{letter}));
    } else {
      safe += letter;
    }
  }
  return utf_to_utf<char>(safe);
}

}  // namespace tessera::cli
