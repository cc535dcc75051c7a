#include "bank/dispatcher.h"

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <future>
#include <set>

#include "bank/fields.h"
#include "bank/file_names.h"
#include "base/files.h"
#include "io/log.h"

namespace relaymesh::bank {
namespace {

namespace fs = std::filesystem;
namespace json = boost::json;

constexpr size_t kFilesInGroup = 512;
/// A file waits at the gateway for only a second for the one before it, so a group ends with any large file.
constexpr uint64_t kBytesInGroup = 4 * 1024 * 1024;
constexpr std::string_view kPositionFile = "position.json";

bool has_same_bytes(const Page& page, const Content& content) {
  return !page.batches.empty() && page.batches.front().sha256 == to_hex(content.sha256);
}

}  // namespace

std::string Dispatcher::Parcel::id() const {
  return file.separator == kNameIsReused && content ? id_for_reused_name(file.name, content->sha256) : file.name;
}

Status Dispatcher::step(Duration wait) {
  for (NumberedFile& file : folder_.fetch_taken(queue_.empty() ? wait : 0s)) {
    const State state = file.separator == kNoIdYet ? State::kHasNoId : State::kPerhapsSent;
    queue_.push_back({std::move(file), state});
  }
  Status sent;
  Status gathered;
  if (!queue_.empty()) {
    RM_TRY(folder_.make_folders());
    if (!position_) RM_TRY(load_position());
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

Status Dispatcher::send_group() {
  const size_t end = std::min(queue_.size(), accepted_ + files_to_offer_);
  const auto send = [this]() -> Status {
    RM_ASSIGN(const Group group, next_group());
    RM_TRY(identify(group));
    return submit(group);
  };
  Status sent = send();
  tidy_queue(end);
  return sent;
}

Result<Dispatcher::Group> Dispatcher::next_group() {
  Group group;
  std::set<std::string_view> names;
  uint64_t bytes = 0;
  for (size_t i = accepted_; i < std::min(queue_.size(), accepted_ + files_to_offer_) && bytes < kBytesInGroup; ++i) {
    Parcel& parcel = queue_[i];
    // The second file of a name can be given its id only once the gateway knows the first.
    if (!names.insert(parcel.file.name).second) break;
    const std::optional<FileStamp> stamp = stamp_of(parcel.file.path);
    if (!stamp && errno == ENOENT) {
      io::log_warning("file_withdrawn", {{"peer", folder_.peer()}, {"file", parcel.file.name}});
      parcel.state = State::kGone;
      continue;
    }
    if (!parcel.content || !stamp || stamp->written_ns != parcel.content->stamp.written_ns) {
      RM_ASSIGN(parcel.content, hash_file(parcel.file.path));
    }
    bytes += parcel.content->stamp.bytes;
    group.push_back(&parcel);
  }
  return group;
}

Status Dispatcher::identify(const Group& group) {
  Group unknown;
  std::vector<std::string> ids;
  for (Parcel* parcel : group) {
    if (parcel->state != State::kHasNoId && parcel->state != State::kPerhapsSent) continue;
    unknown.push_back(parcel);
    ids.push_back(parcel->file.name);
    ids.push_back(id_for_reused_name(parcel->file.name, parcel->content.value_or(Content()).sha256));
  }
  if (unknown.empty()) return {};
  RM_ASSIGN(const std::vector<Page> pages, client_.find_sent(folder_.peer(), ids));
  // Ids are given in order, so if the first file has none, no file has.
  if (queue_.front().state == State::kHasNoId) RM_TRY(save_position(pages.front().accepted_through));
  for (size_t i = 0; i < unknown.size(); ++i) {
    Parcel& parcel = *unknown[i];
    if (parcel.state == State::kPerhapsSent) RM_TRY(find_earlier_try(parcel, pages[2 * i], pages[2 * i + 1]));
    if (parcel.state == State::kHasNoId) RM_TRY(give_id(parcel, pages[2 * i], pages[2 * i + 1]));
  }
  return {};
}

Status Dispatcher::find_earlier_try(Parcel& parcel, const Page& by_name, const Page& by_content) {
  const Page& page = parcel.file.separator == kNameIsReused ? by_content : by_name;
  if (has_same_bytes(page, parcel.content.value_or(Content()))) {
    parcel.state = State::kAccepted;
  } else if (page.forgotten_through > position_) {
    return file_as_failed(
        parcel, fmt::format("held, since it may have been sent already: it was on its way for longer than the gateway "
                            "remembers ids. Ask {} whether it has the file. If not, move it into the outbox again",
                            folder_.peer()));
  } else {
    // Another program of this bank may have taken the id.
    parcel.state = page.batches.empty() ? State::kUnsent : State::kHasNoId;
  }
  return {};
}

Status Dispatcher::give_id(Parcel& parcel, const Page& by_name, const Page& by_content) {
  for (const Page* page : {&by_name, &by_content}) {
    if (!has_same_bytes(*page, parcel.content.value_or(Content()))) continue;
    return file_as_failed(parcel, fmt::format("a duplicate, so it was not sent: batch {} to {} has this name and these "
                                              "very bytes. To send it all the same, give it another name",
                                              page->batches.front().seq, folder_.peer()));
  }
  const char separator = by_name.batches.empty() ? kNameIsId : kNameIsReused;
  const fs::path path = folder_.folder("sending") / numbered_name(parcel.file.number, parcel.file.name, separator);
  RM_TRY(move_file(parcel.file.path, path));
  parcel.file.separator = separator;
  parcel.file.path = path;
  parcel.state = State::kUnsent;
  return {};
}

Submission Dispatcher::submission_of(const Parcel& parcel) const {
  return {.peer = folder_.peer(),
          .id = parcel.id(),
          .file = parcel.file.path,
          .content = parcel.content.value_or(Content()),
          .name = parcel.file.separator == kNameIsReused ? parcel.file.name : ""};
}

Status Dispatcher::submit(const Group& group) {
  Group unsent;
  std::vector<Submission> submissions;
  std::string previous = accepted_ > 0 ? queue_[accepted_ - 1].id() : "";
  for (Parcel* parcel : group) {
    if (parcel->state == State::kGone) continue;
    const std::string after = std::exchange(previous, parcel->id());
    if (parcel->state == State::kAccepted) continue;
    unsent.push_back(parcel);
    submissions.emplace_back(submission_of(*parcel)).after = after;
  }
  if (unsent.empty()) return {};
  RM_TRY(sync_folder(folder_.folder("sending")));

  const std::vector<Result<Answer>> answers = client_.submit(submissions);
  for (size_t i = 0; i < answers.size(); ++i) {
    // A failed disk may have taken the batch, and so may a gateway whose proxy gave up on it.
    const bool is_refused = answers[i] && answers[i]->status / 100 == 4 && !answers[i]->code().empty();
    const bool is_accepted = answers[i] && answers[i]->succeeded();
    unsent[i]->state = is_accepted ? State::kAccepted : is_refused ? State::kUnsent : State::kPerhapsSent;
  }
  const auto first =
      std::ranges::find_if(unsent, [](const Parcel* parcel) { return parcel->state != State::kAccepted; });
  if (first == unsent.end()) return {};
  RM_ASSIGN(const Answer answer, Result<Answer>(answers[first - unsent.begin()]));
  const std::string code = answer.code();
  if (code == "bad_request" || code == "too_large") return file_as_failed(**first, answer.refusal().value().message);
  if (code == "id_conflict") (*first)->state = State::kPerhapsSent;
  if (code == "predecessor_missing") {
    // It only came too soon, or else the gateway has lost its disk.
    if (first != unsent.begin()) return {};
    doubt_accepted();
  }
  return answer.refusal();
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
  RM_ASSIGN(const json::value fork, client_.get(peer_path("forks", folder_.peer()), "/forked"));
  if (!flag_at(fork, "/forked")) return {};
  std::set<std::string> in_doubt;
  for (const json::value& batch : list_at(fork, "/in_doubt")) in_doubt.insert(text_at(batch, "/id"));
  doubt_accepted();
  const std::string why = fmt::format(
      "in doubt after a fork: `relaymesh fork list {}` shows it, and `relaymesh fork resolve` decides whether it is "
      "sent",
      folder_.peer());
  Status filed;
  for (Parcel& parcel : queue_) {
    if (parcel.state == State::kHasNoId) continue;
    if (!parcel.content) parcel.content = hash_file(parcel.file.path).value_or(Content());
    if (filed && in_doubt.contains(parcel.id())) filed = file_as_failed(parcel, why);
  }
  tidy_queue(queue_.size());
  return filed;
}

Status Dispatcher::file_as_failed(Parcel& parcel, std::string_view why) {
  RM_TRY(folder_.file_as_failed(parcel.file, why));
  parcel.state = State::kGone;
  return {};
}

Result<std::vector<json::value>> Dispatcher::fetch_receipts(Duration wait) {
  problem_.clear();
  if (accepted_ == 0) return {};
  std::vector<Submission> submissions;
  for (size_t i = 0; i < std::min(accepted_, receipts_to_ask_); ++i) submissions.push_back(submission_of(queue_[i]));
  std::vector<Result<Answer>> answers = client_.receipts(std::span(submissions).first(1), wait);
  if (answers.front() && answers.front()->status == 200) {
    std::ranges::move(client_.receipts(std::span(submissions).subspan(1), 0s), std::back_inserter(answers));
  }
  std::vector<json::value> receipts;
  for (Result<Answer>& answer : answers) {
    if (!answer || answer->status != 200) break;
    receipts.push_back(std::move(answer->body));
  }
  receipts_to_ask_ = std::clamp<size_t>(std::max(4 * receipts.size(), receipts_to_ask_ / 2), 8, 2 * kFilesInGroup);
  if (!receipts.empty()) return receipts;

  const Result<Answer>& answer = answers.front();
  if (answer && answer->succeeded() && text_at(answer->body, "/state") != "forked") {
    problem_ = text_at(answer->body, "/problem");
    return {};
  }
  doubt_accepted();
  RM_TRY(answer);
  return answer->succeeded() ? fail("the session is forked") : answer->refusal();
}

Status Dispatcher::file_as_sent(const std::vector<json::value>& receipts, const Task& meanwhile) {
  if (receipts.empty()) return {};
  std::vector<NumberedFile> files;
  files.reserve(receipts.size());
  for (size_t i = 0; i < receipts.size(); ++i) files.push_back(queue_[i].file);
  size_t moved = 0;
  // Deferred only if no thread can be had.
  auto writing =
      std::async(std::launch::async | std::launch::deferred, [&] { return write_as_sent(receipts, files, moved); });
  meanwhile();
  const Status written = writing.get();
  queue_.erase(queue_.begin(), queue_.begin() + static_cast<ptrdiff_t>(moved));
  accepted_ -= std::min(accepted_, moved);
  RM_TRY(written);
  return save_position(count_at(receipts.back(), "/seq"));
}

Status Dispatcher::write_as_sent(const std::vector<json::value>& receipts, const std::vector<NumberedFile>& files,
                                 size_t& moved) const {
  RM_TRY(make_folder(private_folder_));
  std::vector<fs::path> drafts;
  for (const json::value& receipt : receipts) {
    const fs::path& path = drafts.emplace_back(private_folder_ / fmt::format("receipt-{}", drafts.size()));
    RM_ASSIGN(const Descriptor file, open_to_write(path));
    if (!write_all(file, as_bytes(json::serialize(receipt) + "\n"))) return cannot("write", path);
  }
  RM_TRY(sync_files(drafts));
  for (size_t i = 0; i < receipts.size(); ++i) {
    const std::string name = numbered_name(count_at(receipts[i], "/seq"), files[i].name + ".json");
    RM_TRY(move_file(drafts[i], folder_.folder("receipts") / name));
  }
  RM_TRY(sync_folder(folder_.folder("receipts")));

  for (const json::value& receipt : receipts) {
    const NumberedFile& file = files[moved];
    if (stamp_of(file.path)) RM_TRY(move_file(file.path, free_path(folder_.folder("sent"), file.name)));
    io::log_info("file_sent", {{"peer", folder_.peer()}, {"file", file.name}, {"seq", count_at(receipt, "/seq")}});
    ++moved;
  }
  return {};
}

Status Dispatcher::load_position() {
  if (const Result<Bytes> text = read_file(private_folder_ / kPositionFile, 4096)) {
    json::error_code not_json;
    position_ = count_at(json::parse(as_text(*text), not_json), "/after");
    return {};
  }
  // Files are filed in order, so those still here come after the last receipt, unless it is the first one's own.
  RM_ASSIGN(const auto receipts, list_numbered(folder_.folder("receipts")));
  if (receipts.empty()) return save_position(0);
  return save_position(receipts.back().number - (receipts.back().name == queue_.front().file.name + ".json" ? 1 : 0));
}

Status Dispatcher::save_position(uint64_t position) {
  if (position_ == position) return {};
  // No file that the position has passed may come back after a loss of power.
  RM_TRY(sync_folder(folder_.folder("sending")));
  RM_TRY(replace_file(private_folder_ / kPositionFile, as_bytes(json::serialize(json::object{{"after", position}}))));
  position_ = position;
  return {};
}

}  // namespace relaymesh::bank
