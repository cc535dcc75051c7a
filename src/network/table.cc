#include "network/table.h"

#include <csv.h>
#include <fmt/format.h>

#include <algorithm>
#include <boost/locale/utf.hpp>
#include <charconv>
#include <cmath>
#include <optional>

#include "base/check.h"
#include "base/files.h"

namespace relaymesh::network {
namespace {

constexpr size_t kMaxRowsAboveHeader = 20;
constexpr size_t kMaxCellsInRow = 16'384;
constexpr std::string_view kFormulaStarts = "=+-@\t\r'";

std::string_view trimmed(std::string_view text) {
  constexpr std::string_view kNoBreakSpace = "\xc2\xa0";
  for (size_t before = 0; before != text.size();) {
    before = text.size();
    text.remove_prefix(std::min(text.find_first_not_of(" \t"), text.size()));
    text = text.substr(0, text.find_last_not_of(" \t") + 1);
    if (text.starts_with(kNoBreakSpace)) text.remove_prefix(kNoBreakSpace.size());
    if (text.ends_with(kNoBreakSpace)) text.remove_suffix(kNoBreakSpace.size());
  }
  return text;
}

/// Lower case, with underscores for spaces, so that "Price per GB" names `price_per_gb`.
std::string as_word(std::string_view text) {
  std::string word(text);
  for (char& c : word) c = c == ' ' ? '_' : static_cast<char>(std::tolower(static_cast<unsigned char>(c)));
  return word;
}

/// Feeds libcsv one line at a time, since it does not count lines itself.
class RecordReader {
 public:
  RecordReader(std::string_view text, char delimiter) : rest_(text) {
    RM_CHECK(csv_init(&parser_, CSV_STRICT | CSV_STRICT_FINI) == 0);
    csv_set_delim(&parser_, static_cast<unsigned char>(delimiter));
    csv_set_space_func(&parser_, [](unsigned char c) { return static_cast<int>(c == ' '); });
    csv_set_blk_size(&parser_, size_t{1} << 20);
  }
  RecordReader(const RecordReader&) = delete;
  RecordReader& operator=(const RecordReader&) = delete;
  ~RecordReader() { csv_free(&parser_); }

  /// Moves to the next record that holds any text. False at the end, or at a fault.
  bool next() {
    while (!rest_.empty()) {
      if (!read_record()) return false;
      while (!cells_.empty() && cells_.back().empty()) cells_.pop_back();
      if (!cells_.empty()) return true;
    }
    return false;
  }

  [[nodiscard]] const std::vector<std::string>& cells() const { return cells_; }
  [[nodiscard]] size_t line() const { return first_line_; }
  [[nodiscard]] std::string_view fault() const { return fault_; }

 private:
  bool read_record() {
    cells_.clear();
    complete_ = false;
    first_line_ = lines_read_ + 1;
    std::string_view line = take_line();
    if (line.find_first_not_of(" \r\n") == std::string_view::npos) return true;
    for (;; line = take_line()) {
      const bool parsed = line.empty()
                              ? csv_fini(&parser_, on_cell, on_record, this) == 0
                              : csv_parse(&parser_, line.data(), line.size(), on_cell, on_record, this) == line.size();
      if (!parsed)
        fault_ = "a quote is misplaced or never closed; quote the whole cell, and double any quote inside it";
      if (!fault_.empty()) return false;
      if (complete_ || line.empty()) return true;
    }
  }

  std::string_view take_line() {
    size_t end = std::min(rest_.find_first_of("\r\n"), rest_.size());
    end += rest_.substr(end).starts_with("\r\n") ? 2 : 1;
    const std::string_view line = rest_.substr(0, end);
    rest_.remove_prefix(line.size());
    ++lines_read_;
    return line;
  }

  static void on_cell(void* bytes, size_t size, void* self) {
    auto& reader = *static_cast<RecordReader*>(self);
    if (reader.cells_.size() == kMaxCellsInRow) {
      reader.fault_ = "the row has more than 16,384 cells";
    } else {
      reader.cells_.emplace_back(trimmed({static_cast<const char*>(bytes), size}));
    }
  }
  static void on_record(int /*terminator*/, void* self) { static_cast<RecordReader*>(self)->complete_ = true; }

  csv_parser parser_{};
  std::string_view rest_;
  std::vector<std::string> cells_;
  size_t lines_read_ = 0;
  size_t first_line_ = 0;
  bool complete_ = false;
  std::string_view fault_;
};

struct Header {
  char delimiter = ',';
  size_t line = 1;
  std::vector<std::string> words;
  std::vector<std::string> missing;
};

/// The first row, under any delimiter, that lacks the fewest of the required columns.
Header find_header(std::string_view text, const std::vector<std::string>& required) {
  Header best{.missing = required};
  for (const char delimiter : {',', ';', '\t'}) {
    RecordReader reader(text, delimiter);
    for (size_t row = 0; row <= kMaxRowsAboveHeader && !best.missing.empty() && reader.next(); ++row) {
      Header header{.delimiter = delimiter, .line = reader.line()};
      std::ranges::transform(reader.cells(), std::back_inserter(header.words), as_word);
      std::ranges::copy_if(required, std::back_inserter(header.missing),
                           [&](const std::string& name) { return std::ranges::count(header.words, name) == 0; });
      if (header.missing.size() < best.missing.size()) best = std::move(header);
    }
  }
  return best;
}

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

std::optional<double> parse_number(std::string_view text) {
  std::string digits(text.substr(text.starts_with('+') ? 1 : 0));
  std::ranges::replace(digits, ',', '.');
  double value = 0;
  const char* end = digits.data() + digits.size();
  const auto [stop, error] = std::from_chars(digits.data(), end, value);
  return error == std::errc() && stop == end && std::isfinite(value) ? std::optional(value) : std::nullopt;
}

/// "1,250" and "1.250" are a fraction in one country and over a thousand in the next.
bool could_group_thousands(std::string_view number, size_t mark) {
  return mark >= 1 && mark <= 3 && number.size() == mark + 4 && number.front() != '0';
}

}  // namespace

Table::Table(std::string name, const Columns& columns)
    : name_(std::move(name)), columns_(columns.required), required_columns_(columns.required.size()) {
  columns_.insert(columns_.end(), columns.optional.begin(), columns.optional.end());
}

Result<Table> Table::read(const std::filesystem::path& path, const Columns& columns) {
  RM_ASSIGN(const Bytes bytes, read_file(path, kMaxTableBytes));
  return parse(path.string(), as_text(bytes), columns);
}

Result<Table> Table::parse(std::string name, std::string_view text, const Columns& columns) {
  if (text.starts_with("\xef\xbb\xbf")) text.remove_prefix(3);
  RM_TRY(check_utf8(name, text));
  const Header header = find_header(text, columns.required);
  if (header.words.empty()) {
    return fail("{} has no header; its first row must name the columns {}", name, fmt::join(columns.required, ","));
  }
  if (!header.missing.empty()) {
    return fail("{}, line {}: the header has no column named {}; it needs {}", name, header.line,
                fmt::join(header.missing, " or "), fmt::join(columns.required, ","));
  }
  Table table(std::move(name), columns);
  if (header.delimiter == ',') table.decimal_marks_ = ".";
  std::vector<size_t> places;
  for (const std::string& column : table.columns_) {
    if (std::ranges::count(header.words, column) > 1) {
      return fail("{}, line {}: two columns are named {}; remove one", table.name_, header.line, column);
    }
    places.push_back(std::ranges::find(header.words, column) - header.words.begin());
  }

  RecordReader reader(text, header.delimiter);
  while (reader.next()) {
    if (reader.line() <= header.line) continue;
    const std::vector<std::string>& cells = reader.cells();
    if (cells.size() > header.words.size()) {
      return fail("{}, line {}: {} cells under a header of {}; quote any cell that holds a '{}'", table.name_,
                  reader.line(), cells.size(), header.words.size(), header.delimiter);
    }
    if (table.size() == columns.most_rows)
      return fail("{} is over the limit of {} rows", table.name_, columns.most_rows);
    table.lines_.push_back(reader.line());
    for (const size_t place : places) table.add_cell(place < cells.size() ? cells[place] : std::string_view());
  }
  if (!reader.fault().empty()) return fail("{}, line {}: {}", table.name_, reader.line(), reader.fault());
  return table;
}

void Table::add_cell(std::string_view text) {
  if (text.size() > 1 && text[0] == '\'' && kFormulaStarts.find(text[1]) != std::string_view::npos) {
    text.remove_prefix(1);
  }
  cell_text_ += text;
  cell_starts_.push_back(cell_text_.size());
  const size_t mark = text.find_first_of(".,");
  if (mark != std::string_view::npos && decimal_marks_.find(text[mark]) == std::string::npos &&
      !could_group_thousands(text, mark) && parse_number(text)) {
    decimal_marks_ += text[mark];
  }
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
  const size_t mark = cell.find_first_of(".,");
  if (mark != std::string_view::npos && could_group_thousands(cell, mark) &&
      table_->decimal_marks_ != cell.substr(mark, 1)) {
    return fault("{} is '{}', which reads two ways; write {:g} for thousands or {}0 for a fraction", column, cell,
                 *value * 1000, cell);
  }
  if (*value < least || *value > most)
    return fault("{} is {:.40}; it must be from {} to {}", column, cell, least, most);
  return *value;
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

size_t Row::line() const { return table_->lines_[place_]; }

tl::unexpected<Error> Row::fault_here(std::string cause) const {
  std::ranges::replace_if(
      cause, [](unsigned char c) { return std::iscntrl(c) != 0; }, '?');
  return fail("{}, line {}: {}", table_->name_, line(), cause);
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
TableWriter& TableWriter::whole_number(uint64_t value) { return cell(std::to_string(value)); }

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
