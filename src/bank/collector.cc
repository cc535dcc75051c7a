#include "bank/collector.h"

#include "bank/fields.h"
#include "io/log.h"

namespace relaymesh::bank {
namespace {

namespace fs = std::filesystem;
namespace icl = boost::icl;

constexpr std::string_view kCursorFile = "cursor.json";
/// In place of a folder's identity.
constexpr std::string_view kNoFolder = "gone";
/// A group shares its syncs, and none of it is shown until all of it has come.
constexpr size_t kFilesInGroup = 512;
constexpr uint64_t kBytesInGroup = 64 * 1024 * 1024;
/// Their sizes are not known beforehand.
constexpr size_t kFilesInRefill = 32;

/// The bank's other programs, and the cursor, need some of the disk too.
uint64_t room_for_group(const fs::path& folder) {
  std::error_code unknown;
  return std::min<uint64_t>(kBytesInGroup, fs::space(folder, unknown).available / 2);
}

}  // namespace

Result<Collector> Collector::open(Client& client, std::string peer, fs::path folder, fs::path private_folder,
                                  Collected when, Announce announce) {
  RM_ASSIGN(FolderLock lock, FolderLock::take(private_folder));
  return Collector(client, std::move(peer), std::move(folder), std::move(private_folder), when, std::move(announce),
                   std::move(lock));
}

Collector::Collector(Client& client, std::string peer, fs::path folder, fs::path private_folder, Collected when,
                     Announce announce, FolderLock lock)
    : client_(client),
      peer_(std::move(peer)),
      folder_(std::move(folder)),
      private_folder_(std::move(private_folder)),
      when_(when),
      staging_(private_folder_, folder_, std::move(announce)),
      lock_(std::move(lock)) {}

Result<std::vector<fs::path>> Collector::collect(Duration wait, const Progress& progress) {
  std::vector<fs::path> shown;
  bool has_reported = false;
  for (size_t most_files = kFilesInGroup;; wait = 0s) {
    RM_TRY(prepare(shown));
    if (!shown.empty()) return shown;

    // The gateway may have come back from a backup with these folders, and know no better than they do.
    if (when_ == Collected::kOnceRemoved && !has_heard_mark_) RM_TRY(gateways_mark());
    Group group{.next = cursor_};
    const Result<Answer> answer =
        cursor_.missing.empty() ? fetch_new(wait, progress, most_files, group) : refill(most_files, group);
    RM_ASSIGN(const bool is_other_folder, keep_lock());
    if (is_other_folder) continue;
    // A download that filled the disk has left no room for the cursor.
    RM_TRY(staging_.discard(group.next));
    if (group.next != cursor_) {
      const size_t files = group.files.size();
      if (watch_ != nullptr && group.next.seq > cursor_.seq) deletions_.note_arrival(cursor_.seq);
      if (watch_ != nullptr && files > 0)
        group.next.sweep = deletions_.sweep(cursor_.sweep, cursor_.shown(), takings(), group.next.seq);
      if (const Status committed = commit(std::move(group)); !committed) {
        // It gives back the room of the files, unless the cursor has passed them after all.
        RM_TRY(prepare(shown));
        if (!shown.empty()) return shown;
        if (files <= 1) return tl::unexpected(committed.error());
        most_files = 1;
        continue;
      }
      RM_TRY(show_staged(shown));
      if (shown.empty()) continue;
    }
    // The way out of a fork is to remove the cursor.
    const std::string refusal = answer ? answer->code() : "";
    if (refusal == "forked") knows_cursor_ = false;
    // A gateway whose disk went back may not get on until it hears what is collected.
    if (shown.empty() && (refusal == "catching_up" || refusal == "forked") && !std::exchange(has_reported, true)) {
      (void)report_collected();
      reported_seq_ = 0;
      RM_TRY(gateways_mark());
      continue;
    }
    // A fault that follows new files comes up again in the next call.
    const Status concluded = conclude(answer);
    if (shown.empty()) RM_TRY(concluded);
    return shown;
  }
}

Status Collector::prepare(std::vector<fs::path>& shown) {
  RM_TRY(keep_lock());
  const fs::path path = private_folder_ / kCursorFile;
  if (has_failed_to_save_) {
    RM_ASSIGN(const std::optional<FileStamp> saved, look_at(path));
    if (saved) knows_cursor_ = false;
    has_failed_to_save_ = false;
  }
  if (!knows_cursor_) {
    RM_ASSIGN(cursor_, starting_cursor());
    if (cursor_.folder.empty()) cursor_.folder = stamp_of_folder(folder_).value_or(FolderStamp()).identity;
    if (!deletions_.has_looked()) RM_TRY(resume_sweep());
    knows_cursor_ = true;
  }
  RM_TRY(staging_.discard(cursor_));
  if (lock_.has_made_file() || !stamp_of(path)) {
    // No `rm -r` is at work on those that have gone with the whole folder.
    const bool has_held = !(cursor_.doubted - unshown_).empty();
    if (has_held) held_deletions_.note_lost_own_file(cursor_.held_sweep);
    if (has_held || !stamp_of(path)) RM_TRY(save_cursor(path, cursor_));
  }
  return show_staged(shown);
}

Result<bool> Collector::keep_lock() {
  RM_ASSIGN(const bool is_other_folder, lock_.keep());
  // The held files went with it.
  if (is_other_folder) unshown_ += cursor_.held();
  // A volume that is mounted late brings the cursor that belongs with its files.
  if (is_other_folder && stamp_of(private_folder_ / kCursorFile)) {
    knows_cursor_ = false;
    unshown_.clear();
    deletions_.forget();
  }
  return is_other_folder;
}

Result<Cursor> Collector::starting_cursor() {
  const fs::path path = private_folder_ / kCursorFile;
  RM_ASSIGN(std::optional<Cursor> saved, load_cursor(path));
  if (!saved) RM_TRY(make_folder(folder_));
  if (saved && (saved->seq == 0 || !saved->chain.empty())) return *saved;
  RM_ASSIGN(const Cursor mark, gateways_mark());
  if (!saved) {
    // Files staged under an earlier cursor, which someone has removed, are fetched again.
    RM_TRY(staging_.discard(Cursor()));
    return mark;
  }
  if (mark.seq < saved->seq) {
    return fail(
        "{} began after batch {}, but the gateway has only {} as collected, so both gateways have gone back: compare "
        "receipts with the sending bank, then remove that file",
        path.string(), saved->seq, mark.seq);
  }
  if (mark.seq == saved->seq) {
    saved->chain = mark.chain;
    RM_TRY(save_cursor(path, *saved));
  }
  return *saved;
}

Result<Cursor> Collector::gateways_mark() {
  while (true) {
    RM_ASSIGN(const boost::json::value answer, client_.get(peer_path("inbox", peer_) + "/collected", "/chain"));
    Cursor mark{.seq = count_at(answer, "/through"), .chain = text_at(answer, "/chain")};
    const uint64_t awaited = count_at(answer, "/awaited_through");
    has_heard_mark_ |= awaited <= mark.seq;
    if (awaited <= mark.seq) return mark;
    RM_TRY(hold(std::move(mark), awaited));
  }
}

Status Collector::hold(Cursor from, uint64_t through) {
  const fs::path folder = held_folder();
  RM_TRY(make_folder(folder));
  const uint64_t first = from.seq + 1;
  std::vector<fs::path> files;
  // In groups, so that a run that is cut short has not been for nothing.
  while (from.seq < through && files.size() < kFilesInGroup) {
    const Download download = download_of(from.seq + 1, from.chain);
    const Result<Downloaded> done = client_.download({&download, 1}).front();
    if (!done || done->answer.status != 200) {
      std::error_code never_made;
      fs::remove(download.file, never_made);
      RM_TRY(done);
      return done->answer.refusal();
    }
    RM_ASSIGN(files.emplace_back(), staging_.hold(download.file, download.seq, done->batch.name));
    from = {.seq = download.seq, .chain = done->batch.chain};
  }
  RM_TRY(sync_files(files));
  RM_TRY(sync_folder(folder));
  RM_TRY(sync_folder(private_folder_));
  io::log_error("batches_held",
                {{"peer", peer_},
                 {"first", first},
                 {"last", from.seq},
                 {"folder", folder.string()},
                 {"reason", "they were uncollected in the gateway's old backup, and probably read after it was made"},
                 {"action", "take any that the bank has not had, and delete the rest"}});
  return post_collection(from);
}

Result<Answer> Collector::refill(size_t most_files, Group& group) {
  // These are asked for by number alone, so the chain is checked first.
  if (!report_collected()) {
    RM_TRY(gateways_mark());
    RM_TRY(report_collected());
  }
  SeqSet& missing = group.next.missing;
  RM_ASSIGN(const Page page, client_.list_received(peer_, icl::first(missing) - 1));
  if (when_ == Collected::kOnceRemoved && page.collected_through >= icl::first(missing)) {
    RM_TRY(pass_collected(group.next));
    if (group.next != cursor_) return Answer{204};
  }

  // The first goes alone, so that the others cannot take its room.
  for (const size_t count : {size_t{1}, std::min(most_files, kFilesInRefill) - 1}) {
    std::vector<Download> downloads;
    for (auto seq = icl::elements_begin(missing); seq != icl::elements_end(missing) && downloads.size() < count;
         ++seq) {
      downloads.push_back(download_of(*seq, ""));
    }
    const auto outcomes = client_.download(downloads);
    for (size_t i = 0; i < outcomes.size(); ++i) {
      RM_ASSIGN(const Downloaded done, Result<Downloaded>(outcomes[i]));
      if (done.answer.status == 200) {
        RM_TRY(stage(downloads[i], done.batch, group));
      } else if (done.answer.code() == "expired") {
        io::log_error("file_not_refilled", {{"peer", peer_}, {"reason", done.answer.refusal().value().message}});
      } else {
        if (done.answer.succeeded()) return fail("the gateway no longer has batch {}", downloads[i].seq);
        return done.answer;
      }
      missing -= downloads[i].seq;
    }
  }
  return Answer{200};
}

Result<Answer> Collector::fetch_new(Duration wait, const Progress& progress, size_t most_files, Group& group) {
  Cursor& next = group.next;
  Download first = download_of(next.seq + 1, next.chain);
  first.wait = wait;
  first.progress = progress;
  RM_ASSIGN(const Downloaded done, std::move(client_.download({&first, 1}).front()));
  const bool is_gone = done.answer.code() == "expired";
  if (done.answer.status != 200 && !is_gone) return done.answer;
  RM_ASSIGN(const Page page, client_.list_received(peer_, next.seq));
  // The bank has removed such a file once already, and these folders have come back from a backup.
  if (is_gone || (when_ == Collected::kOnceRemoved && page.collected_through > next.seq)) {
    RM_TRY(pass_collected(next));
    if (is_gone || next != cursor_) return done.answer;
  }
  RM_TRY(stage(first, done.batch, group));

  // A later fault ends the group early, and comes up again at the start of the next.
  std::vector<Download> downloads;
  uint64_t bytes = done.batch.bytes;
  const uint64_t most_bytes = room_for_group(private_folder_);
  std::string chain = next.chain;
  for (const Batch& batch : page.batches) {
    if (batch.seq == first.seq) continue;
    bytes += batch.bytes;
    if (bytes > most_bytes || downloads.size() + 1 == most_files || batch.seq != next.seq + downloads.size() + 1) break;
    downloads.push_back(download_of(batch.seq, std::exchange(chain, batch.chain)));
  }
  const auto outcomes = client_.download(downloads);
  for (size_t i = 0; i < outcomes.size(); ++i) {
    const bool follows = outcomes[i] && outcomes[i]->answer.status == 200 && downloads[i].previous_chain == next.chain;
    if (!follows || !stage(downloads[i], outcomes[i]->batch, group)) break;
  }
  return done.answer;
}

Status Collector::pass_collected(Cursor& next) {
  RM_ASSIGN(Cursor mark, gateways_mark());
  if (when_ == Collected::kOnceSaved) {
    // Nothing says that anyone has read those that are still kept, so they are saved again.
    RM_ASSIGN(const Page kept, client_.list_received(peer_, next.seq));
    if (!kept.batches.empty() && kept.batches.front().seq <= mark.seq) mark = {.seq = kept.batches.front().seq - 1};
  }
  const uint64_t first = next.missing.empty() ? next.seq + 1 : icl::first(next.missing);
  if (mark.seq < first) return {};
  io::log_warning("collected_batches_passed",
                  {{"peer", peer_},
                   {"first", first},
                   {"last", mark.seq},
                   {"reason", "they were collected by another collector, or after this folder's backup was made"}});
  next.missing -= SeqSet::interval_type::closed(0, mark.seq);
  if (mark.seq > next.seq) std::tie(next.seq, next.chain) = std::pair(mark.seq, mark.chain);
  return {};
}

Download Collector::download_of(uint64_t seq, std::string previous_chain) const {
  return {peer_, seq, std::move(previous_chain), staging_.new_draft(seq)};
}

Status Collector::stage(const Download& download, const Batch& batch, Group& group) const {
  RM_ASSIGN(fs::path file, staging_.stage(download.file, batch.seq, batch.name));
  group.files.push_back(std::move(file));
  group.batches += batch.seq;
  Cursor& next = group.next;
  if (when_ == Collected::kOnceRemoved) next.unread += batch.seq;
  if (batch.seq > next.seq) std::tie(next.seq, next.chain) = std::pair(batch.seq, batch.chain);
  return {};
}

Status Collector::commit(Group group) {
  RM_TRY(sync_files(group.files));
  RM_TRY(sync_folder(private_folder_));
  group.next.doubted &= group.next.unread + group.next.missing;
  held_deletions_.note_arrivals(group.batches & group.next.doubted, group.next.held_sweep);
  has_failed_to_save_ = true;
  RM_TRY(save_cursor(private_folder_ / kCursorFile, group.next));
  has_failed_to_save_ = false;
  cursor_ = std::move(group.next);
  knows_cursor_ = true;
  unshown_ += group.batches;
  return {};
}

Status Collector::show_staged(std::vector<fs::path>& shown) {
  RM_TRY(follow_folder());
  RM_TRY(staging_.show(shown, unshown_, cursor_.doubted, [this](const NumberedFile* file) { watch_folder(file); }));
  watch_held();
  if (unshown_.empty()) return {};
  // The private folder was tidied away with them in it.
  Cursor next = cursor_;
  next.missing += unshown_;
  next.unread -= unshown_;
  RM_TRY(commit({std::move(next)}));
  unshown_.clear();
  return {};
}

void Collector::watch_folder(const NumberedFile* coming) {
  if (watch_ == nullptr) return;
  const int watched = watch_->watch(folder_);
  if (watched != watched_) taken_ += watch_->end(std::exchange(watched_, watched));
  if (coming != nullptr) watch_->watch_file(watched_, *coming);
}

SeqSet Collector::watch_held() {
  const int watched = watch_ != nullptr && !cursor_.doubted.empty() ? watch_->watch(held_folder()) : -1;
  if (watched < 0) return {};
  if (const int old = std::exchange(watched_held_, watched); old >= 0 && old != watched) watch_->end(old);
  return watch_->seen(watched, {}).taken;
}

Status Collector::follow_folder() {
  // Some file systems would give the new one the same identity.
  if (std::error_code unreadable; !fs::exists(folder_, unreadable) && !unreadable && cursor_.folder != kNoFolder) {
    Cursor next = cursor_;
    next.folder = kNoFolder;
    RM_TRY(commit({std::move(next)}));
  }
  RM_TRY(make_folder(folder_));
  RM_ASSIGN(const FolderStamp stamp, stamp_of_folder(folder_));
  watch_folder();
  if (stamp.identity == cursor_.folder) return {};
  RM_ASSIGN(const auto files, list_files());
  RM_ASSIGN(const SeqSet staged, staging_.staged());
  // The cursor of 0.3.0 lacks the handle at the end of an identity.
  SeqSet absent = stamp.identity.starts_with(cursor_.folder + '-') ? SeqSet() : cursor_.unread - staged - unshown_;
  for (const NumberedFile& file : files) absent -= file.number;
  // A held file that had gone before the folder did was never in it, if anything shows that.
  absent -= (cursor_.doubted & held_deletions_.last_missed()) - maybe_shown_;
  Cursor next = cursor_;
  next.folder = stamp.identity;
  next.unread -= absent;
  next.sweep = {};
  absent -= taken_ + takings().taken;
  doubt(absent, next);
  RM_TRY(commit({std::move(next)}));
  taken_.clear();
  listed_stamp_ = stamp;
  held_deletions_.note_inbox_gone();
  deletions_.forget();
  return {};
}

void Collector::doubt(const SeqSet& gone, Cursor& next) const {
  if (gone.empty()) return;
  next.unread -= gone;
  next.missing += gone;
  next.doubted += gone;
  io::log_error("inbox_vanished", {{"peer", peer_},
                                   {"files_to_hold", icl::length(gone)},
                                   {"folder", held_folder().string()},
                                   {"action", "take any that the bank has not had, and delete the rest"}});
}

Result<std::vector<NumberedFile>> Collector::list_files() const {
  // The held ones first, since the bank may be moving them into view.
  std::vector<NumberedFile> files;
  if (std::error_code unreadable; fs::exists(held_folder(), unreadable) || unreadable) {
    RM_ASSIGN(files, list_numbered(held_folder()));
  }
  RM_ASSIGN(auto in_view, list_numbered(folder_));
  std::ranges::move(in_view, std::back_inserter(files));
  std::ranges::stable_sort(files, {}, &NumberedFile::number);
  return files;
}

Result<Duration> Collector::look_for_removals() {
  // A file that is still staged would seem to have been removed.
  std::vector<fs::path> shown;
  RM_TRY(prepare(shown));
  RM_ASSIGN(const FolderStamp before, stamp_of_folder(folder_));
  const auto began = std::chrono::steady_clock::now();
  RM_ASSIGN(const auto files, list_files());
  const auto took = std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now() - began);
  RM_ASSIGN(const FolderStamp stamp, stamp_of_folder(folder_));
  if (stamp.identity != cursor_.folder) return took;
  SeqSet absent = cursor_.unread;
  oldest_unread_.clear();
  Cursor next = cursor_;
  std::vector<NumberedFile> shown_files;
  for (const NumberedFile& file : files) {
    if (!icl::contains(absent, file.number)) continue;
    if (oldest_unread_.empty()) oldest_unread_ = file.path.filename();
    // Its place decides, since the bank may have moved it into view, or removed the cursor that knew it as held.
    if (file.path.parent_path() == folder_) {
      next.doubted -= file.number;
      shown_files.push_back(file);
    } else {
      next.doubted += file.number;
    }
    absent -= file.number;
  }
  Takings seen;
  if (watch_ != nullptr) {
    next.doubted -= watch_->passed_through(watched_, absent, cursor_.held());
    watch_->watch_newest(watched_, shown_files);
    seen = watch_->seen(watched_, next.shown());
  }

  const SeqSet held_absent = (absent & next.doubted) - seen.taken;
  if (stamp != listed_stamp_) maybe_shown_ += held_absent - held_deletions_.last_missed();
  maybe_shown_ &= held_absent;
  if (watch_ != nullptr) maybe_shown_ -= watch_->seen_to_go(watched_held_, maybe_shown_);
  listed_stamp_ = before;
  judge_shown(absent - held_absent, seen, next);
  judge_held(held_absent, next);
  if (next != cursor_) RM_TRY(commit({std::move(next)}));
  return took;
}

void Collector::judge_shown(const SeqSet& absent, const Takings& seen, Cursor& next) {
  const SeqSet deleted = absent - seen.taken;
  const SeqSet outlasted = deletions_.outlasted(deleted);
  if (deleted.empty()) deletions_.note_calm(cursor_.seq);
  next.moved_in = deletions_.unlisted(cursor_.moved_in, cursor_.doubted - next.doubted) & next.shown();
  next.sweep = deletions_.sweep(cursor_.sweep, next.shown(), seen, cursor_.seq);
  // A look sees no arrival.
  if (next.sweep.sign == Sweep::Sign::kArrival && cursor_.sweep == Sweep()) next.sweep = {};
  if (!outlasted.empty()) {
    if (deletions_.has_failed(next, next.shown() - absent, seen)) doubt(deleted, next);
    next.sweep = {};
  }
  next.unread -= outlasted + (absent & seen.taken);
}

void Collector::judge_held(const SeqSet& absent, Cursor& next) {
  using enum HeldDeletions::Verdict;
  const auto verdict = held_deletions_.judge(absent, next.held() - absent, next.held_sweep);
  if (verdict == kSwept) doubt(absent - watch_held(), next);
  if (verdict != kNotYet) next.unread -= absent;
}

Status Collector::resume_sweep() {
  if (cursor_.sweep.sign != Sweep::Sign::kArrival) return {};
  RM_ASSIGN(const SeqSet staged, staging_.staged());
  const SeqSet unread = cursor_.shown() - staged;
  SeqSet present;
  // If the folder has gone, its files are held anyway.
  if (std::error_code unreadable; fs::exists(folder_, unreadable) || unreadable) {
    RM_ASSIGN(const auto files, list_numbered(folder_));
    for (const NumberedFile& file : files) present += file.number;
  }
  const SeqSet listed = unread - (cursor_.moved_in & present);
  cursor_.sweep = Deletions::resume(cursor_.sweep, listed, present & listed);
  return {};
}

Takings Collector::takings() const { return watch_ != nullptr ? watch_->seen(watched_, cursor_.shown()) : Takings(); }

Status Collector::conclude(const Result<Answer>& answer) {
  if (answer && answer->succeeded()) return cursor_.done_through() > reported_seq_ ? report_collected() : Status();
  // The gateway may come back with an older mark.
  reported_seq_ = 0;
  RM_TRY(answer);
  return answer->refusal();
}

Status Collector::report_collected() {
  if (cursor_.chain.empty()) return {};
  RM_TRY(post_collection(cursor_));
  reported_seq_ = cursor_.done_through();
  return {};
}

Status Collector::post_collection(const Cursor& cursor) {
  const boost::json::value body{
      {"through", cursor.done_through()}, {"chain", cursor.chain}, {"read_through", cursor.seq}};
  RM_ASSIGN(const Answer answer, client_.offer(peer_path("inbox", peer_) + "/collected", body));
  // The way out of a fork is to remove the cursor.
  if (answer.code() == "forked") knows_cursor_ = false;
  return answer.succeeded() ? Status() : answer.refusal();
}

}  // namespace relaymesh::bank
