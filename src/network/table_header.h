#pragma once

#include <optional>
#include <set>

#include "network/table.h"

namespace relaymesh::network {

/// Lower case, with underscores for spaces, so that "Price per GB" names `price_per_gb`.
std::string as_word(std::string_view text);

struct Header {
  char delimiter = ',';
  size_t line = 1;
  std::vector<std::string> names;  ///< As the file has them.
  std::vector<std::string> words;
  std::vector<std::string> missing;
};

/// The first row, under any delimiter, that lacks the fewest of the required columns.
Header find_header(std::string_view text, const Columns& columns);

/// The columns of a header that the table does not read. Both arguments outlive it.
class UnknownColumns {
 public:
  UnknownColumns(const Header& header, const Columns& columns);

  /// The cause, if a cell of the row might have changed the answer under another header. An empty column cannot.
  std::optional<std::string> check(const std::vector<std::string>& cells);
  /// Those that held anything, and are not marked as notes.
  [[nodiscard]] std::vector<std::string> ignored() const;

 private:
  [[nodiscard]] bool could_be_money(const std::string& cell) const;
  [[nodiscard]] std::string label(size_t place) const;
  [[nodiscard]] std::string remedy() const;

  const Header& header_;
  const Columns& columns_;
  std::vector<std::string> wanted_;
  std::set<size_t> unused_;
  std::set<size_t> filled_;
};

}  // namespace relaymesh::network
