// Lines, words and labels, and how a message shows them.
#pragma once

#include "tessera/tickets/manifest/import.h"

namespace tessera::manifest {

constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

// Takes one line off the text, with its ending of LF, CR LF or CR.
std::string_view take_line(std::string_view& text);
std::string_view trim(std::string_view cell);

// No heading or label is this long, and folding a cell can take many times its size.
constexpr size_t kMaxWordedBytes = 4096;
// Of that much of it. For looking up our own words in any letter case or width, and with or without
// a final full stop.
std::string folded(std::string_view word);
// Folded, and split at spaces and at ASCII punctuation but for "$" and "%".
std::vector<std::string> words_of(std::string_view text);
// Those words, joined.
std::string letters_of(std::string_view text);
// `words` has spaces between them.
bool among(std::string_view words, std::string_view word);
// Empty, or what people type for that, such as a dash.
bool is_nothing(std::string_view cell);
bool is_number(std::string_view text);
bool is_year(std::string_view text);
bool has_digit(std::string_view text);
// As a label is counted in: with 0 to 9 for the digits of every script, and without white space.
std::string as_counted(std::string_view label);
// Equal if no reader could tell the labels apart: they differ in how accents or spaces are encoded.
std::string appearance(std::string_view label);

// A cell as a message shows it: in quotes, escaped and cut short.
std::string quoted(std::string_view cell);

}  // namespace tessera::manifest
