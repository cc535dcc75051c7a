#pragma once

#include <atomic>
#include <condition_variable>
#include <map>
#include <mutex>
#include <set>
#include <thread>

#include "store/fence.h"
#include "store/folder.h"
#include "store/redo_log.h"

namespace relaymesh::store {

/// A disk whose commits take one sync, which all that come together share. It puts each in a redo log, and then writes
/// the files, which are its *homes*, and syncs those later. docs/contributors/redo-log.md has the rules L1 to L12.
/// Thread-safe. When it ends in good order, the directory is as if it had never had a log.
class LoggedDisk final : public Folder, public std::enable_shared_from_this<LoggedDisk> {
 public:
  /// The fence is up, and the log is new. Without a thread of its own, the commits take turns to sync the homes.
  LoggedDisk(DiskPtr disk, Fence fence, RedoLog log, uint64_t half_bytes, bool has_thread);
  ~LoggedDisk() override;

  /// Blocks. Takes the fence and the log away, once every home is durable.
  static DiskStatus remove_log(Disk& disk, const Fence& fence);

  DiskStatus commit(std::span<const FilePtr> files, std::span<const Write> writes) override;

  DiskResult<FilePtr> open(const std::string& name) override;
  DiskResult<FilePtr> open_uncached(const std::string& name) override;
  DiskResult<FilePtr> create(const std::string& name) override;
  DiskStatus rename(const std::string& from, const std::string& to) override;
  DiskStatus link(const std::string& from, const std::string& to) override;
  DiskStatus remove(const std::string& name) override;
  DiskStatus sync_names() override;
  DiskResult<uint64_t> free_bytes() override;
  [[nodiscard]] uint64_t size_bytes() const override;
  [[nodiscard]] bool takes_newest_format() const override { return disk_->takes_newest_format(); }

 private:
  struct Home;
  class HomeFile;
  using HomePtr = std::shared_ptr<Home>;
  using Lock = std::unique_lock<std::mutex>;
  struct Range {
    uint64_t begin = 0;
    uint64_t end = UINT64_MAX;
  };

  HomePtr home_of(const std::string& name);
  /// Under that name, or with none, as a file that is gone.
  void give_name(const HomePtr& home, const std::string& name);
  /// Makes a call that changes that part of the file, outside the log (L7).
  DiskStatus change(Home& home, Range range, const std::function<DiskStatus()>& call);
  DiskStatus forget(Lock& lock, Home& home);
  DiskStatus write(HomeFile& file, uint64_t offset, std::span<const ByteView> parts);
  DiskStatus sync(HomeFile& file);

  [[nodiscard]] bool is_live(const Home& home) const;
  [[nodiscard]] bool may_log(const Home& home) const;
  [[nodiscard]] uint64_t most_kept_bytes() const;
  /// Syncs those whose unsynced bytes the log should not take, and leaves the others.
  DiskStatus sync_large(Lock& lock, std::vector<HomeFile*>& files);
  /// Queues the records of a commit, and returns their ticket.
  uint64_t enqueue(std::span<HomeFile* const> files, std::span<const Write> writes);
  /// The body of the last ticket, which has room for so many more bytes.
  Writer& body_for(uint64_t bytes);
  /// Writes entries, or waits for the thread that does, until the condition holds.
  DiskStatus write_until(Lock& lock, const std::function<bool()>& is_done);
  DiskStatus write_entry(Lock& lock);

  void await_homes(Lock& lock, uint64_t ticket);
  DiskStatus sync_home(Lock& lock, Home& home);
  /// Syncs the homes of what has been written to them, so that the next entry may retire it (L5).
  DiskStatus settle(Lock& lock);
  [[nodiscard]] bool should_settle() const;
  void settle_now_and_then();
  [[nodiscard]] DiskStatus condition() const;

  const DiskPtr disk_;
  const Fence fence_;
  const uint64_t half_bytes_;
  std::atomic<uint64_t> free_bytes_ = UINT64_MAX;
  RedoLog log_;  ///< Belongs to the thread that has set `is_writing_`.

  mutable std::mutex mutex_;  ///< Never held across a call to the disk.
  std::map<std::string, HomePtr> homes_;
  uint64_t name_changes_ = 0;
  uint64_t synced_name_changes_ = 0;
  std::deque<Writer> bodies_;  ///< Of the last tickets, which have no entry yet.
  uint64_t last_ticket_ = 0;
  bool is_writing_ = false;
  RedoLog::State synced_;
  std::multiset<uint64_t> unhomed_;  ///< The ticket of each commit that has yet to write its homes.
  uint64_t settled_ = 0;
  /// The log or a live home may have lost what was written to it, and only a replay is sure to put that right.
  std::optional<DiskError> failure_;
  bool is_ending_ = false;
  std::condition_variable on_entry_;
  std::condition_variable on_homed_;
  std::condition_variable on_filling_;
  std::thread settler_;
};

}  // namespace relaymesh::store
