#include "network/table.h"

#include <csv.h>
#include <fmt/format.h>

#include <algorithm>
#include <boost/locale/utf.hpp>
#include <cmath>
#include <optional>

#include "base/check.h"
#include "base/files.h"
#include "network/record_reader.h"
#include "network/table_header.h"

namespace relaymesh::network {
namespace {

constexpr std::string_view kFormulaStarts = "=+-@\t\r'";

Status check_utf8(std::string_view name, std::string_view text) {
  namespace utf = boost::locale::utf;
  for (const auto* at = text.begin(); at != text.end();) {
    const auto* start = at;
    const utf::code_point point = utf::utf_traits<char>::decode(at, text.end());
    if (point == 0 || point == utf::illegal || point == utf::incomplete) {
      return fail("{}, line {}: this is not UTF-8 text; save the file as \"CSV UTF-8\"", name,
                  std::count(text.begin(), start, '\n') + 1);
    }
  }
  return {};
}

std::string printable(std::string text) {
  std::ranges::replace_if(
      text, [](unsigned char c) { return std::iscntrl(c) != 0; }, '?');
  return text;
}

}  // namespace

Table::Table(std::string name, const Columns& columns)
    : name_(std::move(name)), columns_(columns.required), required_columns_(columns.required.size()) {
  columns_.insert(columns_.end(), columns.optional.begin(), columns.optional.end());
}

Result<Table> Table::read(const std::filesystem::path& path, const Columns& columns) {
  RM_ASSIGN(const Bytes bytes, read_file(path, kMaxTableBytes));
  RM_ASSIGN(Table table, parse(path.string(), as_text(bytes), columns));
  if (!table.ignored_.empty()) {
    const std::string warning =
        fmt::format("relaymesh: warning: {}: ignoring the column {}. Only these are read: {}", table.name_,
                    fmt::join(table.ignored_, " and "), fmt::join(table.columns_, ","));
    std::fputs((printable(warning) + "\n").c_str(), stderr);
  }
  return table;
}

Result<Table> Table::parse(std::string name, std::string_view text, const Columns& columns) {
  if (text.starts_with("\xef\xbb\xbf")) text.remove_prefix(3);
  RM_TRY(check_utf8(name, text));
  const Header header = find_header(text, columns);
  if (header.words.empty()) {
    return fail("{} has no header; its first row must name the columns {}", name, fmt::join(columns.required, ","));
  }
  if (!header.missing.empty()) {
    return fail("{}, line {}: the header has no column named {}; it needs {}", name, header.line,
                fmt::join(header.missing, " or "), fmt::join(columns.required, ","));
  }
  for (const auto& [old_name, new_name] : columns.renamed) {
    const auto is_it = [wanted = as_word(old_name)](const std::string& cell) { return as_word(cell) == wanted; };
    if (std::ranges::none_of(header.names, is_it)) {
      return fail("{}, line {}: the header has no column named '{}'", name, header.line, old_name);
    }
  }
  Table table(std::move(name), columns);
  table.commas_delimit_ = header.delimiter == ',';
  std::vector<size_t> places;
  for (const std::string& column : table.columns_) {
    if (std::ranges::count(header.words, column) > 1) {
      return fail("{}, line {}: two columns are named {}; remove one", table.name_, header.line, column);
    }
    places.push_back(std::ranges::find(header.words, column) - header.words.begin());
  }

  const size_t numbering = std::ranges::find_if(header.words, numbers_the_rows) - header.words.begin();
  UnknownColumns unknown(header, columns);
  Titles titles(header, columns);
  RecordReader reader(text, header.delimiter);
  while (reader.next()) {
    const std::vector<std::string>& cells = reader.cells();
    if (reader.line() < header.line) titles.add(reader.line(), cells);
    if (reader.line() <= header.line) {
      table.heading_.insert(table.heading_.end(), cells.begin(), cells.end());
      continue;
    }
    titles.learn(cells);
    if (cells.size() > header.words.size()) {
      return fail("{}, line {}: {} cells under a header of {}; quote any cell that holds a '{}'", table.name_,
                  reader.line(), cells.size(), header.words.size(), header.delimiter);
    }
    if (table.size() == columns.most_rows)
      return fail("{} is over the limit of {} rows", table.name_, columns.most_rows);
    if (const auto cause = unknown.check(cells))
      return fail("{}, line {}: {}", table.name_, reader.line(), printable(*cause));
    if (numbering < cells.size() && !parse_figure(cells[numbering]))
      table.line_labels_[table.size()] = cells[numbering];
    table.lines_.push_back(reader.line());
    for (const size_t place : places) table.add_cell(place < cells.size() ? cells[place] : std::string_view());
  }
  if (!reader.fault().empty()) return fail("{}, line {}: {}", table.name_, reader.line(), reader.fault());
  if (const std::optional<size_t> line = titles.line_of_data()) {
    return fail(
        "{}, line {}: this row looks like data, but the header is below it, on line {}; move the header to the "
        "top, or remove the row if it is a title",
        table.name_, *line, header.line);
  }
  table.ignored_ = unknown.ignored();
  return table;
}

void Table::add_cell(std::string_view text) {
  if (text.size() > 1 && text[0] == '\'' && kFormulaStarts.find(text[1]) != std::string_view::npos) {
    text.remove_prefix(1);
  }
  cell_text_ += text;
  cell_starts_.push_back(cell_text_.size());
  const size_t mark = text.find_last_of(".,");
  if (mark == std::string_view::npos || decimal_marks_.find(text[mark]) != std::string::npos) return;
  if (const auto figure = parse_figure(text); figure && figure->decimal_mark != 0)
    decimal_marks_ += figure->decimal_mark;
}

bool Table::is_decimal_mark(char mark) const {
  if (commas_delimit_ && mark == ',') return false;
  return decimal_marks_.empty() ? commas_delimit_ : decimal_marks_ == std::string_view(&mark, 1);
}

size_t Table::column_of(std::string_view name) const {
  const auto found = std::ranges::find(columns_, name);
  RM_CHECK(found != columns_.end());
  return found - columns_.begin();
}

std::vector<Row> Table::rows() const& {
  std::vector<Row> rows;
  rows.reserve(size());
  for (size_t place = 0; place < size(); ++place) rows.push_back(Row(*this, place));
  return rows;
}

std::string_view Row::text(std::string_view column) const {
  const size_t cell = place_ * table_->columns_.size() + table_->column_of(column);
  const uint32_t start = table_->cell_starts_[cell];
  return std::string_view(table_->cell_text_).substr(start, table_->cell_starts_[cell + 1] - start);
}

Result<double> Row::number(std::string_view column, double least, double most) const {
  const std::string_view cell = text(column);
  if (cell.empty()) return fault("{} is empty; give a number", column);
  const auto value = parse_number(cell);
  if (!value) return fault("{} is '{:.40}'; write a plain number, with no unit or thousands separator", column, cell);
  if (reads_two_ways(cell) && !table_->is_decimal_mark(cell[cell.find_first_of(".,")])) {
    return two_ways(column, *value);
  }
  if (*value < least || *value > most)
    return fault("{} is {:.40}; it must be from {} to {}", column, cell, least, most);
  return *value;
}

Result<Figure> Row::figure(std::string_view column) const {
  std::optional<Figure> figure = parse_figure(text(column));
  if (!figure)
    return fault("{} is '{:.40}'; write a number, with no unit, and in no currency but US dollars", column,
                 text(column));
  const char mark = figure->doubtful_mark;
  if (mark == 0 || table_->is_decimal_mark(mark)) return *figure;
  if (table_->decimal_marks_ != (mark == ',' ? "." : ",")) return two_ways(column, figure->value);
  return Figure{std::round(figure->value * 1000)};
}

tl::unexpected<Error> Row::two_ways(std::string_view column, double as_fraction) const {
  return fault("{} is '{}', which reads two ways; write {:g} for thousands or {:.4f} for a fraction", column,
               text(column), as_fraction * 1000, as_fraction);
}

Result<uint64_t> Row::whole_number(std::string_view column, uint64_t most) const {
  RM_ASSIGN(const double value, number(column, 0, static_cast<double>(most)));
  if (value != std::floor(value)) return fault("{} is {:.40}; it must be a whole number", column, text(column));
  return static_cast<uint64_t>(value);
}

Result<size_t> Row::choice(std::string_view column, std::initializer_list<std::string_view> words) const {
  const std::string_view cell = text(column);
  if (cell.empty() && table_->column_of(column) >= table_->required_columns_) return 0;
  const auto* found = std::ranges::find(words, as_word(cell));
  if (found == words.end()) return fault("{} is '{:.40}'; it must be one of: {}", column, cell, fmt::join(words, ", "));
  return found - words.begin();
}

std::string_view Row::line_label() const {
  const auto found = table_->line_labels_.find(place_);
  return found != table_->line_labels_.end() ? found->second : std::string_view();
}

size_t Row::line() const { return table_->lines_[place_]; }

tl::unexpected<Error> Row::fault_here(std::string cause) const {
  return fail("{}, line {}: {}", table_->name_, line(), printable(std::move(cause)));
}

TableWriter::TableWriter(const std::vector<std::string_view>& header) {
  for (const std::string_view name : header) text(name);
  end_row();
}

TableWriter& TableWriter::text(std::string_view value) {
  const bool formula = !value.empty() && kFormulaStarts.find(value.front()) != std::string_view::npos;
  const std::string plain = (formula ? "'" : "") + std::string(value);
  if (plain.find_first_of(",;\"\t\r\n ") == std::string::npos) return cell(plain);
  std::string quoted(csv_write(nullptr, 0, plain.data(), plain.size()), '\0');
  csv_write(quoted.data(), quoted.size(), plain.data(), plain.size());
  return cell(quoted);
}

TableWriter& TableWriter::number(double value) { return cell(fmt::format("{}", value)); }
TableWriter& TableWriter::number(double value, int decimals) { return cell(fmt::format("{:.{}f}", value, decimals)); }
TableWriter& TableWriter::whole_number(__uint128_t value) { return cell(fmt::format("{}", value)); }

void TableWriter::end_row() {
  csv_ += '\n';
  row_started_ = false;
}

TableWriter& TableWriter::cell(std::string_view encoded) {
  if (std::exchange(row_started_, true)) csv_ += ',';
  csv_ += encoded;
  return *this;
}

}  // namespace relaymesh::network
