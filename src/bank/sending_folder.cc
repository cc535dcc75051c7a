#include "bank/sending_folder.h"

#include <unistd.h>

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>

#include "bank/fields.h"
#include "bank/file_names.h"
#include "base/files.h"
#include "io/log.h"

namespace relaymesh::bank {
namespace {

namespace fs = std::filesystem;
namespace json = boost::json;

constexpr size_t kFilesInGroup = 512;
constexpr size_t kMostSmallFileBytes = 1024 * 1024;

/// Empty if it cannot be read.
std::string text_of(const fs::path& path) {
  return std::string(as_text(read_file(path, kMostSmallFileBytes).value_or(Bytes())));
}

bool is_same_batch(const fs::path& filed, const json::value& receipt) {
  json::error_code not_json;
  const json::value other = json::parse(text_of(filed), not_json);
  return text_at(other, "/chain") == text_at(receipt, "/chain") &&
         text_at(other, "/sha256") == text_at(receipt, "/sha256");
}

/// A copy of the file has another inode, and perhaps another time, with no write.
std::string whose_note(const std::string& name, const FileStamp& stamp) {
  return fmt::format("{}/{}/", name, stamp.inode);
}
std::string note_text(const std::string& name, const FileStamp& stamp) {
  return fmt::format("{}{}/{}\n", whose_note(name, stamp), stamp.bytes, stamp.written_ns);
}

}  // namespace

Result<std::unique_ptr<SendingFolder>> SendingFolder::open(RenameWatch& watch, fs::path root, std::string peer,
                                                           DropRules rules) {
  std::unique_ptr<SendingFolder> opened(new SendingFolder(watch, std::move(root), std::move(peer), rules));
  RM_TRY(opened->make_folders());
  RM_TRY(watch.watch(opened->outbox_.path()));
  RM_ASSIGN(const auto files, opened->list_sending());
  for (const NumberedFile& file : files) opened->outbox_.remove_spent_marker(file.name);
  return opened;
}

SendingFolder::SendingFolder(RenameWatch& watch, fs::path root, std::string peer, DropRules rules)
    : root_(std::move(root)),
      peer_(std::move(peer)),
      outbox_(watch, folder("outbox"), rules),
      notices_(folder("reasons")) {}

Status SendingFolder::make_folders() const {
  for (const char* stage : {"sending", "sent", "receipts", "failed"}) RM_TRY(make_folder(folder(stage)));
  return make_folder(private_folder());
}

Status SendingFolder::take_files(Instant now) {
  RM_ASSIGN(const auto names, outbox_.complete(now));
  Status taken;
  for (size_t first = 0; taken && first < names.size(); first += kFilesInGroup) {
    taken = take_group(std::span(names).subspan(first, std::min(kFilesInGroup, names.size() - first)));
  }
  notices_.post(Notices::Stage::kOutbox, outbox_.waiting(now));
  return taken;
}

Status SendingFolder::take_group(std::span<const std::string> names) {
  RM_TRY(make_folders());
  // Or a loss of power could leave half a file where only whole ones are.
  std::vector<fs::path> paths;
  for (const std::string& name : names) {
    if (may_read(outbox_.path() / name)) paths.push_back(outbox_.path() / name);
  }
  RM_TRY(sync_files(paths));

  std::unique_lock lock(mutex_);
  // Its files keep their places before the new ones.
  if (is_other_folder()) {
    is_in_doubt_ = true;
    RM_TRY(list_sending());
  }
  const size_t before = taken_.size();
  Status taken;
  for (size_t i = 0; taken && i < names.size(); ++i) taken = take(names[i]);
  // On NFS, a move that fails may have had its effect.
  if (!taken) is_in_doubt_ = true;
  if (taken_.size() == before) return taken;
  taken_changed_.notify_one();
  lock.unlock();
  RM_TRY(sync_folder(folder("sending")));
  return taken;
}

Status SendingFolder::take(const std::string& name) {
  if (name.size() > kMaxNameBytes) {
    const std::string why = fmt::format("its name had {} bytes, and the limit is {}", name.size(), kMaxNameBytes);
    RM_ASSIGN(const fs::path kept, write_reason(file_name_for(name, kMaxNameBytes), why));
    RM_ASSIGN(const bool moved, outbox_.take(name, kept));
    if (moved) io::log_error("file_failed", {{"peer", peer_}, {"file", kept.filename().string()}, {"reason", why}});
    return {};
  }
  const uint64_t number = ++last_number_;
  NumberedFile file{number, kNoIdYet, name, folder("sending") / numbered_name(number, name, kNoIdYet)};
  if (const Result<Descriptor> note = open_to_write(note_of(file.number))) {
    write_all(*note, as_bytes(note_text(name, outbox_.stamp(name))));
  }
  const Result<bool> moved = outbox_.take(name, file.path);
  if (!moved || !*moved) forget(file);
  RM_TRY(moved);
  if (*moved) {
    taken_.push_back(std::move(file));
  } else {
    --last_number_;
  }
  return {};
}

bool SendingFolder::is_other_folder() const {
  const Result<FolderStamp> stamp = stamp_of_folder(folder("sending"));
  return !stamp || stamp->identity != identity_;
}

Result<std::vector<NumberedFile>> SendingFolder::list_sending() {
  RM_TRY(make_folder(folder("sending")));
  RM_ASSIGN(const FolderStamp before, stamp_of_folder(folder("sending")));
  RM_ASSIGN(auto listed, list_numbered(folder("sending")));
  std::vector<NumberedFile> files;
  for (NumberedFile& file : listed) {
    last_number_ = std::max(last_number_, file.number);
    RM_ASSIGN(const std::optional<FileStamp> stamp, look_at(file.path));
    if (stamp) files.push_back(std::move(file));
  }
  identity_ = before.identity;
  if (is_other_folder()) return fail("{} went away while it was being read", folder("sending").string());
  return files;
}

Result<SendingFolder::Taken> SendingFolder::fetch_taken(bool all) {
  const std::lock_guard lock(mutex_);
  is_in_doubt_ = is_in_doubt_ || all || is_other_folder();
  Taken taken{is_in_doubt_, std::exchange(taken_, {})};
  if (is_in_doubt_) {
    RM_ASSIGN(taken.files, list_sending());
  }
  is_in_doubt_ = false;
  return taken;
}

void SendingFolder::await_taken(Duration most) {
  std::unique_lock lock(mutex_);
  taken_changed_.wait_for(lock, most, [this] { return !taken_.empty(); });
}

fs::path SendingFolder::note_of(uint64_t number) const { return private_folder() / numbered_name(number, "taken"); }

bool SendingFolder::was_written_since_taken(const NumberedFile& file, const FileStamp& now) const {
  const std::string note = text_of(note_of(file.number));
  return note.starts_with(whose_note(file.name, now)) && note.ends_with('\n') && note != note_text(file.name, now);
}

void SendingFolder::forget(const NumberedFile& file) const { ::unlink(note_of(file.number).c_str()); }

Status SendingFolder::file_receipts(std::span<const json::value> receipts, std::span<const NumberedFile> files) const {
  std::vector<fs::path> drafts;
  std::vector<std::string> names;
  for (size_t i = 0; i < receipts.size(); ++i) {
    std::string name = numbered_name(count_at(receipts[i], "/seq"), files[i].name + ".json");
    if (is_same_batch(folder("receipts") / name, receipts[i])) continue;
    names.push_back(std::move(name));
    const fs::path& path = drafts.emplace_back(private_folder() / fmt::format("receipt-{}", drafts.size()));
    RM_ASSIGN(const Descriptor file, open_to_write(path));
    if (!write_all(file, as_bytes(json::serialize(receipts[i]) + "\n"))) return cannot("write", path);
  }
  RM_TRY(sync_files(drafts));
  for (size_t i = 0; i < drafts.size(); ++i) RM_TRY(move_file(drafts[i], free_path(folder("receipts"), names[i])));
  return sync_folder(folder("receipts"));
}

Status SendingFolder::file_as_sent(const NumberedFile& file, uint64_t seq) const {
  RM_TRY(move_file(file.path, free_path(folder("sent"), file.name)));
  forget(file);
  io::log_info("file_sent", {{"peer", peer_}, {"file", file.name}, {"seq", seq}});
  return {};
}

Status SendingFolder::file_as_failed(const NumberedFile& file, std::string_view why) const {
  RM_ASSIGN(const fs::path kept, write_reason(file.name, why));
  RM_TRY(move_file(file.path, kept));
  forget(file);
  io::log_error("file_failed", {{"peer", peer_}, {"file", file.name}, {"reason", why}});
  return {};
}

fs::path SendingFolder::reason_of(const std::string& name) const { return folder("reasons") / (name + ".txt"); }

Result<fs::path> SendingFolder::write_reason(const std::string& name, std::string_view why) const {
  const std::string text = fmt::format("{}\n", why);
  // An earlier file's reason outlives its place in `failed`, and `NAME.waiting.txt` is a notice.
  fs::path kept = free_path(folder("failed"), name, [&](const std::string& copy) {
    return copy.ends_with(".waiting") || (stamp_of(reason_of(copy)) && text_of(reason_of(copy)) != text);
  });
  const fs::path reason = reason_of(kept.filename());
  if (text_of(reason) != text) RM_TRY(replace_file(reason, as_bytes(text)));
  return kept;
}

}  // namespace relaymesh::bank
