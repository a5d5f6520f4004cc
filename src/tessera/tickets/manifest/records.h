// Splits text into records of cells.
#pragma once

#include <csv.h>

#include <string>
#include <vector>

namespace tessera::manifest {

// Reads with libcsv in its strict mode, feeding it a line at a time so as to know where each
// starts.
class Records {
 public:
  Records(std::string_view text, char delimiter, size_t first_line);
  Records(const Records&) = delete;
  ~Records() { csv_free(&parser_); }

  bool next();

  // Trimmed.
  [[nodiscard]] const std::vector<std::string>& cells() const { return cells_; }
  // Why the record cannot be read, or nothing. Its cells then stop short.
  [[nodiscard]] std::string_view flaw() const { return flaw_; }
  [[nodiscard]] size_t line() const { return line_; }
  [[nodiscard]] size_t next_line() const { return next_line_; }
  [[nodiscard]] size_t unread() const { return text_.size(); }

 private:
  void open(char delimiter);
  bool give_up(std::string_view flaw);
  static void on_cell(void* data, size_t size, void* self);
  static void on_end(int ending, void* self);

  csv_parser parser_{};
  std::string_view text_;
  size_t next_line_;
  size_t line_ = 0;
  bool whole_ = false;
  std::string_view flaw_;
  std::vector<std::string> cells_;
};

}  // namespace tessera::manifest
