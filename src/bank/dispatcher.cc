#include "bank/dispatcher.h"

#include <boost/json/serialize.hpp>

#include "bank/fields.h"
#include "base/files.h"
#include "io/log.h"

namespace relaymesh::bank {
namespace {

namespace fs = std::filesystem;
namespace json = boost::json;

constexpr size_t kMaxFilesOnTheirWay = 4096;

/// Whether the refusal is about this file, so that trying again cannot help and the next file may pass.
bool is_final(const Answer& answer) {
  const std::string code = answer.code();
  return code == "bad_request" || code == "id_conflict" || code == "too_large";
}

}  // namespace

Result<Dispatcher> Dispatcher::open(Client& client, std::string peer, fs::path root, DropRules rules) {
  Dispatcher dispatcher(client, std::move(peer), std::move(root), rules);
  for (const char* stage : {"outbox", "sending", "sent", "failed"}) RM_TRY(make_folder(dispatcher.folder(stage)));
  RM_ASSIGN(const auto claimed, list_numbered(dispatcher.folder("sending")));
  dispatcher.queue_.assign(claimed.begin(), claimed.end());
  return dispatcher;
}

Dispatcher::Dispatcher(Client& client, std::string peer, fs::path root, DropRules rules)
    : client_(client), peer_(std::move(peer)), root_(std::move(root)), outbox_(folder("outbox"), rules) {}

Status Dispatcher::step(Instant now, Duration wait) {
  RM_TRY(claim_files(now));
  Status submitted = submit_files();
  RM_TRY(gather_receipts(wait));
  return submitted;
}

Status Dispatcher::claim_files(Instant now) {
  RM_ASSIGN(const auto names, outbox_.settled(now));
  const size_t before = queue_.size();
  for (const std::string& name : names) {
    if (queue_.size() >= kMaxFilesOnTheirWay) break;
    if (name.size() > kMaxNameBytes) {
      const NumberedFile file{.name = name.substr(0, kMaxNameBytes), .path = outbox_.path() / name};
      RM_TRY(
          file_as_failed(file, fmt::format("its name had {} bytes, and the limit is {}", name.size(), kMaxNameBytes)));
      continue;
    }
    const uint64_t number = queue_.empty() ? 1 : queue_.back().number + 1;
    const fs::path claimed = folder("sending") / numbered_name(number, name);
    RM_ASSIGN(const bool taken, outbox_.take(name, claimed));
    if (taken) queue_.push_back({number, name, claimed});
  }
  return queue_.size() > before ? sync_folder(folder("sending")) : Status();
}

Status Dispatcher::submit_files() {
  while (accepted_ < queue_.size()) {
    const auto file = queue_.begin() + static_cast<ptrdiff_t>(accepted_);
    if (!stamp_of(file->path)) {
      io::log_warning("file_withdrawn", {{"peer", peer_}, {"file", file->name}});
      queue_.erase(file);
      continue;
    }
    const std::string after = accepted_ > 0 ? std::prev(file)->name : "";
    RM_ASSIGN(const Answer answer, client_.submit({peer_, file->name, file->path, after}));
    if (answer.status == 200 || answer.status == 202) {
      ++accepted_;
    } else if (is_final(answer)) {
      RM_TRY(file_as_failed(*file, answer.refusal().value().message));
      queue_.erase(file);
    } else {
      // Without the predecessor, the gateway has lost its disk.
      if (answer.code() == "predecessor_missing") accepted_ = 0;
      if (answer.code() == "forked") RM_TRY(set_aside_doubts());
      return answer.refusal();
    }
  }
  return {};
}

Status Dispatcher::gather_receipts(Duration wait) {
  for (; accepted_ > 0; wait = 0s) {
    const NumberedFile& file = queue_.front();
    RM_ASSIGN(const Answer answer, client_.receipt(peer_, file.name, wait));
    if (answer.code() == "forked" || text_at(answer.body, "/state") == "forked") RM_TRY(set_aside_doubts());
    if (answer.status == 202) break;
    if (answer.status != 200) {
      if (answer.status == 404) accepted_ = 0;
      return answer.refusal();
    }
    RM_TRY(file_as_sent(file, answer.body));
    queue_.pop_front();
    --accepted_;
  }
  return {};
}

Status Dispatcher::set_aside_doubts() {
  RM_ASSIGN(const json::value fork, client_.get(peer_path("forks", peer_)));
  std::set<std::string> in_doubt;
  for (const json::value& batch : list_at(fork, "/in_doubt")) in_doubt.insert(text_at(batch, "/id"));
  accepted_ = 0;
  for (auto file = queue_.begin(); file != queue_.end();) {
    if (!in_doubt.contains(file->name)) {
      ++file;
      continue;
    }
    RM_TRY(file_as_failed(*file, fmt::format("in doubt after a fork: `relaymesh fork list {}` shows it, and `relaymesh "
                                             "fork resolve` decides whether it is sent",
                                             peer_)));
    file = queue_.erase(file);
  }
  return {};
}

Status Dispatcher::file_as_sent(const NumberedFile& file, const json::value& receipt) {
  const uint64_t seq = count_at(receipt, "/seq");
  RM_TRY(replace_file(folder("receipts") / numbered_name(seq, file.name + ".json"),
                      as_bytes(json::serialize(receipt) + "\n")));
  if (stamp_of(file.path)) RM_TRY(move_file(file.path, free_path(folder("sent"), file.name)));
  io::log_info("file_sent", {{"peer", peer_}, {"file", file.name}, {"seq", seq}});
  return {};
}

Status Dispatcher::file_as_failed(const NumberedFile& file, std::string_view why) {
  const fs::path kept = free_path(folder("failed"), file.name);
  RM_TRY(replace_file(folder("reasons") / (kept.filename().string() + ".txt"), as_bytes(fmt::format("{}\n", why))));
  RM_TRY(move_file(file.path, kept));
  io::log_error("file_failed", {{"peer", peer_}, {"file", file.name}, {"reason", why}});
  return {};
}

}  // namespace relaymesh::bank
