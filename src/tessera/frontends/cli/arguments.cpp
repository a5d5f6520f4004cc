#include "tessera/frontends/cli/arguments.h"

#include <fmt/core.h>

#include <charconv>
#include <span>

namespace tessera::cli {
namespace {

template <class Number>
std::string to_plain_decimal(std::string& word) {
  Number number = 0;
  const char* end = word.data() + word.size();
  if (const auto [stop, error] = std::from_chars(word.data(), end, number);
      error != std::errc() || stop != end) {
    return fmt::format("'{}' is not a whole decimal number in range", word);
  }
  word = std::to_string(number);
  return {};
}

void make_numbers_decimal(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    if (option->get_items_expected_max() == 0) continue;
    const std::string type = option->get_type_name();
    if (type.starts_with("UINT")) option->transform(CLI::Validator(to_plain_decimal<uint64_t>, ""));
    if (type.starts_with("INT")) option->transform(CLI::Validator(to_plain_decimal<int64_t>, ""));
  }
  for (CLI::App* below : command.get_subcommands({})) make_numbers_decimal(*below);
}

bool is_joined(const CLI::Option& option, const std::string& value,
               std::span<const char* const> words) {
  return std::ranges::any_of(words, [&](const std::string& word) {
    if (!word.starts_with('-') || !word.ends_with(value)) return false;
    const std::string start = word.substr(0, word.size() - value.size());
    return start.ends_with('=') ? option.check_name(start.substr(0, start.size() - 1))
                                : start.size() == 2 && option.check_name(start);
  });
}

// The parser takes any word as a value. With KEY unset, `--key $KEY --dry-run` would be no dry run.
void refuse_flags_as_values(CLI::App& command, std::span<const char* const> words) {
  for (CLI::Option* option : command.get_options()) {
    if (!option->nonpositional() || option->get_items_expected_max() == 0) continue;
    option->check([&command, option, words](const std::string& value) -> std::string {
      const std::string name = value.substr(0, value.find('='));
      if (!name.starts_with('-') || command.get_option_no_throw(name) == nullptr ||
          std::ranges::find(words, value) == words.end() || is_joined(*option, value, words))
        return {};
      return fmt::format("its value is missing. If that is '{}', join the two with =", value);
    });
  }
  for (CLI::App* below : command.get_subcommands({})) refuse_flags_as_values(*below, words);
}

void refuse_empty(std::span<const char* const> words) {
  for (size_t at = 1; at < words.size(); ++at) {
    const std::string_view word = words[at];
    if (word.empty()) {
      throw CLI::ValidationError(fmt::format("the argument after '{}' is empty", words[at - 1]));
    }
    if (word.starts_with("--") && word.find('=') == word.size() - 1) {
      throw CLI::ValidationError(fmt::format("the value of {} is empty", word));
    }
  }
}

// The parser ends a list at these. Without its row, "--seats Stalls --" is the whole section.
void refuse_marks_among_labels(std::span<const char* const> words) {
  bool among_labels = false;
  for (const std::string_view word : words) {
    if (among_labels && (word == "--" || word == "++" || word == "%%")) {
      throw CLI::ValidationError(
          fmt::format("'{}' after --seats could be a label, or the end of the list; leave it out, "
                      "or name such a place through the gateway",
                      word));
    }
    if (word.starts_with("--")) among_labels = word == "--seats" || word.starts_with("--seats=");
  }
}

}  // namespace

void parse_strictly(CLI::App& app, int argc, const char* const* argv) {
  refuse_empty({argv, static_cast<size_t>(argc)});
  refuse_marks_among_labels({argv, static_cast<size_t>(argc)});
  make_numbers_decimal(app);
  refuse_flags_as_values(app, {argv, static_cast<size_t>(argc)});
  app.parse(argc, argv);
}

}  // namespace tessera::cli
