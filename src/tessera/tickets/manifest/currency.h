// What a word says about a currency, and the rule that a file has only one.
#pragma once

#include <optional>
#include <string>

#include "tessera/tickets/api/manifest.h"

namespace tessera::manifest {

// Words are folded, as `words_of` gives them.

// A code of ISO 4217, a name such as "euros", or a sign such as "€" or "us$".
bool is_currency(const std::string& word);
// A sign with letters that may make another unit of it, as "c€" or "us¢".
bool is_scaled_sign(const std::string& word);
// Exchanges write "GBp" for pence and "ZAc" for cents. This takes text that is not folded.
bool has_minor_code(std::string_view text);
// Says why, if the word names a currency whose decimals are not, or may not be, the usual ones.
std::optional<std::string> doubt_about_currency(const std::string& word);

// Hears all that a file says about its currency: in headings, in prices and in a column of its own.
class OneCurrency {
 public:
  // For an addition, the event, whose currency the file must have too.
  explicit OneCurrency(const api::Manifest* event);

  // As in api::Manifest.
  [[nodiscard]] std::string name() const;

  // Both throw BadLine if an earlier word named another, or if it has other decimals than the
  // event. This one passes over other words.
  void hear(const std::string& word);
  // For a cell that can only be a currency. Unless the decimals are given, it must have the usual.
  void hear_cell(std::string_view cell, bool has_decimals);

 private:
  struct Said {
    std::string value;
    std::string word;
    bool by_event = false;
  };
  static void agree(Said& said, const std::string& value, const std::string& word);

  std::optional<unsigned> decimals_of_event_;
  Said code_;
  Said sign_;
  std::string last_word_;
  std::string last_cell_;
};

}  // namespace tessera::manifest
