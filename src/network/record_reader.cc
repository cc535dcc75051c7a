#include "network/record_reader.h"

#include <boost/algorithm/string/trim.hpp>

#include "base/check.h"
#include "network/spaces.h"

namespace relaymesh::network {
namespace {

constexpr size_t kMaxCellsInRow = 16'384;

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
    std::string& cell = reader.cells_.emplace_back(with_plain_spaces({static_cast<const char*>(bytes), size}));
    boost::trim_if(cell, [](char c) { return c == ' ' || c == '\t'; });
  }
}

void RecordReader::on_record(int /*terminator*/, void* self) { static_cast<RecordReader*>(self)->complete_ = true; }

}  // namespace relaymesh::network
