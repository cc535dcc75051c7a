#include "bank/folders/sending_folder.h"

#include <unistd.h>

#include <boost/json/serialize.hpp>

#include "bank/client/fields.h"
#include "bank/client/file_names.h"
#include "bank/folders/checksum.h"
#include "base/files.h"
#include "io/log.h"

namespace relaymesh::bank {
namespace {

namespace fs = std::filesystem;
namespace json = boost::json;

constexpr size_t kFilesTakenAtOnce = 512;
/// Between the number and the name of a taken file's checksum.
constexpr char kChecksum = '#';
/// The same in an empty note, which says that the file was about to go to `failed`.
constexpr char kFailing = '!';
constexpr size_t kMostSmallFileBytes = 1024 * 1024;

/// Empty if it cannot be read.
std::string text_of(const fs::path& path) {
  return std::string(as_text(read_file(path, kMostSmallFileBytes).value_or(Bytes())));
}

/// The hash in a taken file's checksum. Empty if there is none, as when a run ended while it wrote one.
Result<std::string> noted_hash(const fs::path& checksum, std::string_view name) {
  if (is_absent(checksum)) return "";
  RM_TRY(read_file(checksum, kMostSmallFileBytes));
  return read_checksum(checksum, name).value_or("");
}

/// By the note that 0.3.3 kept in place of a checksum. It says nothing of a copy, which has another inode.
bool was_written_since(const std::string& note, std::string_view name, const FileStamp& now) {
  const std::string whose = fmt::format("{}/{}/", name, now.inode);
  return note.starts_with(whose) && note.ends_with('\n') &&
         note != fmt::format("{}{}/{}\n", whose, now.bytes, now.written_ns);
}

/// False only if the file is gone, or is known to have other bytes. The hash may be empty.
bool may_have_hash(const fs::path& file, const std::string& hash) {
  if (is_absent(file)) return false;
  const Result<Content> content = hash_file(file);
  return hash.empty() || !content || hash == to_hex(content->sha256);
}

/// Some file systems store a move only with both its folders, of which the new one comes first.
Status sync_folders(std::initializer_list<fs::path> folders) {
  for (const fs::path& folder : folders) {
    if (Status synced = sync_folder(folder); !synced && !is_absent(folder)) return synced;
  }
  return {};
}

bool is_same_batch(const fs::path& filed, const json::value& receipt) {
  const json::value other = parse_json(text_of(filed));
  return text_at(other, "/chain") == text_at(receipt, "/chain") &&
         text_at(other, "/sha256") == text_at(receipt, "/sha256");
}

/// As a Unix time. Folders of 0.4.0 left no note, but no file is taken before it is written.
uint64_t earliest_taking(const fs::path& file, const fs::path& note) {
  if (const uint64_t noted = count_at(parse_json(text_of(note)), ""); noted != 0) return noted;
  return std::max<int64_t>(0, stamp_of(file).value_or(FileStamp()).written_ns / 1'000'000'000);
}

}  // namespace

Result<std::unique_ptr<SendingFolder>> SendingFolder::open(fs::path root, std::string peer, DropRules rules) {
  std::unique_ptr<SendingFolder> opened(new SendingFolder(std::move(root), std::move(peer), std::move(rules)));
  RM_TRY(opened->make_folders());
  RM_ASSIGN(const auto files, opened->list_sending());
  RM_TRY(opened->remove_used_markers(files));
  return opened;
}

SendingFolder::SendingFolder(fs::path root, std::string peer, DropRules rules)
    : root_(std::move(root)),
      peer_(std::move(peer)),
      outbox_(folder("outbox"), std::move(rules), private_folder() / "outbox.json"),
      notices_(folder("reasons")),
      places_(root_, peer_) {}

Status SendingFolder::make_folders() const {
  for (const char* stage : {"sending", "outbox", "sent", "receipts", "failed"}) RM_TRY(make_folder(folder(stage)));
  return make_folder(private_folder());
}

Status SendingFolder::take_files_by(const ReadClock& clock) {
  // Its files keep their places before the new ones, and so does one whose checksum alone was taken.
  if (const std::lock_guard lock(mutex_); identity_of_folder(folder("sending")) != identity_) RM_TRY(list_sending());
  RM_ASSIGN(const auto names, outbox_.ready(clock));
  Status taken;
  for (size_t first = 0; taken && first < names.size(); first += kFilesTakenAtOnce) {
    taken = take_group(std::span(names).subspan(first, std::min(kFilesTakenAtOnce, names.size() - first)));
  }
  notices_.post(Notices::Stage::kOutbox, outbox_.waiting());
  const std::lock_guard lock(mutex_);
  outbox_has_found_files_ = outbox_.has_found_files();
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
  if (std::exchange(is_sending_empty_, false))
    std::ignore = write_text(busy_note(), std::to_string(std::time(nullptr)));
  const size_t before = taken_.size();
  Status taken;
  for (size_t i = 0; taken && i < names.size(); ++i) taken = take(names[i]);
  // On NFS, a move that fails may have had its effect.
  if (!taken) identity_.clear();
  if (taken_.size() == before) return taken;
  taken_changed_.notify_one();
  lock.unlock();
  RM_TRY(sync_folders({private_folder(), folder("sending"), outbox_.path()}));
  return taken;
}

Status SendingFolder::take(const std::string& name) {
  const Content content = outbox_.content_of(name);
  const bool is_found = outbox_.is_found(name);
  const auto place = std::ranges::find_if(in_doubt_, [&](const Parcel& file) {
    return file.content.sha256 == content.sha256 && (name == file.name || name == file.path.filename());
  });
  const uint64_t number = place == in_doubt_.end() ? ++last_number_ : place->number;
  const std::string own_name = place == in_doubt_.end() ? name : place->name;
  NumberedFile file{number, kNoIdYet, own_name, folder("sending") / numbered_name(number, own_name, kNoIdYet)};
  std::string why_it_fails;
  if (own_name.size() > kMaxNameBytes) {
    why_it_fails = fmt::format("its name had {} bytes, and the limit is {}", name.size(), kMaxNameBytes);
    file.name = file_name_for(name, kMaxNameBytes);
    RM_ASSIGN(file.path, write_reason(file.name, why_it_fails));
  }
  RM_ASSIGN(const bool moved, outbox_.take(name, file.path, checksum_of(file)));
  if (moved && !why_it_fails.empty()) {
    io::log_error("file_failed", {{"peer", peer_}, {"file", file.name}, {"reason", why_it_fails}});
    return remove_file(checksum_of(file));
  }
  if (moved) taken_[number] = {.content = content, .is_found = is_found};
  if (moved && place != in_doubt_.end()) in_doubt_.erase(place);
  return {};
}

Result<std::vector<NumberedFile>> SendingFolder::list_sending() {
  RM_TRY(make_folder(folder("sending")));
  RM_ASSIGN(const std::string identity, identity_of_folder(folder("sending")));
  RM_ASSIGN(auto files, list_numbered(folder("sending")));
  if (!files.empty()) last_number_ = std::max(last_number_, files.back().number);
  if (identity_of_folder(folder("sending")) != identity)
    return fail("{} went away while it was being read", folder("sending").string());
  RM_TRY(clear_checksums(files));
  RM_TRY(review_places(files));
  identity_ = identity;
  is_sending_empty_ = files.empty();
  return files;
}

Status SendingFolder::clear_checksums(const std::vector<NumberedFile>& files) const {
  const auto notes = list_numbered(private_folder()).value_or(std::vector<NumberedFile>());
  for (const NumberedFile& checksum : notes) {
    if (std::ranges::binary_search(files, checksum.number, {}, &NumberedFile::number)) continue;
    const fs::path untaken = outbox_.path() / checksum.name;
    const auto says_it_failed = [&](const NumberedFile& note) {
      return note.number == checksum.number && note.separator == kFailing;
    };
    if (checksum.separator != kChecksum || std::ranges::any_of(notes, says_it_failed)) {
      // An earlier release's note, or a run ended just after the file's move to `failed`.
    } else if (may_have_hash(untaken, noted_hash(checksum.path, checksum.name).value_or(""))) {
      // A run ended between the moves of the two. Under the other rules it may be these folders' own, and is not
      // needed.
      if (outbox_.rules().rule_for(checksum.name).kind == SendRule::Kind::kChecksum)
        std::ignore = move_file(checksum.path, untaken.string().append(kChecksumSuffix));
    } else {
      const std::string why = fmt::format(
          "{0} was removed from sending/{1} before its receipt came. If the gateway had it, it is delivered all the "
          "same: `relaymesh trace` tells",
          checksum.name, peer_);
      io::log_warning("file_withdrawn", {{"peer", peer_}, {"file", checksum.name}, {"reason", why}});
      RM_TRY(replace_file(folder("reasons") / (checksum.name + std::string(kWithdrawnSuffix)), as_bytes(why + "\n")));
    }
    RM_TRY(remove_file(checksum.path));
  }
  return {};
}

Status SendingFolder::remove_used_markers(const std::vector<NumberedFile>& files) const {
  for (const NumberedFile& file : files) {
    const fs::path path = outbox_.path() / (file.name + std::string(kMarkerSuffix));
    RM_ASSIGN(const auto marker, look_at(path));
    RM_ASSIGN(const auto taken, marker ? look_at(checksum_of(file)) : std::nullopt);
    if (marker && taken && marker->changed_ns <= taken->changed_ns) RM_TRY(remove_file(path));
  }
  return {};
}

Status SendingFolder::review_places(const std::vector<NumberedFile>& files) {
  RM_ASSIGN(auto noted, places_.load());
  std::vector<Parcel> kept;
  for (Parcel& file : noted) {
    const auto is_back_as = [&](const fs::path& name) {
      return may_have_hash(outbox_.path() / name, to_hex(file.content.sha256));
    };
    // In the direction in which the bank moves it.
    const bool is_gone = is_absent(file.path) && !is_back_as(file.path.filename()) && !is_back_as(file.name);
    if (is_gone || std::ranges::binary_search(files, file.number, {}, &NumberedFile::number)) {
      RM_TRY(places_.give_up(file));
    } else {
      last_number_ = std::max(last_number_, file.number);
      kept.push_back(std::move(file));
    }
  }
  in_doubt_ = std::move(kept);
  return {};
}

Result<std::vector<Parcel>> SendingFolder::update(std::vector<Parcel>& queue) {
  std::unique_lock lock(mutex_);
  RM_ASSIGN(auto files, list_sending());
  auto taken = std::exchange(taken_, {});
  expects_found_files_ = outbox_has_found_files_;
  std::vector<Parcel> in_doubt = in_doubt_;
  lock.unlock();
  std::vector<Parcel> before = std::exchange(queue, {});
  for (NumberedFile& file : files) {
    const auto known = std::ranges::lower_bound(before, file.number, {}, &Parcel::number);
    if (known != before.end() && known->path.native() == file.path.native()) {
      queue.push_back(std::move(*known));
    } else if (std::error_code gone; fs::is_regular_file(fs::symlink_status(file.path, gone)) || gone) {
      Parcel& parcel = queue.emplace_back(Parcel{std::move(file)});
      if (!taken.contains(parcel.number)) {
        parcel.found_since = earliest_taking(parcel.path, busy_note());
        parcel.is_unrecorded = is_absent(checksum_of(parcel)) && is_absent(old_note_of(parcel));
      }
      parcel.is_found = !taken.contains(parcel.number) || taken[parcel.number].is_found;
      parcel.content = taken[parcel.number].content;
    }
  }
  return in_doubt;
}

void SendingFolder::await_taken(Duration most) {
  std::unique_lock lock(mutex_);
  taken_changed_.wait_for(lock, most, [this] { return !taken_.empty(); });
}

fs::path SendingFolder::checksum_of(const NumberedFile& file) const {
  return private_folder() / numbered_name(file.number, file.name, kChecksum);
}

fs::path SendingFolder::old_note_of(const NumberedFile& file) const {
  return private_folder() / numbered_name(file.number, "taken");
}

Status SendingFolder::read_again(Parcel& parcel) const {
  RM_ASSIGN(const Content content, hash_file(parcel.path));
  RM_ASSIGN(const std::string noted, noted_hash(checksum_of(parcel), parcel.name));
  if (noted.empty()) {
    const fs::path path = old_note_of(parcel);
    RM_ASSIGN(const Bytes note, is_absent(path) ? Bytes() : read_file(path, kMostSmallFileBytes));
    parcel.is_rewritten |= was_written_since(std::string(as_text(note)), parcel.name, content.stamp) ||
                           (parcel.content.stamp != FileStamp() && parcel.content.sha256 != content.sha256);
  } else {
    parcel.is_rewritten = noted != to_hex(content.sha256);
  }
  parcel.content = content;
  return {};
}

void SendingFolder::check_sent(Instant now) {
  if (now < next_check_of_sent_) return;
  const auto names = names_in(private_folder() / "sent");
  next_check_of_sent_ = now + 1s + std::ssize(names) * 10ms;
  for (const std::string& name : names) {
    const fs::path note = private_folder() / "sent" / name;
    const NumberedFile file{.name = name, .path = folder("sent") / name};
    const Result<Bytes> text = read_file(note, kMostSmallFileBytes);
    const Result<std::optional<FileStamp>> seen = look_at(file.path);
    if (!text || !seen) continue;
    const json::value sent = parse_json(as_text(*text));
    const std::optional<FileStamp>& stamp = *seen;
    const bool has_grown = stamp && has(sent, "/bytes") && stamp->bytes > count_at(sent, "/bytes");
    if (has_grown && !file_as_outgrown(file, count_at(sent, "/bytes"), count_at(sent, "/seq"))) continue;
    if (has_grown || !stamp || count_at(sent, "/until") < static_cast<uint64_t>(std::time(nullptr)))
      ::unlink(note.c_str());
  }
}

Result<bool> SendingFolder::file_as_sent(std::span<const Parcel> files, std::span<const Answer> receipts) const {
  std::vector<fs::path> drafts;
  std::vector<std::string> names;
  WrittenFiles written;
  for (size_t i = 0; i < receipts.size(); ++i) {
    std::string name = numbered_name(count_at(receipts[i].body, "/seq"), files[i].name + ".json");
    if (is_same_batch(folder("receipts") / name, receipts[i].body)) continue;
    names.push_back(std::move(name));
    const fs::path& path = drafts.emplace_back(private_folder() / fmt::format("receipt-{}", drafts.size()));
    RM_ASSIGN(Descriptor draft, open_to_write(path));
    if (!write_all(draft, as_bytes(json::serialize(receipts[i].body) + "\n"))) return cannot("write", path);
    written.add(std::move(draft), path);
    if (written.size() == WrittenFiles::kMostOpen) RM_TRY(written.sync());
  }
  RM_TRY(written.sync());
  for (size_t i = 0; i < drafts.size(); ++i) RM_TRY(move_file(drafts[i], free_path(folder("receipts"), names[i])));
  RM_TRY(sync_folder(folder("receipts")));
  // These are gone for good first, since a checksum with no file in `sending` tells of a withdrawal.
  for (size_t i = 0; i < receipts.size() && !is_absent(files[i].path); ++i) RM_TRY(remove_file(checksum_of(files[i])));
  RM_TRY(sync_folders({private_folder()}));
  for (size_t i = 0; i < receipts.size(); ++i) {
    if (is_absent(files[i].path)) return false;
    RM_TRY(move_to_sent(files[i], count_at(receipts[i].body, "/seq")));
  }
  RM_TRY(sync_folders({folder("sent"), folder("sending"), folder("failed")}));
  return true;
}

Status SendingFolder::move_to_sent(const Parcel& file, uint64_t seq) const {
  const Content& content = file.content;
  if (!content.stamp.has_same_writes(stamp_of(file.path).value_or(FileStamp()))) {
    RM_ASSIGN(const Content now, hash_file(file.path));
    if (now.sha256 != content.sha256) return file_as_outgrown(file, content.stamp.bytes, seq);
  }
  const fs::path kept = free_path(folder("sent"), file.name);
  const fs::path note = private_folder() / "sent" / kept.filename();
  RM_TRY(remove_file(note));
  if (outbox_.rules().rule_for(file.name).kind == SendRule::Kind::kSettle) {
    RM_TRY(make_folder(note.parent_path()));
    const json::value sent{{"bytes", content.stamp.bytes}, {"seq", seq}, {"until", std::time(nullptr) + 24h / 1s}};
    RM_TRY(write_text(note, json::serialize(sent)));
  }
  RM_TRY(move_file(file.path, kept));
  if (file.path.parent_path() == folder("failed")) RM_TRY(remove_file(reason_of(file.path.filename())));
  io::log_info("file_sent", {{"peer", peer_}, {"file", file.name}, {"seq", seq}});
  return {};
}

Status SendingFolder::file_as_outgrown(const NumberedFile& file, uint64_t sent_bytes, uint64_t seq) const {
  return file_as_failed(file, fmt::format("it was written to after it was sent. {} has the {} bytes that it had "
                                          "before, as batch {}, whose receipt is filed",
                                          peer_, sent_bytes, seq));
}

Status SendingFolder::file_as_failed(const NumberedFile& file, std::string_view why) const {
  RM_ASSIGN(const fs::path kept, write_reason(file.name, why));
  return move_to_failed(file, kept, why);
}

Status SendingFolder::file_as_in_doubt(const Parcel& file, std::string_view why) {
  RM_ASSIGN(const fs::path kept, write_reason(file.name, why));
  const std::lock_guard lock(mutex_);
  // So the places are read again before any file is taken.
  identity_.clear();
  RM_TRY(places_.keep(file, kept.filename()));
  return move_to_failed(file, kept, why);
}

Status SendingFolder::give_up_place(const Parcel& file) {
  const std::lock_guard lock(mutex_);
  return places_.give_up(file);
}

Status SendingFolder::move_to_failed(const NumberedFile& file, const fs::path& kept, std::string_view why) const {
  const fs::path note = private_folder() / numbered_name(file.number, "failing", kFailing);
  std::ignore = open_to_write(note);
  const Status moved = move_file(file.path, kept).and_then([&] {
    io::log_error("file_failed", {{"peer", peer_}, {"file", file.name}, {"reason", why}});
    return remove_file(checksum_of(file));
  });
  std::ignore = remove_file(note);
  RM_TRY(moved);
  return sync_folders({private_folder(), folder("failed"), file.path.parent_path()});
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
