#include "bank/power_cuts.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <fstream>

#include "bank/flaky_share.h"
#include "base/files.h"

namespace relaymesh::bank {
namespace {

namespace fs = std::filesystem;

std::atomic<PowerCuts*> watching = nullptr;

std::string text_of(const fs::path& path) { return std::string(as_text(read_file(path, 1 << 20).value())); }

std::vector<fs::path> files_below(const fs::path& root) {
  std::vector<fs::path> files;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(root)) {
    if (entry.is_regular_file()) files.push_back(entry.path());
  }
  return files;
}

}  // namespace

void reboot(const fs::path& root) {
  for (const fs::path& path : files_below(root)) {
    if (path.filename().string().starts_with("moving-in-boot-")) fs::rename(path, fs::path(path).concat("-earlier"));
  }
}

void PowerCuts::Outcome::restore(const fs::path& root) const {
  for (const fs::path& path : files_below(root)) fs::remove(path);
  for (const auto& [path, text] : files) {
    if (!links.contains(path)) std::ofstream(root / path) << text;
  }
  for (const auto& [path, first] : links) fs::create_hard_link(root / first, root / path);
  reboot(root);
}

PowerCuts::PowerCuts(fs::path root, std::function<uint64_t()> progress, Disk disk)
    : root_(std::move(root)), progress_(std::move(progress)), disk_(disk) {
  note_names();
  outcomes_.clear();
  for (const auto& [path, inode] : versions_.back()) synced_[inode] = text_of(root_ / path);
  watching = this;
}

PowerCuts::~PowerCuts() { watching = nullptr; }

std::set<PowerCuts::Outcome> PowerCuts::finish() {
  watching = nullptr;
  note_names();
  return std::move(outcomes_);
}

int PowerCuts::around(const std::function<long()>& call, int synced) {
  PowerCuts* cuts = watching;
  if (cuts == nullptr) return static_cast<int>(call());
  const std::lock_guard lock(cuts->mutex_);
  cuts->note_names();
  if (synced >= 0) cuts->note_sync(synced);
  return static_cast<int>(call());
}

void PowerCuts::note_names() {
  const uint64_t progress = progress_();
  Names names;
  for (const fs::path& path : files_below(root_)) {
    Descriptor file(::open(path.c_str(), O_PATH | O_CLOEXEC));
    struct stat status {};
    if (::fstat(file.get(), &status) != 0) continue;
    names[path.lexically_relative(root_)] = status.st_ino;
    held_.try_emplace(status.st_ino, std::move(file));
  }
  present_ = std::move(names);
  if (versions_.empty() || (disk_ == Disk::kInOrder && versions_.back() != present_)) versions_.push_back(present_);
  for (const Names& version : versions_) {
    Outcome outcome{.progress = progress};
    std::map<ino_t, fs::path> firsts;
    for (const auto& [path, inode] : version) {
      outcome.files[path] = synced_[inode];
      if (!firsts.emplace(inode, path).second) outcome.links[path] = firsts[inode];
    }
    outcomes_.insert(std::move(outcome));
  }
}

void PowerCuts::note_sync(int descriptor) {
  const fs::path path = fmt::format("/proc/self/fd/{}", descriptor);
  struct stat status {};
  if (::fstat(descriptor, &status) != 0) return;
  if (S_ISREG(status.st_mode)) {
    synced_[status.st_ino] = text_of(path);
    return;
  }
  const auto own_part = [&](Names names) {
    std::erase_if(names, [&](const auto& name) { return !fs::equivalent((root_ / name.first).parent_path(), path); });
    return names;
  };
  if (disk_ != Disk::kInOrder) {
    for (const auto& [name, inode] : own_part(versions_.back())) {
      versions_.back().erase(name);
      for (const auto& now : present_) {
        if (disk_ == Disk::kBtrfs && now.second == inode) versions_.back()[now.first] = inode;
      }
    }
    return versions_.back().merge(own_part(present_));
  }
  auto oldest = std::prev(versions_.end());
  while (oldest != versions_.begin() && own_part(*std::prev(oldest)) == own_part(*oldest)) --oldest;
  versions_.erase(versions_.begin(), oldest);
}

}  // namespace relaymesh::bank

// These take the place of the C library's, as does `renameat2` in poor_file_system.cc.
// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)

using relaymesh::bank::PowerCuts;

int fsync(int file) {
  if (relaymesh::bank::FlakyShare::fails_sync(file)) {
    errno = EIO;
    return -1;
  }
  return PowerCuts::around([&] { return ::syscall(SYS_fsync, file); }, file);
}

int rename(const char* from, const char* to) noexcept {
  return PowerCuts::around([&] { return ::renameat(AT_FDCWD, from, AT_FDCWD, to); });
}

int unlink(const char* path) noexcept {
  return PowerCuts::around([&] { return ::unlinkat(AT_FDCWD, path, 0); });
}

// NOLINTEND(readability-inconsistent-declaration-parameter-name)
