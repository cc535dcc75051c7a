#include "bank/folders/dispatcher.h"

#include <future>

#include "bank/client/fields.h"
#include "bank/client/file_names.h"
#include "bank/folders/peer_keys.h"

namespace relaymesh::bank {
namespace {

using Clock = std::chrono::steady_clock;

constexpr size_t kFilesInGroup = 1000;
constexpr uint64_t kBytesInGroup = 64 * 1024 * 1024;
/// So that a long queue that stands still takes little of the time.
constexpr int kListingsInWait = 10;

std::string id_of(const Parcel& parcel) { return possible_ids(parcel)[parcel.separator == kNameIsReused ? 1 : 0]; }

bool has_bytes_of(const Parcel& parcel, const Batch* batch) {
  return batch != nullptr && batch->sha256 == to_hex(parcel.content.sha256);
}

bool is_listed_as_dropped(const Parcel& parcel, const Page& page) {
  return page.dropped.contains(to_hex(parcel.content.sha256));
}

std::map<std::string, const Batch*> by_id(const Page& page) {
  std::map<std::string, const Batch*> batches;
  for (const Batch& batch : page.batches) batches[batch.id] = &batch;
  return batches;
}

bool may_outlive_its_id(const Parcel& file, const Page& page) {
  return file.found_since != 0 &&
         std::cmp_less_equal(file.found_since + page.name_retention_seconds, std::time(nullptr));
}

uint64_t last_tried(const Position& position) {
  return std::max({position.tried, position.doubted, position.undecided, position.inherited});
}

Status give_id(Parcel& parcel, char separator) {
  if (parcel.separator == separator) return {};
  const std::filesystem::path path = parcel.path.parent_path() / numbered_name(parcel.number, parcel.name, separator);
  RM_TRY(move_file(parcel.path, path));
  parcel.separator = separator;
  parcel.path = path;
  return {};
}

}  // namespace

std::function<bool(const NumberedFile&)> Dispatcher::unsent_test(const std::filesystem::path& private_folder) {
  const std::optional<Position> position = load_position(private_folder / kPositionFile);
  return [tried = position ? last_tried(*position) : UINT64_MAX](const NumberedFile& file) {
    return file.separator == kNoIdYet || file.number > tried;
  };
}

Status Dispatcher::step(Duration wait) {
  if (queue_.empty()) folder_.await_taken(wait);
  // They stay in doubt for as long as the gateway cannot tell.
  if (!in_doubt_.empty()) std::ignore = settle_doubts();
  const Clock::time_point began = Clock::now();
  RM_ASSIGN(in_doubt_, folder_.update(queue_));
  if (wait > 0s) wait = std::max(wait, std::chrono::ceil<Duration>(kListingsInWait * (Clock::now() - began)));
  if (!queue_.empty()) RM_TRY(folder_.make_folders().and_then([this] { return find_position(); }));

  const size_t accepted = std::ranges::find(queue_, false, &Parcel::is_accepted) - queue_.begin();
  std::string problem;
  const auto receipts =
      fetch_receipts(std::span(queue_).first(accepted), accepted == queue_.size() ? wait : 0s, problem);
  // The next group goes while the disk works. It is deferred only if no thread can be had.
  std::future<Result<bool>> filing;
  if (receipts && !receipts->empty())
    filing =
        std::async(std::launch::async | std::launch::deferred, [&] { return folder_.file_as_sent(queue_, *receipts); });
  Status outcome = receipts.and_then([&](const auto&) { return send_group(accepted); });
  files_to_offer_ = outcome ? std::min(kFilesInGroup, 32 * files_to_offer_) : 1;
  RM_ASSIGN(const bool are_filed, filing.valid() ? filing.get() : false);
  if (are_filed) {
    Position filed = position_;
    filed.after = count_at(receipts->back().body, "/seq");
    RM_TRY(set_position(filed));
  }
  // The gateway's refusals say which, but not those of a lookup.
  if (!outcome) std::ignore = set_aside_doubts();
  std::ignore = save_count_of_forks();

  Notices::Reasons reasons;
  if (!problem.empty()) reasons[queue_.front().name] = problem;
  if (!outcome) reasons[queue_[receipts ? accepted : 0].name] = outcome.error().message;
  folder_.notices().post(Notices::Stage::kSending, std::move(reasons));
  return outcome;
}

Result<Dispatcher::Group> Dispatcher::read_group(std::span<Parcel> files) {
  Group group;
  std::set<std::string_view> names;
  uint64_t bytes = 0;
  for (Parcel& parcel : files.first(std::min(files.size(), files_to_offer_))) {
    // The second file of a name can be given its id only once the gateway knows the first.
    if (bytes >= kBytesInGroup || !names.insert(parcel.name).second) break;
    RM_ASSIGN(const std::optional<FileStamp> stamp, look_at(parcel.path));
    // Only a listing tells whether it was withdrawn, or its volume was away.
    if (!stamp) break;
    if (!may_read(parcel.path) && errno == EACCES) {
      RM_TRY(folder_.file_as_failed(parcel, given_up(parcel, "this user may no longer read it")));
      continue;
    }
    if (!stamp->has_same_writes(parcel.content.stamp)) RM_TRY(folder_.read_again(parcel));
    bytes += stamp->bytes;
    group.push_back(&parcel);
  }
  return group;
}

bool Dispatcher::is_put_back(const Parcel& file) const {
  return file.separator == kNoIdYet && file.number <= last_tried(position_);
}

Position Dispatcher::position_for(const Group& group, const Page& page) const {
  // What is known of a file's earlier tries must not count against it once the bank has put it back.
  const bool starts_again = is_put_back(*group.front());
  const auto needs_position = [&](const Parcel& file) {
    if (may_outlive_its_id(file, page) && page.forgotten_through > position_.after) return true;
    return file.separator != kNoIdYet && (!starts_again || file.number <= last_tried(position_));
  };
  Position position = position_;
  if (std::ranges::none_of(queue_, needs_position)) {
    position = {.after = page.accepted_through,
                .peer_epoch = position_.peer_epoch,
                .forks = position_.forks,
                .forks_heard_ns = position_.forks_heard_ns};
  }
  position.follow(page);
  return position;
}

Status Dispatcher::send_group(size_t first) {
  RM_ASSIGN(const Group group, read_group(std::span(queue_).subspan(first)));
  if (group.empty()) return {};
  std::vector<std::string> ids;
  for (const Parcel* parcel : group) std::ranges::move(possible_ids(*parcel), std::back_inserter(ids));
  RM_ASSIGN(const Page page, client_.find_sent(to_, ids));
  auto known = by_id(page);
  RM_TRY(set_position(position_for(group, page)));
  hear_count_of_forks(page);

  Group unsent;
  std::string after = first > 0 ? id_of(queue_[first - 1]) : "";
  for (size_t i = 0; i < group.size(); ++i) {
    Parcel& parcel = *group[i];
    if (parcel.separator != kNoIdYet && has_bytes_of(parcel, known[id_of(parcel)])) {
      if (!unsent.empty()) break;
      parcel.is_accepted = true;
      parcel.is_found = false;
      after = id_of(parcel);
      continue;
    }
    if (awaits_peer_confirmation(parcel, page)) {
      if (!unsent.empty()) break;
      return fail("the gateway has yet to hear from {} that no fork dropped {}", to_.peer, parcel.name);
    }
    const Batch* twin = has_bytes_of(parcel, known[parcel.name]) ? known[parcel.name] : known[ids[2 * i + 1]];
    if (const Verdict verdict = judge(parcel, page, twin); !verdict.why_not.empty()) {
      RM_TRY(set_aside(parcel, verdict));
      continue;
    }
    parcel.found_since = 0;
    parcel.is_unrecorded = false;
    parcel.is_found = false;
    // The position starts again once the files before it are filed.
    if (first + i > 0 && unsent.empty() && is_put_back(parcel)) break;
    if (!in_doubt_.empty() && in_doubt_.front().number < parcel.number) {
      if (i > 0) break;
      return fail("it waits behind failed/{}/{}, which is in doubt: see `{}`", folder_.peer(),
                  in_doubt_.front().path.filename().string(), settling_command());
    }
    // Another program of this bank may have taken the id that it had.
    if (parcel.separator != kNameIsReused)
      RM_TRY(give_id(parcel, known[parcel.name] == nullptr ? kNameIsId : kNameIsReused));
    unsent.push_back(&parcel);
  }
  return unsent.empty() ? Status() : submit(unsent, after);
}

bool Dispatcher::awaits_peer_confirmation(const Parcel& file, const Page& page) const {
  if (file.separator != kNoIdYet && file.number <= last_tried(position_))
    return file.number > position_.doubted && file.number <= position_.undecided;
  return (file.is_found && !forks_) || (page.has_unlisted_drops && page.peer_epoch.empty());
}

std::string Dispatcher::settling_command() const {
  return fmt::format("relaymesh files settle {} {} --outgoing", folder_.root().string(), to_.arguments());
}

Dispatcher::Verdict Dispatcher::judge(const Parcel& parcel, const Page& page, const Batch* twin) const {
  const auto is_among = [&](uint64_t last) { return parcel.separator != kNoIdYet && parcel.number <= last; };
  const auto in_doubt = [&](std::string_view why) {
    return Verdict{fmt::format("held, since {}. Later files wait for it. If {} lacks it and should have it, run `{} "
                               "again FILE`. Otherwise say `done`",
                               why, to_.peer, settling_command()),
                   true};
  };
  const bool lacks_witness = is_among(position_.doubted) || is_among(position_.inherited);
  if (is_listed_as_dropped(parcel, page) && (lacks_witness || !has_bytes_of(parcel, twin))) {
    if (!lacks_witness) return in_doubt("`relaymesh fork resolve` has dropped it, and this copy may be from a backup");
    return {
        "it was in doubt after a fork, and `relaymesh fork resolve` dropped it. To send it all the same, use "
        "`relaymesh send`"};
  }
  const bool may_have_gone =
      lacks_witness || is_among(position_.tried) || (may_outlive_its_id(parcel, page) && !has_bytes_of(parcel, twin));
  if (may_have_gone && page.forgotten_through > position_.after)
    return in_doubt("it may have been sent already: it was on its way for longer than the gateway remembers ids");
  if (parcel.is_unrecorded && page.forgotten_through > 0 && !has_bytes_of(parcel, twin)) {
    return in_doubt(
        "it may have been sent already: these folders have no record of taking it, so it may be from a backup that is "
        "older than the ids that the gateway remembers");
  }
  if (is_among(position_.doubted)) {
    return in_doubt(
        "the gateway may have lost it, and no gateway that has run since can rule out a fork: `relaymesh fork resolve` "
        "may have dropped it");
  }
  // The gateway's record of a drop goes with its disk.
  if (parcel.is_found && has_missed_fork_ && !has_bytes_of(parcel, twin)) {
    return in_doubt(
        "it was here when the folders started, and there has been a fork since they last sent a file: if they are from "
        "a backup, `relaymesh fork resolve` may have dropped it");
  }
  if (page.names_as_dropped(to_hex(parcel.content.sha256)) && !has_bytes_of(parcel, twin))
    return in_doubt(
        "the peer has it listed as dropped by `relaymesh fork resolve`, and this copy may be from a backup");
  if (page.perhaps_dropped.contains("") && !has_bytes_of(parcel, twin)) {
    return in_doubt(
        "the gateway has lost its list of what `relaymesh fork resolve` dropped, and the peer has no whole copy");
  }
  // The peer's copy may begin after a resolution under 0.6.0 or earlier.
  const bool may_be_restored = parcel.is_found || parcel.separator == kNoIdYet;
  if (page.has_unlisted_drops && may_be_restored && !is_put_back(parcel) && !has_bytes_of(parcel, twin) &&
      std::cmp_less(parcel.content.stamp.written_ns, forks_heard_ns_)) {
    return in_doubt(
        "it was written before the folders heard of the last fork, and the gateway has lost its list of what "
        "`relaymesh fork resolve` dropped: it may be from a backup");
  }
  if (parcel.is_rewritten) return {given_up(parcel, "it was written to after it was taken, so it may be half written")};
  if (!has_bytes_of(parcel, twin)) return {};
  if (!twin->outcome.empty()) {
    return {
        fmt::format("not sent, since batch {} to {} had this name and these very bytes, and was stopped ({}). To "
                    "send it again, give it another name",
                    twin->seq, folder_.peer(), twin->outcome)};
  }
  return {
      fmt::format("a duplicate, so it was not sent: batch {} to {} has this name and these very bytes. To send it all "
                  "the same, give it another name",
                  twin->seq, folder_.peer())};
}

Status Dispatcher::set_aside(const Parcel& parcel, const Verdict& verdict) {
  if (!verdict.is_in_doubt) return folder_.file_as_failed(parcel, verdict.why_not);
  RM_TRY(folder_.file_as_in_doubt(parcel, verdict.why_not));
  in_doubt_.insert(std::ranges::upper_bound(in_doubt_, parcel.number, {}, &Parcel::number), parcel);
  return {};
}

std::string Dispatcher::given_up(const Parcel& parcel, std::string_view why) const {
  if (parcel.separator == kNoIdYet) return fmt::format("not sent, since {}", why);
  return fmt::format("held, since {}. It may have been sent before that: `relaymesh trace {} {}` tells", why,
                     to_.arguments(), parcel.name);
}

Status Dispatcher::submit(const Group& group, std::string after) {
  RM_ASSIGN(const std::string peer_keys, load_peer_keys(folder_.root(), folder_.peer()));
  if (peer_keys.empty()) {
    return fail(
        "nothing records which firm had the id {0} when these files came. If they are for the one that has it now, run "
        "`relaymesh files release {1} {2}`",
        to_.peer, folder_.root().string(), to_.arguments());
  }
  Position position = position_;
  position.tried = std::max(position.tried, group.back()->number);
  RM_TRY(position == position_ ? sync_folder(folder_.folder("sending")) : set_position(position));

  std::vector<Submission> submissions;
  for (const Parcel* parcel : group) submissions.push_back(submission_of(*parcel));
  Submitted done;
  size_t count = 0;
  while (done.stop && count < group.size()) {
    if (count > 0) after = submissions[count - 1].id;
    done = client_.submit(to_, std::span(submissions).subspan(count), after, peer_keys);
    for (size_t i = 0; i < done.accepted.size(); ++i) group[count++]->is_accepted = true;
  }
  if (done.stop) return {};

  // Unless a file after the group was tried earlier, those that were plainly refused are in no doubt.
  if (position.tried == group.back()->number && count + done.unsure < group.size())
    position.tried = group[count + done.unsure]->number - 1;
  RM_TRY(set_position(position));
  // That is also the answer to an upload that was cut short or spoiled on its way.
  if (done.code == "bad_request" && !std::exchange(group[count]->had_bad_request, true)) return {};
  if (done.code == "bad_request" || done.code == "too_large")
    return folder_.file_as_failed(*group[count], done.stop.error().message);
  // The gateway has lost its disk.
  if (done.code == "predecessor_missing") doubt_accepted();
  return done.stop;
}

Result<std::vector<Answer>> Dispatcher::fetch_receipts(std::span<const Parcel> accepted, Duration wait,
                                                       std::string& problem) {
  if (accepted.empty()) return {};
  std::vector<Submission> submissions;
  for (const Parcel& parcel : accepted.first(std::min(accepted.size(), kFilesInGroup)))
    submissions.push_back(submission_of(parcel));
  Result<std::vector<Answer>> answers = client_.receipts(to_, submissions, wait);
  if (answers && answers->front().status == 200) return answers;
  if (answers && answers->front().is_stopped()) {
    RM_TRY(folder_.file_as_failed(accepted.front(), text_at(answers->front().body, "/message")));
    return {};
  }
  if (answers && answers->front().succeeded() && text_at(answers->front().body, "/state") != "forked") {
    problem = text_at(answers->front().body, "/problem");
    return {};
  }
  doubt_accepted();
  RM_TRY(answers);
  return answers->front().succeeded() ? fail("the session is forked") : answers->front().refusal();
}

void Dispatcher::doubt_accepted() {
  for (Parcel& parcel : queue_) parcel.is_accepted = false;
}

Status Dispatcher::set_aside_doubts() {
  RM_ASSIGN(const auto in_doubt, client_.in_doubt(to_));
  if (!in_doubt) return {};
  doubt_accepted();
  const std::string why = fmt::format(
      "in doubt after a fork: `relaymesh fork list {}` shows it, and `relaymesh fork resolve` decides whether it is "
      "sent. If it gets a receipt, it moves to `sent`",
      to_.arguments());
  for (Parcel& parcel : queue_) {
    if (parcel.separator == kNoIdYet || is_absent(parcel.path)) continue;
    if (parcel.content.stamp == FileStamp()) std::ignore = folder_.read_again(parcel);
    if (in_doubt->contains(id_of(parcel))) RM_TRY(folder_.file_as_in_doubt(parcel, why));
  }
  return {};
}

Status Dispatcher::settle_doubts() {
  // While it lasts, a batch still has its old receipt, though the peer may have lost it.
  RM_ASSIGN(const auto fork, client_.in_doubt(to_));
  if (fork) return {};
  const auto files = std::span(in_doubt_).first(std::min(in_doubt_.size(), kFilesInGroup));
  std::vector<std::string> ids;
  for (const Parcel& file : files) std::ranges::move(possible_ids(file), std::back_inserter(ids));
  RM_ASSIGN(const Page page, client_.find_sent(to_, ids));
  auto known = by_id(page);
  std::vector<Parcel> accepted;
  for (const Parcel& file : files) {
    // `files settle` may have sent it under either id.
    const auto [name, reused] = possible_ids(file);
    const bool is_reused = has_bytes_of(file, known[reused]);
    if (const Batch* batch = known[is_reused ? reused : name]; has_bytes_of(file, batch)) {
      accepted.emplace_back(file).content.stamp.bytes = batch->bytes;
      accepted.back().separator = is_reused ? kNameIsReused : kNameIsId;
    } else if (file.separator != kNoIdYet && is_listed_as_dropped(file, page)) {
      // One with no id came after its drop, perhaps on purpose, so it stays in doubt.
      RM_TRY(folder_.give_up_place(file));
    }
  }
  std::string problem;
  RM_ASSIGN(const auto receipts, fetch_receipts(accepted, 0s, problem));
  if (receipts.empty()) return {};
  RM_TRY(folder_.make_folders());
  RM_TRY(folder_.file_as_sent(accepted, receipts));
  return {};
}

void Dispatcher::hear_count_of_forks(const Page& page) {
  const std::optional<uint64_t> forks = count_of_forks(page.peer_epoch);
  if (!forks || forks == forks_) return;
  if (!forks_) has_missed_fork_ = *forks > position_.forks;
  const bool is_saved = !forks_ && *forks == position_.forks && position_.forks_heard_ns != 0;
  forks_heard_ns_ = is_saved ? position_.forks_heard_ns : std::chrono::system_clock::now().time_since_epoch() / 1ns;
  forks_ = forks;
}

Status Dispatcher::save_count_of_forks() {
  if (!forks_ || folder_.expects_found_files() || std::ranges::any_of(queue_, &Parcel::is_found)) return {};
  Position position = position_;
  position.forks = *forks_;
  position.forks_heard_ns = *forks_ > 0 ? forks_heard_ns_ : 0;
  return set_position(position);
}

Status Dispatcher::find_position() {
  const std::optional<Position> saved = load_position(position_file_);
  Position position = position_ = saved.value_or(position_);
  if (!saved && position_ == Position()) {
    // Files are filed in order, so those still here come after the last receipt, unless it is the first one's own.
    RM_ASSIGN(const auto receipts, list_numbered(folder_.folder("receipts")));
    const bool is_own = !receipts.empty() && receipts.back().name == queue_.front().name + ".json";
    position = {.after = receipts.empty() ? 0 : receipts.back().number - (is_own ? 1 : 0), .inherited = UINT64_MAX};
  }
  const auto unnamed = std::ranges::find(queue_, kNoIdYet, &Parcel::separator);
  position.inherited = std::min(position.inherited, unnamed == queue_.begin() ? 0 : std::prev(unnamed)->number);
  return set_position(position);
}

Status Dispatcher::set_position(const Position& position) {
  if (position_ == position) return {};
  // No file that the position has passed may come back after a loss of power, nor lose the id that it was tried under.
  RM_TRY(sync_folder(folder_.folder("sending")));
  RM_TRY(save_position(position_file_, position));
  position_ = position;
  return {};
}

}  // namespace relaymesh::bank
