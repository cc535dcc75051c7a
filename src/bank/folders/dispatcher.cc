#include "bank/folders/dispatcher.h"

#include <future>
#include <set>

#include "bank/client/fields.h"
#include "bank/client/file_names.h"
#include "bank/folders/peer_keys.h"
#include "base/files.h"
#include "io/log.h"

namespace relaymesh::bank {
namespace {

namespace fs = std::filesystem;
namespace json = boost::json;

constexpr size_t kFilesInGroup = 1000;
constexpr uint64_t kBytesInGroup = 64 * 1024 * 1024;
constexpr size_t kFilesSoughtInStep = 32;
constexpr std::string_view kPositionFile = "position.json";

bool has_same_bytes(const Batch* batch, const Content& content) {
  return batch != nullptr && batch->sha256 == to_hex(content.sha256);
}

}  // namespace

std::string Dispatcher::Parcel::id() const {
  return file.separator == kNameIsReused ? id_for_reused_name(file.name, content.sha256) : file.name;
}

Submission Dispatcher::Parcel::submission() const {
  return {id(), file.path, content, file.separator == kNameIsReused ? file.name : ""};
}

Status Dispatcher::step(Duration wait) {
  if (queue_.empty()) folder_.await_taken(wait);
  RM_TRY(update_queue());
  Status sent;
  Status gathered;
  if (!queue_.empty()) {
    RM_TRY(folder_.make_folders());
    if (!knows_position_) RM_TRY(find_position());
    const Task send_once = [&, done = false]() mutable {
      if (std::exchange(done, true)) return;
      sent = send_group();
      files_to_offer_ = sent ? std::min(kFilesInGroup, 8 * files_to_offer_) : 1;
    };
    // If an earlier group may have its receipts, this one goes while those are filed.
    if (accepted_ == 0) send_once();
    gathered = fetch_receipts(accepted_ == queue_.size() ? wait : 0s).and_then([&](const auto& receipts) {
      return file_as_sent(receipts, send_once);
    });
    send_once();
    // The gateway's refusals say which, but not those of a lookup.
    if (!sent || !gathered) std::ignore = set_aside_doubts();
  }

  Notices::Reasons reasons;
  if (accepted_ > 0 && !problem_.empty()) reasons[queue_.front().file.name] = problem_;
  const Status& outcome = sent ? gathered : sent;
  if (!outcome && accepted_ < queue_.size()) reasons[queue_[accepted_].file.name] = outcome.error().message;
  folder_.notices().post(Notices::Stage::kSending, std::move(reasons));
  return outcome;
}

Status Dispatcher::update_queue() {
  // An accepted file that is withdrawn would otherwise be missed only once its receipt has come.
  for (size_t i = 0; i < std::min(queue_.size(), kFilesSoughtInStep); ++i)
    misses_file_ |= is_absent(queue_[next_to_seek_++ % queue_.size()].file.path);
  RM_ASSIGN(SendingFolder::Taken taken, folder_.fetch_taken(queue_.empty() || misses_file_));
  if (taken.are_all) {
    // From here on it is as after a restart.
    queue_.clear();
    accepted_ = 0;
    knows_position_ = false;
    misses_file_ = false;
  }
  for (NumberedFile& file : taken.files) {
    const State state = file.separator == kNoIdYet ? State::kHasNoId : State::kPerhapsSent;
    queue_.push_back({std::move(file), state});
  }
  return {};
}

Status Dispatcher::send_group() {
  const size_t end = std::min(queue_.size(), accepted_ + files_to_offer_);
  const auto send = [this]() -> Status {
    RM_ASSIGN(const Group group, next_group());
    RM_TRY(identify(group));
    return submit(group);
  };
  Status sent = send();
  tidy_queue(end);
  Position position = position_;
  position.tried = std::min(position.tried, last_perhaps_sent());
  RM_TRY(set_position(position));
  return sent;
}

uint64_t Dispatcher::last_perhaps_sent() const {
  uint64_t last = 0;
  for (const Parcel& parcel : queue_) {
    if (parcel.file.separator == kNoIdYet) break;
    if (parcel.state == State::kPerhapsSent || parcel.state == State::kAccepted) last = parcel.file.number;
  }
  return last;
}

Result<Dispatcher::Group> Dispatcher::next_group() {
  Group group;
  std::set<std::string_view> names;
  uint64_t bytes = 0;
  for (size_t i = accepted_; i < std::min(queue_.size(), accepted_ + files_to_offer_) && bytes < kBytesInGroup; ++i) {
    Parcel& parcel = queue_[i];
    // The second file of a name can be given its id only once the gateway knows the first.
    if (!names.insert(parcel.file.name).second) break;
    RM_ASSIGN(const bool is_read, read(parcel));
    if (!is_read) break;
    bytes += parcel.content.stamp.bytes;
    group.push_back(&parcel);
  }
  return group;
}

Result<bool> Dispatcher::read(Parcel& parcel) {
  if (parcel.state == State::kAccepted) return true;
  RM_ASSIGN(const std::optional<FileStamp> stamp, look_at(parcel.file.path));
  if (!stamp) {
    misses_file_ = true;
    return false;
  }
  if (!may_read(parcel.file.path) && errno == EACCES) {
    RM_TRY(give_up(parcel, "this user may no longer read it"));
    return false;
  }
  if (stamp->has_same_writes(parcel.content.stamp)) return true;
  RM_ASSIGN(parcel.content, hash_file(parcel.file.path));
  if (parcel.state == State::kUnsent) parcel.state = State::kPerhapsSent;
  return true;
}

Status Dispatcher::identify(const Group& group) {
  Group unknown;
  std::vector<std::string> ids;
  for (Parcel* parcel : group) {
    if (parcel->state == State::kAccepted || parcel->state == State::kGone) continue;
    unknown.push_back(parcel);
    ids.push_back(parcel->file.name);
    ids.push_back(id_for_reused_name(parcel->file.name, parcel->content.sha256));
  }
  if (unknown.empty()) return {};
  RM_ASSIGN(const Page page, client_.find_sent(folder_.peer(), ids));
  RM_TRY(follow(page));
  std::map<std::string, const Batch*> known;
  for (const Batch& batch : page.batches) known[batch.id] = &batch;
  for (size_t i = 0; i < unknown.size(); ++i) {
    Parcel& parcel = *unknown[i];
    if (parcel.state == State::kUnsent && known[parcel.id()] != nullptr) parcel.state = State::kPerhapsSent;
    if (parcel.state == State::kPerhapsSent) RM_TRY(find_earlier_try(parcel, known[parcel.id()], page));
    const bool is_to_send = parcel.state == State::kHasNoId || parcel.state == State::kUnsent;
    if (is_to_send && folder_.was_written_since_taken(parcel.file, parcel.content)) {
      RM_TRY(give_up(parcel, "it was written to after it was taken, so it may be half written"));
    }
    if (parcel.state == State::kHasNoId) RM_TRY(give_id(parcel, known[ids[2 * i]], known[ids[2 * i + 1]]));
  }
  return {};
}

Status Dispatcher::find_earlier_try(Parcel& parcel, const Batch* found, const Page& page) {
  if (has_same_bytes(found, parcel.content)) {
    parcel.state = State::kAccepted;
  } else if (page.dropped.contains(to_hex(parcel.content.sha256)) &&
             parcel.file.number <= std::max(position_.doubted, position_.inherited)) {
    return file_as_failed(parcel,
                          "it was in doubt after a fork, and `relaymesh fork resolve` dropped it. To send it all the "
                          "same, move it into the outbox again");
  } else if (page.forgotten_through > position_.after) {
    return file_as_failed(
        parcel, fmt::format("held, since it may have been sent already: it was on its way for longer than the gateway "
                            "remembers ids. Ask {} whether it has the file. If not, move it into the outbox again",
                            folder_.peer()));
  } else if (parcel.file.number <= position_.doubted) {
    return file_as_failed(parcel, fmt::format("held, since the gateway may have lost it, and no gateway that has run "
                                              "since can rule out a fork: `relaymesh fork resolve` may have dropped "
                                              "it. If {} lacks it and should have it, move it into the outbox again",
                                              folder_.peer()));
  } else {
    // Another program of this bank may have taken the id.
    parcel.state = found == nullptr ? State::kUnsent : State::kHasNoId;
  }
  return {};
}

Status Dispatcher::give_id(Parcel& parcel, const Batch* by_name, const Batch* by_content) {
  for (const Batch* batch : {by_name, by_content}) {
    if (!has_same_bytes(batch, parcel.content)) continue;
    return file_as_failed(parcel, fmt::format("a duplicate, so it was not sent: batch {} to {} has this name and these "
                                              "very bytes. To send it all the same, give it another name",
                                              batch->seq, folder_.peer()));
  }
  const char separator = by_name == nullptr ? kNameIsId : kNameIsReused;
  const fs::path path = folder_.folder("sending") / numbered_name(parcel.file.number, parcel.file.name, separator);
  if (path != parcel.file.path) RM_TRY(move_file(parcel.file.path, path));
  parcel.file.separator = separator;
  parcel.file.path = path;
  parcel.state = State::kUnsent;
  return {};
}

Status Dispatcher::submit(const Group& group) {
  Group unsent;
  std::vector<Submission> submissions;
  std::string previous = accepted_ > 0 ? queue_[accepted_ - 1].id() : "";
  for (Parcel* parcel : group) {
    // A later one's number may be older than the files before it, and would not keep the next one behind those.
    if (parcel->state == State::kAccepted && unsent.empty()) previous = parcel->id();
    if (parcel->state != State::kUnsent) continue;
    unsent.push_back(parcel);
    submissions.push_back(parcel->submission());
  }
  if (unsent.empty()) return {};
  RM_ASSIGN(const std::string peer_keys, load_peer_keys(folder_.root(), folder_.peer()));
  if (peer_keys.empty()) {
    return fail(
        "nothing records which firm had the id {0} when these files came. If they are for the one that has it "
        "now, run `relaymesh files release {1} {0}`",
        folder_.peer(), folder_.root().string());
  }
  RM_TRY(sync_folder(folder_.folder("sending")));
  Position position = position_;
  position.tried = std::max(position.tried, unsent.back()->file.number);
  RM_TRY(set_position(position));

  Submitted done;
  size_t count = 0;
  while (done.stop && count < unsent.size()) {
    if (count > 0) previous = submissions[count - 1].id;
    done = client_.submit(folder_.peer(), std::span(submissions).subspan(count), previous, peer_keys);
    for (size_t i = 0; i < done.accepted.size(); ++i) unsent[count++]->state = State::kAccepted;
  }
  if (done.stop) return {};
  for (Parcel* parcel : std::span(unsent).subspan(count, done.unsure)) parcel->state = State::kPerhapsSent;
  Parcel& refused = *unsent[count];
  // That is also the answer to an upload that was cut short or spoiled on its way.
  if (done.code == "bad_request" && !std::exchange(refused.had_bad_request, true)) return {};
  if (done.code == "bad_request" || done.code == "too_large") return file_as_failed(refused, done.stop.error().message);
  // The gateway has lost its disk.
  if (done.code == "predecessor_missing") doubt_accepted();
  return done.stop;
}

void Dispatcher::tidy_queue(size_t end) {
  const auto first = queue_.begin() + static_cast<ptrdiff_t>(accepted_);
  const auto last = queue_.begin() + static_cast<ptrdiff_t>(end);
  queue_.erase(std::remove_if(first, last, [](const Parcel& parcel) { return parcel.state == State::kGone; }), last);
  while (accepted_ < queue_.size() && queue_[accepted_].state == State::kAccepted) ++accepted_;
}

void Dispatcher::doubt_accepted() {
  for (Parcel& parcel : queue_) {
    if (parcel.state == State::kAccepted) parcel.state = State::kPerhapsSent;
  }
  accepted_ = 0;
}

Status Dispatcher::set_aside_doubts() {
  RM_ASSIGN(const auto in_doubt, client_.in_doubt(folder_.peer()));
  if (!in_doubt) return {};
  doubt_accepted();
  const std::string why = fmt::format(
      "in doubt after a fork: `relaymesh fork list {}` shows it, and `relaymesh fork resolve` decides whether it is "
      "sent. It stays here even if it is, or if the fork is mended: `relaymesh trace` then tells",
      folder_.peer());
  Status filed;
  for (Parcel& parcel : queue_) {
    if (parcel.state == State::kHasNoId) continue;
    if (parcel.file.separator == kNameIsReused) parcel.content = hash_file(parcel.file.path).value_or(parcel.content);
    if (filed && in_doubt->contains(parcel.id())) filed = file_as_failed(parcel, why);
  }
  tidy_queue(queue_.size());
  return filed;
}

Status Dispatcher::file_as_failed(Parcel& parcel, std::string_view why) {
  RM_TRY(folder_.file_as_failed(parcel.file, why));
  parcel.state = State::kGone;
  return {};
}

Status Dispatcher::give_up(Parcel& parcel, std::string_view why) {
  if (parcel.file.separator == kNoIdYet) return file_as_failed(parcel, fmt::format("not sent, since {}", why));
  return file_as_failed(
      parcel, fmt::format("held, since {}. It may have been sent before that: `relaymesh trace {} {}` tells", why,
                          folder_.peer(), parcel.file.name));
}

Result<std::vector<json::value>> Dispatcher::fetch_receipts(Duration wait) {
  problem_.clear();
  if (accepted_ == 0) return {};
  std::vector<Submission> submissions;
  for (size_t i = 0; i < std::min(accepted_, kFilesInGroup); ++i) submissions.push_back(queue_[i].submission());
  Result<std::vector<Answer>> answers = client_.receipts(folder_.peer(), submissions, wait);
  if (answers && answers->front().status == 200) {
    std::vector<json::value> receipts;
    for (Answer& answer : *answers) receipts.push_back(std::move(answer.body));
    return receipts;
  }
  if (answers && answers->front().succeeded() && text_at(answers->front().body, "/state") != "forked") {
    problem_ = text_at(answers->front().body, "/problem");
    return {};
  }
  doubt_accepted();
  RM_TRY(answers);
  return answers->front().succeeded() ? fail("the session is forked") : answers->front().refusal();
}

Status Dispatcher::file_as_sent(const std::vector<json::value>& receipts, const Task& meanwhile) {
  if (receipts.empty()) return {};
  const std::vector<Parcel> parcels(queue_.begin(), queue_.begin() + static_cast<ptrdiff_t>(receipts.size()));
  size_t moved = 0;
  // Deferred only if no thread can be had.
  auto writing =
      std::async(std::launch::async | std::launch::deferred, [&] { return write_as_sent(receipts, parcels, moved); });
  meanwhile();
  const Status written = writing.get();
  queue_.erase(queue_.begin(), queue_.begin() + static_cast<ptrdiff_t>(moved));
  accepted_ -= std::min(accepted_, moved);
  RM_TRY(written);
  if (moved < receipts.size()) {
    misses_file_ = true;
    return {};
  }
  // The sending has moved the rest of it meanwhile.
  Position filed = position_;
  filed.after = count_at(receipts.back(), "/seq");
  return set_position(filed);
}

Status Dispatcher::write_as_sent(const std::vector<json::value>& receipts, const std::vector<Parcel>& parcels,
                                 size_t& moved) const {
  std::vector<NumberedFile> files;
  files.reserve(parcels.size());
  for (const Parcel& parcel : parcels) files.push_back(parcel.file);
  RM_TRY(folder_.file_receipts(receipts, files));
  for (; moved < parcels.size() && !is_absent(files[moved].path); ++moved) {
    const Content sent = parcels[moved].content;
    RM_TRY(folder_.file_as_sent(files[moved], sent, count_at(receipts[moved], "/seq")));
  }
  return {};
}

Status Dispatcher::find_position() {
  std::optional<Position> position = load_position(private_folder_ / kPositionFile);
  if (!position) {
    // Files are filed in order, so those still here come after the last receipt, unless it is the first one's own.
    RM_ASSIGN(const auto receipts, list_numbered(folder_.folder("receipts")));
    const bool is_own = !receipts.empty() && receipts.back().name == queue_.front().file.name + ".json";
    const uint64_t after = receipts.empty() ? 0 : receipts.back().number - (is_own ? 1 : 0);
    position = {.after = after, .inherited = last_perhaps_sent()};
    RM_TRY(save_position(private_folder_ / kPositionFile, *position));
  }
  position_ = std::move(*position);
  position_.inherited = std::min(position_.inherited, last_perhaps_sent());
  knows_position_ = true;
  return {};
}

Status Dispatcher::follow(const Page& page) {
  // Ids are given in order, so if the first file has none, no file has.
  Position position = queue_.front().file.separator == kNoIdYet ? Position{.after = page.accepted_through} : position_;
  // After a rollback, the files that are sent again get lower numbers.
  position.after = std::min(position.after, page.accepted_through);
  position.follow(page);
  return set_position(position);
}

Status Dispatcher::set_position(const Position& position) {
  if (position_ == position) return {};
  // No file that the position has passed may come back after a loss of power.
  RM_TRY(sync_folder(folder_.folder("sending")));
  RM_TRY(save_position(private_folder_ / kPositionFile, position));
  position_ = position;
  return {};
}

}  // namespace relaymesh::bank
