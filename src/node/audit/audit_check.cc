#include "node/audit/audit_check.h"

#include <fmt/format.h>

#include <charconv>
#include <istream>
#include <set>

namespace relaymesh::node {
namespace {

constexpr size_t kMostFaults = 100;

/// Zero for a file with no chained line. The line is the first of two that follow each other, if there are such.
uint64_t first_number(std::istream& lines) {
  AuditPlace place;
  for (std::string text; std::getline(lines, text);) {
    const std::optional<ChainedLine> line = ChainedLine::parse(text);
    if (line && place.line > 0 && line->follows(place)) break;
    if (line) place = line->place;
  }
  lines.clear();
  lines.seekg(0);
  return place.line;
}

std::string lines_text(uint64_t first, uint64_t last) {
  return first == last ? fmt::format("line {}", first) : fmt::format("lines {} to {}", first, last);
}

class Checker {
 public:
  explicit Checker(const AuditCheck& check) : check_(check) {
    for (const AuditHead& head : check.heads) {
      end_ = std::max(end_, head.place.line);
      if (head.place.line > 0) earliest_head_ = std::min(earliest_head_, head.place.line);
      if (!head.starts.empty()) start_ = std::max(start_, head.starts.front());
      check_key("the head", head.key);
    }
  }

  void read(const AuditCheck::File& file) {
    uint64_t number = 0;
    for (std::string text; std::getline(*file.lines, text);) {
      where_ = {file.name, ++number};
      const std::optional<ChainedLine> line = ChainedLine::parse(text);
      line ? take(*line) : take_stray(text, file);
    }
    if (file.lines->bad()) fault(file.name, "it cannot be read");
    if (number == 0 && !file.is_current && !file.is_from_elsewhere) emptied_file_ = file.name;
  }

  AuditReport finish() {
    if (place_.line < end_) {
      fault(strays_ > 0 ? first_stray_ : "the end of the log",
            fmt::format("{} of the head cannot be found", lines_text(std::clamp(start_, place_.line + 1, end_), end_)));
    } else if (place_.line == 0) {
      report_.unchained_lines = strays_;
    } else {
      report_.unsigned_lines = strays_ + place_.line - std::min(place_.line, report_.last_signed_line);
    }
    return std::move(report_);
  }

 private:
  /// One file's lines before the chain begins.
  struct EarlierFile {
    std::string where;
    crypto::Digest chain{};
  };

  [[nodiscard]] std::string where() const { return fmt::format("{}:{}", where_.first, where_.second); }

  void fault(std::string_view place, std::string_view what) {
    if (report_.faults.size() < kMostFaults) report_.faults.push_back(fmt::format("{}: {}", place, what));
  }

  void check_key(std::string_view place, const crypto::PublicKey& key) {
    if (!keys_.insert(key).second) return;
    if (const Status fits = check_.check_key(key); !fits) fault(place, fits.error().message);
  }

  void take_stray(std::string_view text, const AuditCheck::File& file) {
    if (strays_++ == 0) first_stray_ = where();
    if (place_.line > 0 || file.is_from_elsewhere) return;
    if (where_.second == 1 || earlier_files_.empty()) earlier_files_.push_back({where()});
    earlier_files_.back().chain = chain_on(earlier_files_.back().chain, text);
  }

  void take(const ChainedLine& line) {
    const uint64_t strays = std::exchange(strays_, 0);
    place_.line == 0 ? check_first(line, strays) : check_next(line, strays);
    check_adoption(line);
    place_ = line.place;
    for (const AuditHead& head : check_.heads) {
      if (head.place.line == place_.line && head.place != place_) fault(where(), "a head has another chain up to here");
    }
    note_declared_losses(line.covered);
    if (!line.key) return;
    check_key(where(), *line.key);
    if (!line.is_signed_for(check_.heads.front().author)) {
      fault(where(), fmt::format("the signature does not match, so something was changed in {}",
                                 lines_text(std::min(report_.last_signed_line + 1, place_.line), place_.line)));
    }
    report_.last_signed_line = place_.line;
  }

  void check_first(const ChainedLine& line, uint64_t strays) {
    report_.first_line = line.place.line;
    if (line.place.line == 1) {
      report_.unchained_lines = std::exchange(strays, 0);
      check_start_of_file(line);
    } else {
      earlier_files_.clear();
    }
    if (strays > 0) {
      fault(first_stray_, "the line was changed or added");
    } else if (line.place.line > start_) {
      fault(where(), fmt::format("{} cannot be found before it", lines_text(start_, line.place.line - 1)));
    } else if (line.place.line > earliest_head_) {
      fault(where(), fmt::format("line {} of a head cannot be found before it. If that was rotated away, name the "
                                 "copies of the files since then",
                                 earliest_head_));
    } else if (!line.follows({line.place.line - 1, line.after.value_or(crypto::Digest())})) {
      fault(where(), "the line was changed, or those before it in its file were removed");
    }
  }

  void check_start_of_file(const ChainedLine& first) {
    if (first.after && where_.second > 1)
      return fault(fmt::format("{}:1", where_.first), "the line was put before the first");
    if (!first.after && where_.second == 1) fault(where(), "the lines before it in its file were removed");
  }

  void check_adoption(const ChainedLine& line) {
    std::optional<std::multiset<std::string>> unseen = line.adopted();
    if (!unseen) return;
    std::erase_if(earlier_files_, [&, &chains = *unseen](const EarlierFile& file) {
      if (chains.extract(to_hex(file.chain))) return false;
      fault(file.where, "of this file's lines in the form of 0.3.3, one was changed, added or removed");
      return true;
    });
    if (!unseen->empty() && !emptied_file_.empty()) fault(std::exchange(emptied_file_, ""), "its lines were removed");
  }

  void check_next(const ChainedLine& line, uint64_t strays) {
    if (strays > 0) fault(first_stray_, "the line was changed or added");
    if (line.place.line <= place_.line) {
      fault(where(),
            fmt::format("line {} comes after line {}: it was moved or repeated", line.place.line, place_.line));
    } else if (line.place.line - place_.line - 1 > strays) {
      fault(where(), fmt::format("{} cannot be found before it", lines_text(place_.line + 1, line.place.line - 1)));
    } else if (line.place.line == place_.line + 1 && !line.follows(place_)) {
      fault(where(), "the line was changed");
    }
  }

  void note_declared_losses(std::string_view text) {
    static const std::string lost_head = fmt::format(R"("action":"{}")", kLostHeadAction);
    static const std::string lost_lines = fmt::format(R"("action":"{}")", kLostLinesAction);
    constexpr std::string_view kDetail = R"("detail":")";
    if (text.find(lost_head) != std::string_view::npos)
      fault(where(), "the role started with no head, so lines may have been removed before this one");
    if (text.find(lost_lines) == std::string_view::npos || text.find(kDetail) == std::string_view::npos) return;
    uint64_t count = 0;
    std::from_chars(text.data() + text.find(kDetail) + kDetail.size(), text.end(), count);
    report_.lost_lines += count;
  }

  const AuditCheck& check_;
  AuditReport report_;
  /// The heads say that the files have every line from the one to the other.
  uint64_t start_ = 1;
  uint64_t end_ = 0;
  /// Whoever has the key can say that any lines were rotated away, so each head's own line must be seen.
  uint64_t earliest_head_ = UINT64_MAX;
  std::vector<EarlierFile> earlier_files_;
  std::string emptied_file_;
  AuditPlace place_;
  std::pair<std::string_view, uint64_t> where_;
  /// Lines with no chain since the last that has one.
  uint64_t strays_ = 0;
  std::string first_stray_;
  std::set<crypto::PublicKey> keys_;
};

}  // namespace

AuditReport check_audit_log(AuditCheck check) {
  std::multimap<uint64_t, const AuditCheck::File*> in_order;
  for (const AuditCheck::File& file : check.files) in_order.emplace(first_number(*file.lines), &file);
  Checker checker(check);
  for (const auto& [number, file] : in_order) checker.read(*file);
  return checker.finish();
}

}  // namespace relaymesh::node
