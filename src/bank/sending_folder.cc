#include "bank/sending_folder.h"

#include <unistd.h>

#include "bank/file_names.h"
#include "base/files.h"
#include "io/log.h"

namespace relaymesh::bank {
namespace {

namespace fs = std::filesystem;

constexpr size_t kFilesInGroup = 512;

}  // namespace

Result<std::unique_ptr<SendingFolder>> SendingFolder::open(RenameWatch& watch, fs::path root, std::string peer,
                                                           DropRules rules) {
  std::unique_ptr<SendingFolder> opened(new SendingFolder(watch, std::move(root), std::move(peer), rules));
  RM_TRY(opened->make_folders());
  RM_TRY(watch.watch(opened->outbox_.path()));
  RM_ASSIGN(opened->taken_, list_numbered(opened->folder("sending")));
  if (!opened->taken_.empty()) opened->last_number_ = opened->taken_.back().number;
  return opened;
}

SendingFolder::SendingFolder(RenameWatch& watch, fs::path root, std::string peer, DropRules rules)
    : root_(std::move(root)),
      peer_(std::move(peer)),
      outbox_(watch, folder("outbox"), rules),
      notices_(folder("reasons")) {}

Status SendingFolder::make_folders() const {
  for (const char* stage : {"sending", "sent", "receipts", "failed"}) RM_TRY(make_folder(folder(stage)));
  return {};
}

Status SendingFolder::take_files(Instant now) {
  RM_ASSIGN(const auto names, outbox_.complete(now));
  Status taken;
  for (size_t first = 0; taken && (first < names.size() || !unsynced_.empty()); first += kFilesInGroup) {
    const std::span<const std::string> rest = std::span(names).subspan(std::min(first, names.size()));
    taken = take_group(rest.first(std::min(kFilesInGroup, rest.size())));
  }
  notices_.post(Notices::Stage::kOutbox, outbox_.waiting(now));
  return taken;
}

Status SendingFolder::take_group(std::span<const std::string> names) {
  RM_TRY(make_folders());
  // Or a loss of power could leave half a file where only whole ones are.
  std::vector<fs::path> paths;
  for (const std::string& name : names) {
    if (::eaccess((outbox_.path() / name).c_str(), R_OK) == 0) paths.push_back(outbox_.path() / name);
  }
  RM_TRY(sync_files(paths));
  for (const std::string& name : names) RM_TRY(take(name, unsynced_));
  if (unsynced_.empty()) return {};
  RM_TRY(sync_folder(folder("sending")));

  const std::lock_guard lock(mutex_);
  std::ranges::move(std::exchange(unsynced_, {}), std::back_inserter(taken_));
  taken_changed_.notify_one();
  return {};
}

Status SendingFolder::take(const std::string& name, std::vector<NumberedFile>& taken) {
  if (name.size() > kMaxNameBytes) {
    return file_as_failed({.name = file_name_for(name, kMaxNameBytes), .path = outbox_.path() / name},
                          fmt::format("its name had {} bytes, and the limit is {}", name.size(), kMaxNameBytes));
  }
  const fs::path path = folder("sending") / numbered_name(last_number_ + 1, name, kNoIdYet);
  RM_ASSIGN(const bool moved, outbox_.take(name, path));
  if (moved) taken.push_back({++last_number_, kNoIdYet, name, path});
  return {};
}

std::vector<NumberedFile> SendingFolder::fetch_taken(Duration most_wait) {
  std::unique_lock lock(mutex_);
  taken_changed_.wait_for(lock, most_wait, [this] { return !taken_.empty(); });
  return std::exchange(taken_, {});
}

Status SendingFolder::file_as_failed(const NumberedFile& file, std::string_view why) {
  const fs::path kept = free_path(folder("failed"), file.name);
  RM_TRY(replace_file(folder("reasons") / (kept.filename().string() + ".txt"), as_bytes(fmt::format("{}\n", why))));
  RM_TRY(move_file(file.path, kept));
  io::log_error("file_failed", {{"peer", peer_}, {"file", file.name}, {"reason", why}});
  return {};
}

}  // namespace relaymesh::bank
