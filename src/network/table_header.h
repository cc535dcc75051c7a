#pragma once

#include <optional>
#include <set>

#include "network/table.h"

namespace relaymesh::network {

/// Lower case, with underscores for spaces, so that "Price per GB" names `price_per_gb`.
std::string as_word(std::string_view text);

bool numbers_the_rows(std::string_view header);

struct Header {
  char delimiter = ',';
  size_t line = 1;
  std::vector<std::string> names;  ///< As the file has them.
  std::vector<std::string> words;
  std::vector<std::string> missing;
};

/// The first row, under any delimiter, that has the most of the required columns, and then of the optional ones.
Header find_header(std::string_view text, const Columns& columns);

/// The rows above the header. They are skipped, unless one has the shape of those below, as after a sort.
class Titles {
 public:
  Titles(const Header& header, const Columns& columns);

  void add(size_t line, const std::vector<std::string>& cells);
  /// Takes a row from below the header.
  void learn(const std::vector<std::string>& cells);
  /// The first with several cells that has a figure where rows have them, or all that every row has.
  [[nodiscard]] std::optional<size_t> line_of_data() const;

 private:
  struct Column {
    bool is_required = false;
    bool always_filled = true;
    bool has_numbers = false;
    bool has_words = false;
  };

  std::vector<Column> columns_;
  std::vector<std::pair<size_t, std::vector<std::string>>> titles_;
};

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
