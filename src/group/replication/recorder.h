#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <set>

#include "base/runtime.h"
#include "group/replication/position_file.h"

namespace relaymesh::group {

/// The disk that an owner's store is given. It passes each call on, and lists those that changed something, in the
/// order in which they ended. A sync or a commit is listed as it begins, so that the second holder can make its own
/// meanwhile. Thread-safe.
class Recorder final : public store::Disk, public std::enable_shared_from_this<Recorder> {
 public:
  /// A file, under whatever name it has come to have.
  struct Identity;
  using IdentityPtr = std::shared_ptr<Identity>;

  /// Blocks. `position` is that of the disk as it is. `on_sync` runs on a job's thread, until `close`, when a sync
  /// or a commit begins. A commit notes its position in `marks`, if there is one.
  static store::DiskResult<std::shared_ptr<Recorder>> create_on(store::DiskPtr disk, Position position, bool is_settled,
                                                                Task on_sync, std::shared_ptr<PositionFile> marks = {});

  struct Taken {
    std::vector<Operation> operations;
    Position made = 0;    ///< Every call before this has ended well.
    Position marked = 0;  ///< The last that a commit has noted.
  };
  /// The operations since the last call.
  Taken take();
  /// Runs the job on this thread, and returns the position after the last sync that it made, or zero.
  Position run_and_find_sync(const std::function<void()>& job);

  struct Contents {
    Position position = 0;
    std::vector<std::pair<std::string, IdentityPtr>> files;
  };
  [[nodiscard]] Contents contents() const;

  /// A part of a file, as a write. It holds every operation up to `position`, has the name that the file had there, and
  /// may hold later ones. So it belongs at that position, and the later ones then put it right.
  struct Part {
    Position position = 0;
    Operation write;
    bool is_last = true;
  };
  /// Blocks. A file that has been removed has no bytes.
  store::DiskResult<Part> read_part(const IdentityPtr& file, uint64_t offset, size_t most_bytes);

  /// Later changes fail, and so does the opening of a file.
  void close();
  /// The least that another copy has, which is all that the store may count on.
  void limit_space(uint64_t free_bytes, uint64_t size_bytes);
  /// Of a write or a sync, and not a shortage.
  [[nodiscard]] std::optional<Error> failure() const;

  [[nodiscard]] std::string path_of(const std::string& name) const override { return disk_->path_of(name); }
  store::DiskResult<std::vector<std::string>> list() override { return disk_->list(); }
  store::DiskResult<store::FilePtr> open(const std::string& name) override { return open(name, false); }
  store::DiskResult<store::FilePtr> open_to_read(const std::string& name) override {
    RM_TRY(check_open());
    return disk_->open_to_read(name);
  }
  store::DiskResult<uint64_t> free_bytes() override;
  [[nodiscard]] uint64_t aside_bytes() const override { return disk_->aside_bytes(); }
  [[nodiscard]] uint64_t size_bytes() const override;
  [[nodiscard]] bool is_durable() const override { return disk_->is_durable(); }
  [[nodiscard]] bool is_settled() const override { return is_settled_; }
  store::DiskResult<store::FilePtr> create(const std::string& name) override;
  store::DiskStatus rename(const std::string& from, const std::string& to) override;
  store::DiskStatus remove(const std::string& name) override;
  store::DiskStatus sync_names() override;
  store::DiskStatus commit(std::span<const store::FilePtr> files, std::span<const store::Write> writes) override;
  store::DiskResult<store::FilePtr> open_uncached(const std::string& name) override { return open(name, true); }
  [[nodiscard]] bool writes_in_place() const override { return disk_->writes_in_place(); }
  store::DiskResult<Buffer> read_once(const std::string& name, uint64_t offset, size_t size) override {
    RM_TRY(check_open());
    return disk_->read_once(name, offset, size);
  }

 private:
  class RecordedFile;

  Recorder(store::DiskPtr disk, Position position, bool is_settled, Task on_sync, std::shared_ptr<PositionFile> marks)
      : disk_(std::move(disk)),
        is_settled_(is_settled),
        on_sync_(std::move(on_sync)),
        marks_(std::move(marks)),
        position_(position) {}
  store::DiskResult<store::FilePtr> open(const std::string& name, bool is_uncached);
  [[nodiscard]] store::DiskStatus check_open() const;
  store::DiskStatus heed(store::DiskStatus status);
  /// Records the operation under the file's present name, if it has one.
  void record_on(const Identity& file, Operation operation);
  /// Lists and ships the operations, each under its file's present name, and then makes the call that makes them.
  /// That is given the position after them, unless an earlier call is still under way.
  store::DiskStatus ship_and_make(std::vector<std::pair<const Identity*, Operation>> operations,
                                  const std::function<store::DiskStatus(std::optional<Position>)>& call);
  void record(Operation operation);
  void forget(const std::string& name);

  const store::DiskPtr disk_;
  const bool is_settled_;
  const Task on_sync_;
  const std::shared_ptr<PositionFile> marks_;
  /// Held across every call that opens or names a file, so that a name means one file. Taken before `mutex_`.
  std::mutex naming_;
  mutable std::mutex mutex_;  ///< Never held across a call to the disk.
  std::map<std::string, IdentityPtr> files_;
  std::vector<Operation> operations_;
  Position position_;
  Position marked_ = 0;
  std::multiset<Position> syncing_;  ///< Before each sync that is under way, or has failed.
  uint64_t most_free_bytes_ = UINT64_MAX;
  uint64_t most_size_bytes_ = UINT64_MAX;
  std::optional<Error> failure_;
  bool is_closed_ = false;
};

}  // namespace relaymesh::group
