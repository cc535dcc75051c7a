#include "bank/folders/collector.h"

#include "bank/client/fields.h"
#include "base/files.h"
#include "io/log.h"

namespace relaymesh::bank {
namespace {

namespace fs = std::filesystem;
namespace icl = boost::icl;

/// A group shares its syncs, and none of it is shown until all of it has come.
constexpr size_t kFilesCollectedAtOnce = 1000;
constexpr size_t kMostRequestBytes = 4096;
constexpr uint64_t kBytesCollectedAtOnce = 64 * 1024 * 1024;

/// The bank's other programs, and the cursor, need some of the disk too.
uint64_t room_for_group(const fs::path& folder) {
  std::error_code unknown;
  return std::min<uint64_t>(kBytesCollectedAtOnce, fs::space(folder, unknown).available / 2);
}

std::span<const NumberedFile> files_of(uint64_t seq, const std::vector<NumberedFile>& files) {
  return {std::ranges::lower_bound(files, seq, {}, &NumberedFile::number),
          std::ranges::upper_bound(files, seq, {}, &NumberedFile::number)};
}

/// Whether one of these files in `done` is the batch's. If none is, those of its number become `SEQ~NAME`, so that they
/// no longer stand for it, unless the bank may still be at work on it.
Result<bool> sift_done(const Batch& batch, const std::vector<NumberedFile>& files, bool is_in_view = false) {
  std::vector<const NumberedFile*> others;
  for (const NumberedFile& file : files_of(batch.seq, files)) {
    RM_ASSIGN(const Likeness likeness, compare(batch, file));
    if (likeness == Likeness::kSame) return true;
    if (likeness == Likeness::kOther && file.separator == '-' && !is_in_view) others.push_back(&file);
  }
  for (const NumberedFile* file : others)
    RM_TRY(move_file(file->path, free_path(file->path.parent_path(), numbered_name(batch.seq, file->name, '~'))));
  return false;
}

}  // namespace

Result<Collector> Collector::open(Client& client, PeerChannel peer, InboxFolders inbox, Collected when,
                                  Announce announce, Room room) {
  RM_ASSIGN(FolderLock lock, FolderLock::take(inbox.own));
  Staging staging(inbox, std::move(announce), std::move(room));
  return Collector(client, std::move(peer), std::move(inbox), when, std::move(staging), std::move(lock));
}

Collector::Collector(Client& client, PeerChannel peer, InboxFolders inbox, Collected when, Staging staging,
                     FolderLock lock)
    : client_(client),
      peer_(std::move(peer)),
      inbox_(std::move(inbox)),
      when_(when),
      staging_(std::move(staging)),
      lock_(std::move(lock)) {}

Result<std::vector<fs::path>> Collector::collect(Duration wait, const Progress& progress) {
  std::vector<fs::path> shown;
  bool has_reported = false;
  for (size_t most_files = kFilesCollectedAtOnce;; wait = 0s) {
    RM_TRY(prepare(shown));
    if (!shown.empty()) return shown;
    if (cursor_.in_doubt.empty() && (leasing_ == Leasing::kAtOnce || rival() != Lease::Rival::kNone))
      RM_TRY(take_lease());
    RM_TRY(check_doubts());

    // The gateway may have come back from a backup with these folders, and know no better than they do.
    if (when_ != Collected::kOnceSaved && !heard_mark_) RM_TRY(gateways_mark());
    // What an earlier run saved must not fill the inbox for as long as this one waits.
    if (wait > 0s && cursor_.done_through() > reported_seq_) std::ignore = report_collected();
    Group group{.next = cursor_};
    const Result<Answer> answer = fetch(wait, progress, most_files, group);
    RM_ASSIGN(const bool is_other_folder, keep_lock());
    if (is_other_folder) continue;
    if (!group.batches.empty() && cursor_.in_doubt.empty()) {
      Cursor before = cursor_;
      const Status taken = take_lease();
      if (!taken) std::ignore = staging_.discard(cursor_);
      RM_TRY(taken);
      group.next.turn = before.turn = cursor_.turn;
      if (cursor_ != before) continue;
    }
    RM_ASSIGN(const bool is_outdated, group.batches.empty() ? false : learns_of_later_mark());
    if (is_outdated) continue;
    // A download that filled the disk has left no room for the cursor.
    RM_TRY(staging_.discard(group.next));
    if (group.next != cursor_) {
      const size_t files = icl::length(group.batches);
      if (files > 0 && lease_ && lease_->is_held()) group.next.turn.restamp(lease_->stamp());
      if (const Status committed = commit(std::move(group)); !committed) {
        // It gives back the room of the files, unless the cursor has passed them after all.
        RM_TRY(prepare(shown));
        if (!shown.empty()) return shown;
        if (files <= 1) return tl::unexpected(committed.error());
        most_files = 1;
        continue;
      }
      RM_TRY(show_under_lease(shown));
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
    const bool had_lease = lease_ && lease_->is_held();
    const Status concluded = conclude(answer);
    // The refusal of a collection does not say whether another collector has the inbox now.
    if (shown.empty() && had_lease && !lease_->is_held()) continue;
    if (shown.empty()) RM_TRY(concluded.and_then([this] { return note_first_turn(); }));
    return shown;
  }
}

Status Collector::prepare(std::vector<fs::path>& shown) {
  RM_TRY(keep_lock());
  const fs::path path = inbox_.cursor();
  if (has_failed_to_save_) {
    RM_ASSIGN(const std::optional<FileStamp> saved, look_at(path));
    if (saved) knows_cursor_ = false;
    has_failed_to_save_ = false;
  }
  if (!knows_cursor_) {
    RM_TRY(staging_.recover());
    RM_ASSIGN(cursor_, starting_cursor());
    RM_TRY(staging_.forget_hand_overs(cursor_));
    knows_cursor_ = true;
  }
  RM_TRY(staging_.discard(cursor_));
  RM_TRY(doubts_.review(cursor_, [this](Cursor next) {
    unmoved_ -= cursor_.in_doubt + next.missing;
    return commit({std::move(next)}).and_then([this] { return staging_.discard(cursor_); });
  }));
  RM_ASSIGN(const std::optional<FileStamp> on_disk, look_at(path));
  if (!on_disk) RM_TRY(save_cursor(path, cursor_));
  // A full disk must still be able to show what it has staged. The fault comes up again after that.
  std::ignore = record_hand_overs();
  shown_ahead_.follow(cursor_);
  return show_under_lease(shown);
}

Status Collector::check_doubts() {
  if (!cursor_.in_doubt.empty()) std::ignore = pass_others_collection();
  Status passed = doubts_.check(cursor_, peer_);
  if (passed) return {};
  if (cursor_.done_through() > reported_seq_) std::ignore = report_collected();
  release_lease();
  return passed;
}

Status Collector::find_done_ahead(const Cursor& cursor) {
  done_ahead_.clear();
  // In the order in which files move, so that none slips between two listings.
  for (const fs::path& folder : {inbox_.held(), inbox_.view, inbox_.done}) {
    if (inbox_.done.empty() || is_absent(folder)) continue;
    RM_ASSIGN(auto files, list_numbered(folder));
    for (NumberedFile& file : files) {
      if (!cursor.wants(file.number)) continue;
      file.path = inbox_.done / file.path.filename();
      done_ahead_.push_back(std::move(file));
    }
  }
  std::ranges::sort(done_ahead_, {}, &NumberedFile::number);
  return {};
}

Result<bool> Collector::keep_lock() {
  RM_ASSIGN(const bool is_other_folder, lock_.keep());
  if (has_new_folder_ |= is_other_folder; !has_new_folder_) return false;
  // A volume that is mounted late brings the cursor that belongs with its files. Only a new lease compares that with
  // what has been handed over since.
  RM_ASSIGN(const std::optional<FileStamp> brought, look_at(inbox_.cursor()));
  if (brought) {
    knows_cursor_ = false;
    unmoved_.clear();
    heard_mark_.reset();
    if (lease_) lease_->start_afresh();
  }
  has_new_folder_ = false;
  return true;
}

Result<Cursor> Collector::starting_cursor() {
  const fs::path path = inbox_.cursor();
  // The bank goes on importing while the gateway is awaited.
  if (when_ != Collected::kOnceSaved) RM_TRY(shown_ahead_.look());
  RM_ASSIGN(std::optional<Cursor> saved, load_cursor(path));
  if (!saved) RM_TRY(make_folder(inbox_.view));
  if (saved && !std::exchange(saved->lists_unshown, true)) {
    RM_ASSIGN(const SeqSet waiting, staging_.waiting());
    saved->unshown = (waiting - saved->missing) & SeqSet::interval_type::closed(0, saved->seq);
  }
  RM_TRY(find_done_ahead(saved.value_or(Cursor())));
  if (saved && (saved->seq == 0 || !saved->chain.empty())) return *saved;
  if (!saved) cursor_ = {};
  RM_ASSIGN(Cursor mark, gateways_mark());
  if (!saved) {
    // Files staged under an earlier cursor, which someone has removed, are fetched again.
    RM_TRY(staging_.discard(Cursor()));
    mark.tidied = mark.seq;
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
  for (bool has_reported = false;;) {
    RM_ASSIGN(const boost::json::value answer, client_.get(peer_path("inbox", peer_, "/collected"), "/chain"));
    Cursor mark{.seq = count_at(answer, "/through"), .chain = text_at(answer, "/chain")};
    const uint64_t awaited = count_at(answer, "/awaited_through");
    // The rest are collected as any others are, and are in doubt if this cursor has yet to fetch them.
    const uint64_t to_hold = std::min(awaited, cursor_.done_through());
    if (to_hold <= mark.seq) {
      heard_mark_ = mark.seq;
      awaited_through_ = awaited;
      return mark;
    }
    // What this cursor has seen done needs no second look by the staff.
    if (!std::exchange(has_reported, true) && report_collected()) continue;
    RM_TRY(hold(std::move(mark), to_hold));
  }
}

Result<bool> Collector::learns_of_later_mark() {
  if (heard_mark_) return false;
  const Result<Cursor> mark = gateways_mark();
  // One that grants no leases serves its batches before it has heard from the sender.
  if (!mark && client_.gateway_is_away()) return false;
  return mark.map([this](const Cursor& heard) { return std::max(heard.seq, awaited_through_) > cursor_.seq; });
}

Status Collector::hold(Cursor from, uint64_t through) {
  const fs::path folder = inbox_.held();
  RM_TRY(make_folder(folder));
  const uint64_t first = from.seq + 1;
  std::vector<fs::path> files;
  RM_ASSIGN(const Downloaded done, client_.download({peer_, first, from.chain, through - from.seq, staging_.drafts()}));
  if (done.answer.is_stopped()) return post_collection({.seq = first, .chain = text_at(done.answer.body, "/chain")});
  if (done.batches.empty()) return done.answer.refusal();
  for (const SavedBatch& batch : done.batches) {
    RM_ASSIGN(fs::path file, staging_.hold(batch));
    from = {.seq = batch.seq, .chain = batch.chain};
    if (staging_.is_with_bank(batch, file)) {
      RM_TRY(remove_file(file));
    } else {
      files.push_back(std::move(file));
    }
  }
  if (files.empty()) return post_collection(from);
  RM_TRY(sync_folder(folder));
  RM_TRY(sync_folder(inbox_.own));
  io::log_error("batches_held",
                {{"peer", peer_.label()},
                 {"first", first},
                 {"last", from.seq},
                 {"folder", folder.string()},
                 {"reason", "they are uncollected on a disk that may be an old backup, so the bank may have read them"},
                 {"action", "import any that the bank has not had, and move them all out of that folder"}});
  return post_collection(from);
}

Result<Answer> Collector::fetch(Duration wait, const Progress& progress, size_t most_files, Group& group) {
  Cursor& next = group.next;
  Download download{peer_, next.seq + 1, next.chain, most_files, staging_.drafts(), wait, progress};
  if (!next.missing.empty()) {
    // These are asked for by number alone, so the chain is checked first.
    if (!report_collected()) RM_TRY(gateways_mark().and_then([this](const Cursor&) { return report_collected(); }));
    download = {peer_, icl::first(next.missing), "", std::min(most_files, icl::length(*next.missing.begin())),
                staging_.drafts()};
  }
  RM_ASSIGN(Downloaded done, client_.download(download));
  const bool is_gone = done.answer.code() == "expired";
  if (done.answer.status == 204 && !next.missing.empty())
    return fail("the gateway no longer has batch {}", download.seq);
  if (done.batches.empty() && !is_gone && !done.answer.is_stopped()) return done.answer;
  RM_ASSIGN(const Page page, client_.list_received(peer_, download.seq - 1));
  // The bank has removed such a file once already, and these folders have come back from a backup.
  if (is_gone || (when_ != Collected::kOnceSaved && page.collected_through >= download.seq)) {
    RM_TRY(pass_collected(download.seq, page, next));
    if (is_gone || next != cursor_) return done.answer;
  }
  for (const SavedBatch& batch : done.batches) RM_TRY(stage(batch, page.collected_through, group));
  pass_stopped(done.answer, page, next);

  // A later fault ends the group early, and comes up again at the start of the next.
  uint64_t bytes = 0;
  const uint64_t most_bytes = room_for_group(inbox_.own);
  const uint64_t end = download.seq + download.most_batches;
  for (const Batch& listed : page.batches) {
    bytes += listed.bytes;
    if (bytes > most_bytes || listed.seq >= end) break;
    if (listed.seq != next.seq + 1) continue;
    done =
        client_.download({peer_, listed.seq, next.chain, end - listed.seq, staging_.drafts()}).value_or(Downloaded());
    for (const SavedBatch& batch : done.batches) RM_TRY(stage(batch, page.collected_through, group));
    pass_stopped(done.answer, page, next);
  }
  return Answer{200};
}

Status Collector::pass_collected(uint64_t first, const Page& kept, Cursor& next) {
  RM_ASSIGN(Cursor mark, gateways_mark());
  // Nothing says that anyone has read those that are still kept, so they are saved again.
  if (when_ == Collected::kOnceSaved && !kept.batches.empty() && kept.batches.front().seq <= mark.seq)
    mark = {.seq = kept.batches.front().seq - 1};
  if (mark.seq >= first) pass_through(mark, first, next);
  return {};
}

void Collector::pass_stopped(const Answer& answer, const Page& page, Cursor& next) const {
  if (!answer.is_stopped()) return;
  std::vector<Batch> stopped{parse_batch(answer.body.at("proof")).value_or(Batch())};
  // The page was not asked for with a chain, so it counts only from where it agrees.
  auto listed = std::ranges::find(page.batches, stopped.front().chain, &Batch::chain);
  while (listed != page.batches.end() && ++listed != page.batches.end() && !listed->outcome.empty() &&
         listed->seq == stopped.back().seq + 1) {
    stopped.push_back(*listed);
  }
  for (const Batch& batch : stopped) {
    if (!next.wants(batch.seq)) continue;
    io::log_warning("stopped_batch_passed",
                    {{"peer", peer_.label()}, {"seq", batch.seq}, {"id", batch.id}, {"outcome", batch.outcome}});
    for (SeqSet* set : {&next.unshown, &next.missing, &next.in_doubt}) *set -= batch.seq;
    if (batch.seq > next.seq) std::tie(next.seq, next.chain) = std::pair(batch.seq, batch.chain);
  }
}

void Collector::pass_through(const Cursor& mark, uint64_t first, Cursor& next) const {
  io::log_warning("collected_batches_passed",
                  {{"peer", peer_.label()},
                   {"first", first},
                   {"last", mark.seq},
                   {"reason", "they were collected by another collector, or after this folder's backup was made"}});
  for (SeqSet* set : {&next.unshown, &next.missing, &next.in_doubt}) *set -= SeqSet::interval_type::closed(0, mark.seq);
  if (mark.seq > next.seq) std::tie(next.seq, next.chain) = std::pair(mark.seq, mark.chain);
}

Status Collector::stage(const SavedBatch& batch, uint64_t collected, Group& group) {
  Cursor& next = group.next;
  RM_ASSIGN(const fs::path file, staging_.stage(batch));
  // `receive` hands over by printing, of which a file in the folder is no record.
  const bool needs_print = when_ == Collected::kOnceSaved && batch.seq > collected;
  // `done` comes last, since the bank may be moving the file there.
  RM_ASSIGN(const bool has_twin, staging_.has_twin(batch, file, !needs_print));
  const Result<bool> sifted = sift_done(batch, done_ahead_);
  const bool is_done = sifted.value_or(false);
  const ShownAhead::Verdict shown = shown_ahead_.was_shown(batch, file.filename());
  // Such a file has vanished, unless a look finds it.
  const bool is_unsure = !is_done && (!sifted || shown == ShownAhead::Verdict::kUnsure);
  if (is_unsure) next.unseen += batch.seq;
  if (batch.seq > next.seq && batch.seq <= awaited_through_) next.in_doubt += batch.seq;
  if (has_twin && needs_print) {
    RM_ASSIGN(const bool is_unannounced, staging_.adopt_twin(batch.seq, file));
    if (!is_unannounced) next.in_doubt += batch.seq;
    next.unshown += batch.seq;
  } else if (has_twin || is_done || is_unsure || shown == ShownAhead::Verdict::kYes) {
    RM_TRY(remove_file(file));
    next.in_doubt -= batch.seq;
  } else {
    group.batches += batch.seq;
    next.unshown += batch.seq;
  }
  if (!is_done && when_ != Collected::kOnceSaved) next.unread += batch.seq;
  next.missing -= batch.seq;
  if (batch.seq > next.seq) std::tie(next.seq, next.chain) = std::pair(batch.seq, batch.chain);
  return {};
}

Status Collector::commit(Group group) {
  if (!lock_.is_in_place()) return fail("{} was replaced while it was in use", inbox_.own.string());
  RM_TRY(sync_folder(inbox_.own));
  group.next.unseen &= group.next.unread;
  has_failed_to_save_ = true;
  RM_TRY(save_cursor(inbox_.cursor(), group.next));
  has_failed_to_save_ = false;
  cursor_ = std::move(group.next);
  knows_cursor_ = true;
  unmoved_ += group.batches;
  return {};
}

Status Collector::record_hand_overs() {
  if (cursor_.unshown.empty()) return {};
  RM_ASSIGN(const SeqSet waiting, staging_.waiting());
  RM_ASSIGN(const SeqSet handed_over, staging_.handed_over());
  Cursor next = cursor_;
  next.unshown -= handed_over;
  next.in_doubt -= handed_over & cursor_.unshown;
  // A backup of the cursor from before these hand-overs must not pass for the latest.
  if (next != cursor_ && lease_ && lease_->is_held()) next.turn.restamp(lease_->stamp());
  // The private folder was tidied with them in it. Nothing says whether an earlier run had shown them.
  const SeqSet gone = next.unshown - waiting - next.in_doubt;
  next.fetch_again(gone);
  next.in_doubt += gone - unmoved_;
  if (next == cursor_) return {};
  RM_TRY(commit({std::move(next)}));
  if (!(gone - unmoved_).empty()) RM_TRY(find_done_ahead(cursor_));
  unmoved_ -= gone;
  return staging_.forget_hand_overs(cursor_);
}

Status Collector::show_staged(std::vector<fs::path>& shown) {
  RM_TRY(follow_folder());
  const SeqSet due = cursor_.unshown & SeqSet::interval_type::right_open(0, cursor_.first_held_back());
  if (due.empty()) return staging_.show(due, shown, unmoved_);
  RM_ASSIGN(const SeqSet handed_over, staging_.handed_over());
  const Status ended = staging_.show(due - handed_over, shown, unmoved_);
  // Even after a failure, so that the next collector has no doubt about those that were shown.
  const Status recorded = record_hand_overs();
  return ended ? recorded : ended;
}

Status Collector::follow_folder() {
  // A tag is worth its place in the bank's folder only where a file's absence collects it.
  const bool needs_tag = when_ == Collected::kOnceRemoved;
  const auto identify = [&] { return needs_tag ? inbox_.identity() : identity_of_folder(inbox_.view); };
  const std::string identity = identify().value_or("");
  if (!identity.empty() && identity == cursor_.folder) return {};
  Cursor next = cursor_;
  // The cursor of 0.3.0 lacks the handle at the end of an identity.
  if (!identity.starts_with(cursor_.folder + '-')) next.unseen += next.unread - unmoved_;
  // This is saved first, since some file systems give a new folder the old one's identity.
  if (next != cursor_) RM_TRY(commit({next}));
  RM_TRY(make_folder(inbox_.view));
  if (needs_tag) RM_TRY(inbox_.tag());
  RM_ASSIGN(next.folder, identify());
  return commit({std::move(next)});
}

Result<InboxFolders::Survey> Collector::look(std::time_t now) {
  std::vector<fs::path> shown;
  RM_TRY(prepare(shown));
  RM_TRY(make_folder(inbox_.done));
  RM_ASSIGN(const auto requests, list_requests());
  RM_ASSIGN(InboxFolders::Survey survey, inbox_.survey(cursor_.unread));
  const std::string surveyed = cursor_.folder;
  RM_TRY(follow_folder());

  Cursor next = cursor_;
  next.unseen += survey.held;
  // If the folder has just been replaced, those files may have been in the old one.
  if (next.folder == surveyed) next.unseen -= survey.in_view;
  // Those that the gateway cannot be asked about wait for the next look.
  std::ignore = check_done(survey, next.unread);
  next.in_doubt -= cursor_.unread - next.unread;
  survey.absent -= next.in_doubt + next.unshown;
  // This cursor is from a backup, and they were collected since.
  next.unread -= survey.absent & SeqSet::interval_type::closed(0, heard_mark_.value_or(0));
  for (const NumberedFile& request : requests) {
    if (!icl::contains(survey.absent, request.number) || !icl::contains(next.unread, request.number)) continue;
    io::log_info("vanished_file_settled", {{"peer", peer_.label()}, {"seq", request.number}, {"asked", request.name}});
    next.unread -= request.number;
    if (request.name != kMarkDone) next.missing += request.number;
  }
  next.removing_collects = when_ == Collected::kOnceRemoved;
  if (next.removing_collects) next.unread -= survey.absent - next.unseen;
  survey.absent &= next.unread;
  survey.in_view &= next.unread;
  if (when_ == Collected::kOnceDone) RM_TRY(inbox_.tidy(next, reported_seq_, now));
  if (when_ == Collected::kOnceRemoved) next.tidied = next.done_through();
  // Or a loss of power could put a collected file back in view.
  if (!survey.done.empty()) {
    RM_TRY(sync_moves(inbox_.view, inbox_.done));
  } else if (next.unread != cursor_.unread) {
    RM_TRY(sync_folder(inbox_.view));
  }
  if (next != cursor_) RM_TRY(commit({std::move(next)}));
  for (const NumberedFile& request : requests) RM_TRY(remove_file(request.path));
  return survey;
}

Result<std::vector<NumberedFile>> Collector::list_requests() {
  RM_ASSIGN(auto files, list_numbered(inbox_.own));
  std::vector<NumberedFile> requests;
  for (NumberedFile& file : files) {
    if (file.separator != kRequest) continue;
    RM_ASSIGN(const Bytes name, read_file(file.path, kMostRequestBytes));
    const bool needs_check = !name.empty() && icl::contains(cursor_.unread, file.number);
    const Result<bool> is_right = needs_check ? is_name_of(client_, peer_, file.number, as_text(name)) : true;
    if (!is_right) continue;
    if (*is_right) {
      requests.push_back(std::move(file));
      continue;
    }
    io::log_warning("request_refused", {{"peer", peer_.label()},
                                        {"file", numbered_name(file.number, as_text(name))},
                                        {"reason", "this inbox's batch of that number has another name"}});
    RM_TRY(remove_file(file.path));
  }
  return requests;
}

Status Collector::check_done(InboxFolders::Survey& survey, SeqSet& unread) {
  for (SeqSet rest = survey.done; !rest.empty();) {
    RM_ASSIGN(const Page page, client_.list_received(peer_, icl::first(rest) - 1));
    // Or the list may be of another chain.
    RM_TRY(report_collected());
    unread -= rest & SeqSet::interval_type::closed(0, page.collected_through);
    for (const Batch& batch : page.batches) {
      if (!icl::contains(rest, batch.seq)) continue;
      const bool is_in_view = icl::contains(survey.in_view, batch.seq);
      const Result<bool> is_done = sift_done(batch, survey.done_files, is_in_view);
      if (!is_done) {
        if (survey.unchecked.empty()) survey.unchecked = is_done.error().message;
      } else if (*is_done) {
        unread -= batch.seq;
      } else if (!is_in_view) {
        survey.absent += batch.seq;
      }
    }
    if (page.batches.empty() || page.batches.back().seq < icl::first(rest)) break;
    rest -= SeqSet::interval_type::closed(0, page.batches.back().seq);
  }
  return {};
}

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
  boost::json::object body{{"through", cursor.done_through()}, {"chain", cursor.chain}, {"read_through", cursor.seq}};
  if (lease_) lease_->quote(body);
  RM_ASSIGN(const Answer answer, client_.offer(peer_path("inbox", peer_, "/collected"), body));
  if (lease_) lease_->note(answer);
  // The way out of a fork is to remove the cursor.
  if (answer.code() == "forked") knows_cursor_ = false;
  return answer.succeeded() ? Status() : answer.refusal();
}

}  // namespace relaymesh::bank
