#include "gateway/leftovers.h"

#include <boost/json.hpp>
#include <charconv>

#include "base/descriptor.h"
#include "base/files.h"
#include "custody/books.h"

namespace relaymesh::gateway {
namespace {

namespace fs = std::filesystem;
namespace json = boost::json;

constexpr std::string_view kFolder = "leftovers";
constexpr std::string_view kDraft = "draft";
constexpr std::string_view kExtension = ".kept";
constexpr std::string_view kIndex = "index.json";
constexpr size_t kMostIndexBytes = size_t{16} << 30;

/// A batch that could not be read gets an empty file, so that it is listed until the staff drop it.
Status note(const fs::path& folder, const custody::Salvaged& one, json::array& index) {
  const std::string file = one.file.value_or(fmt::format("unreadable-{}", index.size()));
  const std::string more = one.last_seq > one.first_seq ? fmt::format(", through batch {}", one.last_seq) : "";
  index.push_back({{"sent", one.side == custody::Side::kOutbox},
                   {"peer", one.with.peer},
                   {"channel", one.with.channel},
                   {"seq", one.first_seq},
                   {"id", one.label.id},
                   {"name", one.label.name},
                   {"bytes", one.label.bytes},
                   {"sha256", to_hex(one.label.sha256)},
                   {"chain", to_hex(one.chain)},
                   {"had_receipt", one.has_receipt},
                   {"file", file},
                   {"problem", one.file ? "" : one.file.error().message + more}});
  json::object& entry = index.back().as_object();
  if (!one.label.details.more.empty()) entry["more_details"] = to_hex(one.label.details.more);
  if (one.label.fate != custody::Fate::kStored) entry["withdrawn"] = true;
  return one.file ? Status() : replace_file(folder / file, {});
}

Status read_index(const fs::path& folder, std::vector<Leftover>& all) try {
  RM_ASSIGN(const Bytes bytes, read_file(folder / kIndex, kMostIndexBytes));
  const json::value index = json::parse(as_text(bytes));
  /// Of one session's entries so far, even those that have been removed.
  struct Seqs {
    uint64_t first = 0;
    std::map<std::string, uint64_t> by_id;
  };
  std::map<std::tuple<bool, std::string, std::string>, Seqs> sessions;
  for (const json::value& entry : index.as_array()) {
    const auto text = [&](std::string_view key) { return json::value_to<std::string>(entry.at(key)); };
    const auto seq = entry.at("seq").to_number<uint64_t>();
    Seqs& seqs =
        sessions.try_emplace({entry.at("sent").as_bool(), text("peer"), text("channel")}, Seqs{seq}).first->second;
    if (!text("id").empty()) seqs.by_id[text("id")] = seq;
    if (!fs::exists(folder / text("file"))) continue;
    all.push_back({entry.at("sent").as_bool() ? custody::Side::kOutbox : custody::Side::kInbox,
                   {text("peer"), text("channel")},
                   seq,
                   text("id"),
                   text("name"),
                   entry.at("bytes").to_number<uint64_t>(),
                   text("sha256"),
                   text("chain"),
                   entry.at("had_receipt").as_bool(),
                   folder / fs::path(text("file")).filename(),
                   text("problem")});
    if (entry.as_object().contains("more_details")) all.back().details.more = from_hex(text("more_details")).value();
    all.back().first_seq = seqs.first;
    all.back().predecessor_seq = seqs.by_id[all.back().details.stop_terms().value_or(custody::StopTerms()).after];
    all.back().is_withdrawn = entry.as_object().contains("withdrawn");
    // The proof that a batch was stopped is no receipt.
    if (all.back().is_withdrawn) all.back().had_receipt = false;
  }
  return {};
} catch (const std::exception& error) {
  return fail("cannot read {}: {}", (folder / kIndex).string(), error.what());
}

/// A name begins with the folder's place, and a dash. Those of 0.4.0 have none, and come first.
uint64_t place_of(const fs::path& folder) {
  const std::string name = folder.filename().string();
  uint64_t place = 0;
  if (const size_t dash = name.find('-'); dash != std::string::npos) std::from_chars(name.data(), &name[dash], place);
  return place;
}

/// The oldest first.
Result<std::vector<fs::path>> list_folders(const fs::path& parent) {
  RM_ASSIGN(std::vector<fs::path> folders, list_files(parent, kExtension));
  std::ranges::stable_sort(folders, {}, [](const fs::path& folder) {
    std::error_code ignored;
    return std::pair(place_of(folder), fs::last_write_time(folder / kIndex, ignored));
  });
  return folders;
}

Status fill_and_rename(const fs::path& draft, store::Disk& store) {
  json::array index;
  Status noted;
  RM_ASSIGN(const store::DiskPtr to, store::open_directory(draft));
  RM_TRY(custody::salvage(store, *to, [&](const custody::Salvaged& one) {
    if (noted) noted = note(draft, one, index);
  }));
  if (!noted || index.empty()) return noted;
  const std::string text = json::serialize(index);
  RM_TRY(replace_file(draft / kIndex, as_bytes(text)));
  // Named for what it holds, so that a repeat after a crash adds nothing.
  const std::string ending = to_hex(crypto::sha256(as_bytes(text))).substr(0, 32).append(kExtension);
  RM_ASSIGN(const std::vector<fs::path> earlier, list_folders(draft.parent_path()));
  const bool is_new =
      std::ranges::none_of(earlier, [&](const fs::path& one) { return one.string().ends_with(ending); });
  const std::string name = fmt::format("{}-{}", earlier.empty() ? 1 : place_of(earlier.back()) + 1, ending);
  if (is_new && ::rename(draft.c_str(), (draft.parent_path() / name).c_str()) != 0) return cannot("rename", draft);
  return sync_folder(draft.parent_path());
}

}  // namespace

Status keep_leftovers(const fs::path& data_dir, store::Disk& store, bool is_whole) {
  const auto books = custody::Books::load_journal(store, std::make_shared<store::Segments>());
  if (!books && is_whole) return tl::unexpected(books.error());
  if (!books || (*books)->owner().empty()) return {};
  const fs::path draft = data_dir / kFolder / kDraft;
  std::error_code ignored;
  fs::remove_all(draft, ignored);
  const Status kept = fill_and_rename(draft, store);
  fs::remove_all(draft, ignored);
  RM_TRY(kept);
  return sync_folder(data_dir);
}

bool has_leftovers(const fs::path& data_dir) {
  const auto folders = list_files(data_dir / kFolder, kExtension);
  return !folders || !folders->empty();
}

Result<std::vector<Leftover>> list_leftovers(const fs::path& data_dir) {
  std::vector<Leftover> all;
  RM_ASSIGN(const std::vector<fs::path> folders, list_folders(data_dir / kFolder));
  for (const fs::path& folder : folders) RM_TRY(read_index(folder, all));
  std::ranges::stable_sort(all, {}, [](const Leftover& one) { return std::tie(one.side, one.with); });
  return all;
}

Status remove_leftover(const Leftover& leftover) try {
  const fs::path folder = leftover.file.parent_path();
  fs::remove(leftover.file);
  RM_TRY(sync_folder(folder));
  for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
    if (entry.path().filename() != kIndex) return {};
  }
  const fs::path spent = fs::path(folder).replace_extension();
  fs::rename(folder, spent);
  fs::remove_all(spent);
  return {};
} catch (const fs::filesystem_error& error) {
  return fail("cannot remove {}: {}", error.path1().string(), error.code().message());
}

}  // namespace relaymesh::gateway
