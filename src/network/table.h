#pragma once

#include <filesystem>
#include <initializer_list>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "network/numbers.h"

namespace relaymesh::network {

inline constexpr size_t kMaxTableBytes = 256'000'000;

/// Header names, in lower case. A file may hold them in any order and case. Any other column is refused if it looks
/// meant for an optional one that the file lacks, and is otherwise ignored with a warning.
struct Columns {
  std::vector<std::string> required;
  std::vector<std::string> optional;
  size_t most_rows = 10'000'000;
  /// Words that no ignored column may hold, since they would change the answer in the right one.
  std::vector<std::string> telltales{"revoked", "draining"};
  /// Optional columns whose lookalikes are refused even beside them, as a surcharge is beside an amount.
  std::vector<std::string> never_twice;
  /// Refuses any ignored column of numbers while this optional one is missing, and always one with a currency sign.
  std::string takes_numbers;
  /// The file's own names for columns, and what each is read as. A name that starts with `#` is not read.
  std::vector<std::pair<std::string, std::string>> renamed;
  /// What to do about a refused column, where the file is not the user's to edit.
  std::string remedy;
};

class Table;

/// One row of a table, valid while the table is neither moved nor destroyed. Asking for a column that was
/// not declared is a bug. Every error names the file, the line and the column.
class Row {
 public:
  /// Without surrounding spaces. Empty if an optional column is missing.
  [[nodiscard]] std::string_view text(std::string_view column) const;
  [[nodiscard]] Result<double> number(std::string_view column, double least, double most) const;
  [[nodiscard]] Result<Figure> figure(std::string_view column) const;
  /// `most` is at most 2^53.
  [[nodiscard]] Result<uint64_t> whole_number(std::string_view column, uint64_t most) const;
  /// The place of the cell among the lower-case `words`, in any case. An empty optional cell is the first.
  [[nodiscard]] Result<size_t> choice(std::string_view column, std::initializer_list<std::string_view> words) const;

  [[nodiscard]] size_t line() const;
  /// What the row has instead of a number, in a column that numbers the rows.
  [[nodiscard]] std::string_view line_label() const;

  /// An error that starts with the file and the line.
  template <typename... Args>
  [[nodiscard]] tl::unexpected<Error> fault(fmt::format_string<Args...> format, Args&&... args) const {
    return fault_here(fmt::format(format, std::forward<Args>(args)...));
  }

 private:
  friend class Table;
  Row(const Table& table, size_t place) : table_(&table), place_(place) {}
  [[nodiscard]] tl::unexpected<Error> fault_here(std::string cause) const;
  [[nodiscard]] tl::unexpected<Error> two_ways(std::string_view column, double as_fraction) const;

  const Table* table_;
  size_t place_;
};

/// A UTF-8 CSV file as spreadsheets save it: commas, semicolons or tabs, any line ends, a BOM, titles above
/// the header, blank rows, and decimal points or commas.
class Table {
 public:
  /// Warns of ignored columns on standard error.
  static Result<Table> read(const std::filesystem::path& path, const Columns& columns);
  /// `name` stands for the file in errors.
  static Result<Table> parse(std::string name, std::string_view text, const Columns& columns);

  [[nodiscard]] size_t size() const { return lines_.size(); }
  [[nodiscard]] const std::vector<std::string>& ignored_columns() const { return ignored_; }
  /// The cells of the titles and the header.
  [[nodiscard]] const std::vector<std::string>& heading() const { return heading_; }
  [[nodiscard]] std::vector<Row> rows() const&;
  [[nodiscard]] std::vector<Row> rows() const&& = delete;

 private:
  friend class Row;
  Table(std::string name, const Columns& columns);
  void add_cell(std::string_view text);
  [[nodiscard]] bool is_decimal_mark(char mark) const;
  [[nodiscard]] size_t column_of(std::string_view name) const;

  std::string name_;
  std::vector<std::string> columns_;  ///< The required ones first.
  size_t required_columns_ = 0;
  std::string cell_text_;
  std::vector<uint32_t> cell_starts_{0};  ///< Row by row, and one past the last.
  std::vector<uint32_t> lines_;
  std::map<size_t, std::string> line_labels_;  ///< By row.
  /// The marks that this file is known to use for decimals, which settles what "1.250" means.
  std::string decimal_marks_;
  bool commas_delimit_ = false;
  std::vector<std::string> ignored_;
  std::vector<std::string> heading_;
};

/// Builds a CSV file in which text stays text: a cell that a spreadsheet would run as a formula gets a
/// leading apostrophe, which Table removes again.
class TableWriter {
 public:
  explicit TableWriter(const std::vector<std::string_view>& header);

  TableWriter& text(std::string_view value);
  /// The shortest digits that read back as the same value.
  TableWriter& number(double value);
  TableWriter& number(double value, int decimals);
  TableWriter& whole_number(__uint128_t value);
  void end_row();

  [[nodiscard]] const std::string& csv() const { return csv_; }

 private:
  TableWriter& cell(std::string_view encoded);

  std::string csv_;
  bool row_started_ = false;
};

}  // namespace relaymesh::network
