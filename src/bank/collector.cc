#include "bank/collector.h"

#include <unistd.h>

#include "bank/file_names.h"
#include "io/log.h"

namespace relaymesh::bank {
namespace {

namespace fs = std::filesystem;
namespace icl = boost::icl;

constexpr std::string_view kCursorFile = "cursor.json";
constexpr char kDraft = '_';
/// A group shares its syncs, and none of it is shown until all of it has come.
constexpr size_t kFilesInGroup = 512;
constexpr uint64_t kBytesInGroup = 64 * 1024 * 1024;
/// Their sizes are not known beforehand.
constexpr size_t kFilesInRefill = 32;

bool have_same_bytes(const fs::path& a, const fs::path& b) {
  const Result<Content> first = hash_file(a);
  return first &&
         hash_file(b).map([&](const Content& second) { return second.sha256 == first->sha256; }).value_or(false);
}

}  // namespace

Result<Collector> Collector::open(Client& client, std::string peer, fs::path folder, fs::path private_folder,
                                  Collected when) {
  RM_TRY(make_folder(folder));
  RM_ASSIGN(Descriptor lock, lock_folder(private_folder));
  return Collector(client, std::move(peer), std::move(folder), std::move(private_folder), when, std::move(lock));
}

Collector::Collector(Client& client, std::string peer, fs::path folder, fs::path private_folder, Collected when,
                     Descriptor lock)
    : client_(client),
      peer_(std::move(peer)),
      folder_(std::move(folder)),
      private_folder_(std::move(private_folder)),
      when_(when),
      lock_(std::move(lock)) {}

Result<std::vector<fs::path>> Collector::collect(Duration wait, const Progress& progress) {
  std::vector<fs::path> shown;
  RM_TRY(prepare(shown));
  if (!shown.empty()) return shown;

  Cursor next = cursor_;
  std::vector<NumberedFile> staged;
  if (!next.missing.empty()) {
    RM_TRY(refill(next, staged));
    RM_TRY(commit(std::move(next), staged));
    RM_TRY(show_staged(shown));
    return shown;
  }
  const Result<Answer> answer = fetch_new(wait, progress, next, staged);
  if (!staged.empty()) {
    RM_TRY(commit(std::move(next), staged));
    RM_TRY(show_staged(shown));
  }
  // The gateway may come back with an older mark.
  if (!answer || !answer->succeeded()) reported_seq_ = 0;
  RM_TRY(answer);
  // The way out of a fork is to remove the cursor.
  if (answer->code() == "forked") knows_cursor_ = false;
  // A gateway that is catching up may need the room.
  const Status reported = answer->succeeded() || answer->code() == "catching_up" ? report_collected() : Status();
  if (!answer->succeeded()) return answer->refusal();
  if (shown.empty()) RM_TRY(reported);
  return shown;
}

Status Collector::prepare(std::vector<fs::path>& shown) {
  RM_TRY(make_folder(folder_));
  RM_TRY(keep_locked(private_folder_, lock_));
  const fs::path path = private_folder_ / kCursorFile;
  if (!knows_cursor_) {
    RM_ASSIGN(const std::optional<Cursor> saved, load_cursor(path));
    if (saved) {
      cursor_ = *saved;
    } else {
      RM_ASSIGN(const Page first, client_.list_received(peer_, 0));
      // A gateway that is catching up may yet take back a mark that lies past its batches. It refuses this until then.
      RM_ASSIGN(const Page inbox, client_.list_received(peer_, first.collected_through));
      // Files staged under an earlier cursor, which someone has removed, are fetched again.
      RM_ASSIGN(const auto staged, list_numbered(private_folder_));
      for (const NumberedFile& file : staged) ::unlink(file.path.c_str());
      cursor_ = {.seq = inbox.collected_through};
    }
    if (cursor_.folder.empty()) cursor_.folder = stamp_of_folder(folder_).value_or(FolderStamp()).identity;
    knows_cursor_ = true;
  }
  if (!stamp_of(path)) RM_TRY(save_cursor(path, cursor_));
  return show_staged(shown);
}

Download Collector::download_of(uint64_t seq, std::string previous_chain) const {
  return {peer_, seq, std::move(previous_chain), private_folder_ / numbered_name(seq, "draft", kDraft)};
}

Status Collector::refill(Cursor& next, std::vector<NumberedFile>& staged) {
  std::vector<Download> downloads;
  for (auto seq = icl::elements_begin(next.missing);
       seq != icl::elements_end(next.missing) && downloads.size() < kFilesInRefill; ++seq) {
    downloads.push_back(download_of(*seq, ""));
  }
  const auto outcomes = client_.download(downloads);
  for (size_t i = 0; i < outcomes.size(); ++i) {
    RM_ASSIGN(const Downloaded done, Result<Downloaded>(outcomes[i]));
    if (done.answer.status == 200) {
      RM_TRY(stage(done.batch, next, staged));
    } else if (done.answer.code() == "expired") {
      io::log_error("file_not_refilled", {{"peer", peer_}, {"reason", done.answer.refusal().value().message}});
    } else {
      return done.answer.succeeded() ? fail("the gateway no longer has batch {}", downloads[i].seq)
                                     : done.answer.refusal();
    }
    next.missing -= downloads[i].seq;
  }
  return {};
}

Result<Answer> Collector::fetch_new(Duration wait, const Progress& progress, Cursor& next,
                                    std::vector<NumberedFile>& staged) {
  Download first = download_of(next.seq + 1, next.chain);
  first.wait = wait;
  first.progress = progress;
  RM_ASSIGN(const Downloaded done, std::move(client_.download({&first, 1}).front()));
  if (done.answer.status != 200) return done.answer;
  RM_TRY(stage(done.batch, next, staged));

  // A later fault ends the group early, and comes up again at the start of the next.
  std::vector<Download> downloads;
  uint64_t bytes = done.batch.bytes;
  std::string chain = next.chain;
  for (const Batch& batch : client_.list_received(peer_, next.seq).value_or(Page()).batches) {
    bytes += batch.bytes;
    if (bytes > kBytesInGroup || downloads.size() == kFilesInGroup || batch.seq != next.seq + downloads.size() + 1)
      break;
    downloads.push_back(download_of(batch.seq, std::exchange(chain, batch.chain)));
  }
  const auto outcomes = client_.download(downloads);
  for (size_t i = 0; i < outcomes.size(); ++i) {
    const bool follows = outcomes[i] && outcomes[i]->answer.status == 200 && downloads[i].previous_chain == next.chain;
    if (!follows || !stage(outcomes[i]->batch, next, staged)) break;
  }
  return done.answer;
}

Status Collector::stage(const Batch& batch, Cursor& next, std::vector<NumberedFile>& staged) const {
  fs::path path = private_folder_ / numbered_name(batch.seq, file_name_for(batch.name));
  RM_TRY(move_file(download_of(batch.seq, "").file, path));
  staged.push_back({.number = batch.seq, .path = std::move(path)});
  if (when_ == Collected::kOnceRemoved) next.unread += batch.seq;
  if (batch.seq > next.seq) std::tie(next.seq, next.chain) = std::pair(batch.seq, batch.chain);
  return {};
}

Status Collector::commit(Cursor next, const std::vector<NumberedFile>& staged) {
  std::vector<fs::path> paths;
  paths.reserve(staged.size());
  for (const NumberedFile& file : staged) paths.push_back(file.path);
  RM_TRY(sync_files(paths));
  RM_TRY(sync_folder(private_folder_));
  // After a failure the file may hold either cursor.
  knows_cursor_ = false;
  RM_TRY(save_cursor(private_folder_ / kCursorFile, next));
  cursor_ = std::move(next);
  knows_cursor_ = true;
  for (const NumberedFile& file : staged) unshown_ += file.number;
  return {};
}

Status Collector::show_staged(std::vector<fs::path>& shown) {
  RM_TRY(make_folder(folder_));
  RM_ASSIGN(const auto staged, list_numbered(private_folder_));
  for (const NumberedFile& file : staged) {
    const fs::path named = folder_ / file.path.filename();
    const bool is_shown = file.separator != kDraft && !cursor_.wants(file.number);
    const fs::path free = is_shown ? free_path(folder_, file.path.filename()) : named;
    // It is there already if the cursor was lost and the folder was not.
    if (is_shown && (free == named || !have_same_bytes(file.path, named))) {
      RM_TRY(move_file(file.path, free));
      shown.push_back(free);
    } else if (::unlink(file.path.c_str()) != 0) {
      return cannot("remove", file.path);
    }
    unshown_ -= file.number;
  }
  if (!unshown_.empty()) {
    // The private folder was tidied away with them in it.
    cursor_.missing += unshown_;
    cursor_.unread -= std::exchange(unshown_, {});
    RM_TRY(commit(cursor_, {}));
  }
  return shown.empty() ? Status() : sync_folder(folder_);
}

Result<Duration> Collector::look_for_removals() {
  // A file that is still staged would seem to have been removed.
  std::vector<fs::path> shown;
  RM_TRY(prepare(shown));
  const auto began = std::chrono::steady_clock::now();
  RM_ASSIGN(const auto files, list_numbered(folder_));
  const auto took = std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now() - began);
  RM_ASSIGN(const FolderStamp stamp, stamp_of_folder(folder_));
  SeqSet absent = cursor_.unread;
  oldest_unread_.clear();
  for (const NumberedFile& file : files) {
    if (oldest_unread_.empty() && icl::contains(absent, file.number)) oldest_unread_ = file.path.filename();
    absent -= file.number;
  }

  Cursor next = cursor_;
  next.folder = stamp.identity;
  if (next.folder == cursor_.folder) {
    SeqSet removed;
    icl::add_intersection(removed, absent, missed_once_);
    next.unread -= removed;
    missed_once_ = absent;
    if (next.unread == cursor_.unread) return took;
  } else {
    if (!absent.empty()) io::log_warning("inbox_vanished", {{"peer", peer_}, {"files_to_fetch", icl::length(absent)}});
    next.unread -= absent;
    next.missing += absent;
    missed_once_.clear();
  }
  RM_TRY(commit(std::move(next), {}));
  return took;
}

Status Collector::report_collected() {
  const uint64_t through = cursor_.done_through();
  if (through <= reported_seq_) return {};
  const std::string target = peer_path("inbox", peer_) + "/collected";
  Status reported = client_.post(target, {{"through", through}});
  if (reported) {
    reported_seq_ = through;
    return {};
  }
  // A gateway whose disk went back has less than this, and may need the room of what it has to get the rest.
  RM_ASSIGN(const Page first, client_.list_received(peer_, 0));
  RM_ASSIGN(const Page uncollected, client_.list_received(peer_, first.collected_through));
  if (!uncollected.batches.empty() && uncollected.batches.back().seq < through) {
    RM_TRY(client_.post(target, {{"through", uncollected.batches.back().seq}}));
  }
  return reported;
}

}  // namespace relaymesh::bank
