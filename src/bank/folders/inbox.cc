#include "bank/folders/inbox.h"

#include <fmt/ranges.h>

#include <set>

#include "bank/client/file_names.h"
#include "bank/client/volume.h"
#include "bank/folders/sending_folder.h"

namespace relaymesh::bank {
namespace {

namespace fs = std::filesystem;
namespace icl = boost::icl;

constexpr std::string_view kTagPrefix = ".relaymesh-inbox-";

/// Or what `free_path` makes of it.
bool has_name(std::string_view file, const std::string& name) {
  return file == name ||
         (file.starts_with(name + '.') && file.find_first_not_of("0123456789", name.size() + 1) == std::string::npos);
}

bool is_named_after(const Batch& batch, std::string_view file) {
  return has_name(file, file_name_for(batch.name)) || has_name(file, plain_file_name_for(batch.name));
}

bool has_namesake(const std::set<std::string>& names, const NumberedFile& file) {
  const std::string name = file.path.filename();
  // A slash follows a dot.
  return std::any_of(names.lower_bound(name), names.lower_bound(name + '/'),
                     [&](const std::string& other) { return has_name(other, name); });
}

}  // namespace

InboxFolders InboxFolders::of_hot_folders(const fs::path& root, const PeerChannel& peer) {
  const std::string name = peer.label();
  return {root / "inbox" / name, root / kPrivateFolder / "from" / name, root / "done" / name};
}

InboxFolders InboxFolders::of_receive(const fs::path& folder, const PeerChannel& peer) {
  const std::string name = PeerChannel(io::percent_encode(peer.peer), peer.channel).label();
  return {folder, folder / fmt::format("{}{}", kCollectorPrefix, name)};
}

Result<std::string> InboxFolders::identity() const {
  if (is_absent(view)) return "";
  if (has_lasting_identity(view)) return identity_of_folder(view);
  // By a listing, as the files are found, since a share may answer for one name from an older cache.
  RM_ASSIGN(auto tags, list_names(view));
  std::erase_if(tags, [](const std::string& name) { return !name.starts_with(kTagPrefix); });
  std::ranges::sort(tags);
  return fmt::format("{}", fmt::join(tags, "/"));
}

Status InboxFolders::tag() const {
  RM_ASSIGN(const std::string present, identity());
  if (!present.empty()) return {};
  RM_TRY(make_folder(view / fmt::format("{}{}", kTagPrefix, to_hex(Random::from_system().array<8>()))));
  return sync_folder(view);
}

Result<InboxFolders::Survey> InboxFolders::survey(const SeqSet& unread) const {
  const auto began = std::chrono::steady_clock::now();
  Survey survey{.absent = unread};
  SeqSet staged;
  std::set<std::string> names_in_view;
  // In the order in which files move, so that none slips between two listings.
  for (const auto& [folder, found] :
       {std::pair(own, &staged), {held(), &survey.held}, {view, &survey.in_view}, {done, &survey.done}}) {
    if (unread.empty() || is_absent(folder)) continue;
    RM_ASSIGN(const auto files, list_numbered(folder));
    if (folder == done) survey.done_files = files;
    for (const NumberedFile& file : files) {
      if (folder == view) names_in_view.insert(file.path.filename());
      if ((file.separator != '-' && folder != view) || !icl::contains(survey.absent, file.number)) continue;
      if (survey.in_view.empty() && survey.held.empty() && folder != done) survey.oldest = file.path.filename();
      *found += file.number;
      survey.absent -= file.number;
    }
  }
  // An importer may leave a file of the same number in view, such as one that it has unpacked.
  for (const NumberedFile& file : survey.done_files) {
    if (file.separator == '-' && icl::contains(survey.in_view, file.number) && !has_namesake(names_in_view, file))
      survey.done += file.number;
  }
  survey.listing_time = std::chrono::ceil<Duration>(std::chrono::steady_clock::now() - began);
  return survey;
}

Status InboxFolders::tidy(Cursor& cursor, uint64_t collected, std::time_t now) const {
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

Result<Likeness> compare_bytes(const Batch& batch, const fs::path& file) {
  std::error_code fault;
  const fs::file_type type = fs::symlink_status(file, fault).type();
  if (type == fs::file_type::not_found) return Likeness::kAbsent;
  if (!fault && type != fs::file_type::regular) return Likeness::kOther;
  const Result<Content> content = hash_file(file);
  if (!content && is_absent(file)) return Likeness::kAbsent;
  RM_TRY(content);
  return to_hex(content->sha256) == batch.sha256 ? Likeness::kSame : Likeness::kOther;
}

Result<Likeness> compare(const Batch& batch, const NumberedFile& file) {
  if (is_named_after(batch, file.name)) return compare_bytes(batch, file.path);
  return is_absent(file.path) ? Likeness::kAbsent : Likeness::kOther;
}

Result<bool> is_name_of(Client& client, const PeerChannel& peer, uint64_t seq, std::string_view name) {
  RM_ASSIGN(const Page page, client.list_received(peer, seq - 1));
  const auto batch = std::ranges::find(page.batches, seq, &Batch::seq);
  if (batch == page.batches.end()) return fail("the gateway does not list batch {}", seq);
  return is_named_after(*batch, name);
}

std::vector<std::string> name_files(Client& client, const PeerChannel& peer, const SeqSet& batches, size_t most) {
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
