#include "bank/folders/inbox.h"

#include <sstream>

#include "bank/client/file_names.h"
#include "bank/folders/sending_folder.h"
#include "base/files.h"

namespace relaymesh::bank {
namespace {

namespace fs = std::filesystem;
namespace icl = boost::icl;

/// In the private folder. It has a file `FIRST-LAST` for each group of batches, with a name on each line.
constexpr std::string_view kNamesFolder = "names";
constexpr size_t kMostNamesBytes = 1024 * 1024;

bool covers_any(const NumberedFile& record, const SeqSet& batches) {
  const uint64_t last = std::strtoull(record.name.c_str(), nullptr, 10);
  return icl::intersects(batches, SeqSet::interval_type::closed(record.number, last));
}

/// Or what `free_path` makes of it.
bool has_name(std::string_view file, const std::string& name) {
  return file == name ||
         (file.starts_with(name + '.') && file.find_first_not_of("0123456789", name.size() + 1) == std::string::npos);
}

/// Those of the batches that these sorted files match by number alone. Files that 0.3.3 showed have no recorded names.
Result<SeqSet> misnamed(const fs::path& names, const std::vector<NumberedFile>& files, const SeqSet& batches) {
  if (batches.empty() || is_absent(names)) return {};
  SeqSet recorded;
  SeqSet found;
  RM_ASSIGN(const auto records, list_numbered(names));
  for (const NumberedFile& record : records) {
    if (!covers_any(record, batches)) continue;
    const Result<Bytes> text = read_file(record.path, kMostNamesBytes);
    // A command may look just as the folders forget it.
    if (!text && is_absent(record.path)) continue;
    RM_TRY(text);
    std::istringstream lines{std::string(as_text(*text))};
    for (std::string line; std::getline(lines, line);) {
      const NumberedFile shown = parse_numbered(line).value_or(NumberedFile());
      recorded += shown.number;
      const auto first = std::ranges::lower_bound(files, shown.number, {}, &NumberedFile::number);
      for (const NumberedFile& file : std::span(first, files.end())) {
        if (file.number != shown.number) break;
        if (file.separator == '-' && has_name(file.name, shown.name)) found += shown.number;
      }
    }
  }
  return (recorded - found) & batches;
}

}  // namespace

Inbox Inbox::of_hot_folders(const fs::path& root, const std::string& peer) {
  return {root / "inbox" / peer, root / kPrivateFolder / "from" / peer, root / "done" / peer};
}

Result<fs::path> Inbox::record_names(const SeqSet& batches, const std::vector<fs::path>& files) const {
  const std::string span = numbered_name(icl::first(batches), std::to_string(icl::last(batches)));
  // Files that are fetched again may span the same numbers as a group of which they were only a part.
  const fs::path record = free_path(own / kNamesFolder, span);
  std::string text;
  for (const fs::path& file : files) text += (text.empty() ? "" : "\n") + file.filename().string();
  RM_TRY(make_folder(record.parent_path()));
  RM_TRY(write_text(record, text));
  return record;
}

void Inbox::forget_names(const SeqSet& unread) const {
  for (const NumberedFile& record : list_numbered(own / kNamesFolder).value_or(std::vector<NumberedFile>())) {
    if (!covers_any(record, unread)) std::ignore = remove_file(record.path);
  }
}

Result<Inbox::Survey> Inbox::survey(const SeqSet& unread) const {
  Survey survey{.absent = unread};
  SeqSet staged;
  // In the order in which files move, so that none slips between two listings.
  for (const auto& [folder, found] :
       {std::pair(own, &staged), {held(), &survey.held}, {view, &survey.in_view}, {done, &survey.done}}) {
    if (survey.absent.empty() || is_absent(folder)) continue;
    RM_ASSIGN(const auto files, list_numbered(folder));
    for (const NumberedFile& file : files) {
      if ((file.separator != '-' && folder != view) || !icl::contains(survey.absent, file.number)) continue;
      if (survey.in_view.empty() && survey.held.empty() && folder != done) survey.oldest = file.path.filename();
      *found += file.number;
      survey.absent -= file.number;
    }
    if (folder != done) continue;
    RM_ASSIGN(const SeqSet others, misnamed(own / kNamesFolder, files, survey.done));
    survey.done -= others;
    survey.absent += others;
  }
  return survey;
}

Status Inbox::tidy(Cursor& cursor, uint64_t collected, std::time_t now) const {
  constexpr uint64_t kHoursKept = 24;
  const uint64_t hour = now * 1s / 1h;
  auto& marks = cursor.marks_by_hour;
  if (collected > (marks.empty() ? cursor.tidied : marks.rbegin()->second)) marks[hour] = collected;
  if (marks.empty() || marks.begin()->first + kHoursKept >= hour) return {};
  RM_ASSIGN(const auto files, list_numbered(done));
  for (const NumberedFile& file : files) {
    if (file.number > cursor.tidied && file.number <= marks.begin()->second) std::ignore = remove_file(file.path);
  }
  cursor.tidied = std::max(cursor.tidied, marks.extract(marks.begin()).mapped());
  return {};
}

std::vector<std::string> name_files(Client& client, const std::string& peer, const SeqSet& batches, size_t most) {
  std::vector<std::string> names;
  std::vector<Batch> page;
  for (auto seq = icl::elements_begin(batches); seq != icl::elements_end(batches) && names.size() < most; ++seq) {
    if (names.empty() || (!page.empty() && page.back().seq < *seq))
      page = client.list_received(peer, *seq - 1).value_or(Page()).batches;
    const auto batch = std::ranges::find(page, *seq, &Batch::seq);
    names.push_back(numbered_name(*seq, batch != page.end() ? file_name_for(batch->name) : ""));
  }
  return names;
}

}  // namespace relaymesh::bank
