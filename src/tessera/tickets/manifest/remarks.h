// What a heading says beside its column's name, as in "Price (EUR, incl. VAT)". A remark passes
// only if all of it is known to be harmless on that column.
#pragma once

#include "tessera/tickets/manifest/columns.h"

namespace tessera::manifest {

bool has_any(std::span<const std::string> words, std::string_view wanted);
// Words are folded, as `words_of` gives them.

// Whether a remark on a price could have it.
bool is_price_word(const std::string& word);
bool is_minor_unit(const std::string& word);

// Says why the column cannot be read as its name alone would have it, if it cannot. `decimals` are
// those that the import was given.
std::optional<std::string> doubt_about(Column column, std::string_view heading,
                                       std::span<const std::string> remark,
                                       std::optional<unsigned> decimals);

}  // namespace tessera::manifest
