#include "network/record_reader.h"

#include "base/check.h"

namespace relaymesh::network {
namespace {

constexpr size_t kMaxCellsInRow = 16'384;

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

}  // namespace

RecordReader::RecordReader(std::string_view text, char delimiter) : rest_(text) {
  RM_CHECK(csv_init(&parser_, CSV_STRICT | CSV_STRICT_FINI) == 0);
  csv_set_delim(&parser_, static_cast<unsigned char>(delimiter));
  csv_set_space_func(&parser_, [](unsigned char c) { return static_cast<int>(c == ' '); });
  csv_set_blk_size(&parser_, size_t{1} << 20);
}

bool RecordReader::next() {
  while (!rest_.empty()) {
    if (!read_record()) return false;
    while (!cells_.empty() && cells_.back().empty()) cells_.pop_back();
    if (!cells_.empty()) return true;
  }
  return false;
}

bool RecordReader::read_record() {
  cells_.clear();
  complete_ = false;
  first_line_ = lines_read_ + 1;
  std::string_view line = take_line();
  if (line.find_first_not_of(" \r\n") == std::string_view::npos) return true;
  for (;; line = take_line()) {
    const bool parsed = line.empty()
                            ? csv_fini(&parser_, on_cell, on_record, this) == 0
                            : csv_parse(&parser_, line.data(), line.size(), on_cell, on_record, this) == line.size();
    if (!parsed) fault_ = "a quote is misplaced or never closed; quote the whole cell, and double any quote inside it";
    if (!fault_.empty()) return false;
    if (complete_ || line.empty()) return true;
  }
}

std::string_view RecordReader::take_line() {
  size_t end = std::min(rest_.find_first_of("\r\n"), rest_.size());
  end += rest_.substr(end).starts_with("\r\n") ? 2 : 1;
  const std::string_view line = rest_.substr(0, end);
  rest_.remove_prefix(line.size());
  ++lines_read_;
  return line;
}

void RecordReader::on_cell(void* bytes, size_t size, void* self) {
  auto& reader = *static_cast<RecordReader*>(self);
  if (reader.cells_.size() == kMaxCellsInRow) {
    reader.fault_ = "the row has more than 16,384 cells";
  } else {
    reader.cells_.emplace_back(trimmed({static_cast<const char*>(bytes), size}));
  }
}

void RecordReader::on_record(int /*terminator*/, void* self) { static_cast<RecordReader*>(self)->complete_ = true; }

}  // namespace relaymesh::network
