#pragma once

#include <csv.h>

#include <string>
#include <vector>

namespace relaymesh::network {

/// The records of a CSV text, which outlives it. Feeds libcsv one line at a time, since that does not count lines.
class RecordReader {
 public:
  RecordReader(std::string_view text, char delimiter);
  RecordReader(const RecordReader&) = delete;
  RecordReader& operator=(const RecordReader&) = delete;
  ~RecordReader() { csv_free(&parser_); }

  /// Moves to the next record that holds any text. False at the end, or at a fault.
  bool next();

  [[nodiscard]] const std::vector<std::string>& cells() const { return cells_; }
  [[nodiscard]] size_t line() const { return first_line_; }
  [[nodiscard]] std::string_view fault() const { return fault_; }

 private:
  bool read_record();
  std::string_view take_line();
  static void on_cell(void* bytes, size_t size, void* self);
  static void on_record(int terminator, void* self);

  csv_parser parser_{};
  std::string_view rest_;
  std::vector<std::string> cells_;
  size_t lines_read_ = 0;
  size_t first_line_ = 0;
  bool complete_ = false;
  std::string_view fault_;
};

}  // namespace relaymesh::network
