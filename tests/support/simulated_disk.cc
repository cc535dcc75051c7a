#include "support/simulated_disk.h"

#include <algorithm>
#include <functional>
#include <set>

#include "store/replay.h"

namespace relaymesh::testing {
namespace {

using store::DiskResult;
using store::DiskStatus;

constexpr size_t kSectorBytes = 512;

struct Inode {
  Bytes seen;
  Bytes saved;
  std::set<size_t> dirty_sectors;
  /// A failed sync may or may not have saved these.
  std::set<size_t> abandoned_sectors;

  /// These take no space.
  std::set<size_t> holes;
  size_t reserved_end = 0;
  bool is_unreadable = false;
  bool was_linked = false;

  [[nodiscard]] size_t used_bytes() const { return seen.size() - holes.size() * kSectorBytes; }

  void change(size_t offset, ByteView bytes) {
    if (bytes.empty()) return;
    seen.resize(std::max(seen.size(), offset + bytes.size()));
    std::copy(bytes.begin(), bytes.end(), seen.begin() + offset);
    for (size_t sector = offset / kSectorBytes; sector * kSectorBytes < offset + bytes.size(); ++sector) {
      dirty_sectors.insert(dirty_sectors.end(), sector);
      holes.erase(sector);
    }
  }

  void save(size_t sector) {
    const size_t begin = sector * kSectorBytes;
    const size_t end = std::min({begin + kSectorBytes, seen.size(), saved.size()});
    if (begin < end) std::copy(seen.begin() + begin, seen.begin() + end, saved.begin() + begin);
  }
};

using InodePtr = std::shared_ptr<Inode>;
using Names = std::map<std::string, InodePtr>;

tl::unexpected<store::DiskError> shortage(std::string message) {
  return tl::unexpected(store::DiskError({std::move(message)}, true));
}

/// Counts down to one failure.
bool strikes(std::optional<uint64_t>& countdown) {
  if (!countdown || (*countdown)-- > 0) return false;
  countdown.reset();
  return true;
}

}  // namespace

struct SimulatedDisk::State {
  explicit State(uint64_t seed) : random(Random::from_seed(seed)) {}

  [[nodiscard]] DiskStatus check(uint64_t by_mount) const {
    if (by_mount != mount) return fail("the process has ended");
    return {};
  }
  /// For a call that changes something.
  void count(uint64_t by_mount) {
    if (by_mount == mount && strikes(calls_before_end)) ++mount;
  }
  [[nodiscard]] DiskStatus check_writable(uint64_t by_mount) const {
    if (!is_read_only) return check(by_mount);
    store::DiskError error({"Read-only file system"});
    error.is_read_only = true;
    return tl::unexpected(error);
  }
  [[nodiscard]] uint64_t used_bytes() const {
    uint64_t used = 0;
    std::set<InodePtr> counted;
    for (const auto& [name, inode] : names) {
      if (!inode->was_linked || counted.insert(inode).second) used += inode->used_bytes();
    }
    return used;
  }

  Random random;
  uint64_t mount = 0;
  Names names;
  Names saved_names;
  /// Each renames, creates or removes in one step.
  std::vector<std::function<void(Names&)>> unsynced_name_changes;
  std::optional<uint64_t> writes_before_failure;
  std::optional<uint64_t> syncs_before_failure;
  std::optional<uint64_t> calls_before_end;
  bool ignore_syncs = false;
  uint64_t capacity = uint64_t{1} << 40;
  uint64_t others_bytes = 0;
  bool has_descriptors = true;
  bool is_read_only = false;
  bool has_links = true;
  uint64_t syncs = 0;
  uint64_t syncs_of_names = 0;
};

namespace {

using StatePtr = std::shared_ptr<SimulatedDisk::State>;

class SimulatedFile : public store::File {
 public:
  SimulatedFile(StatePtr state, InodePtr inode)
      : state_(std::move(state)), mount_(state_->mount), inode_(std::move(inode)) {}

  DiskStatus write(uint64_t offset, std::span<const ByteView> parts) override {
    state_->count(mount_);
    RM_TRY(state_->check_writable(mount_));
    const bool fails = strikes(state_->writes_before_failure);
    for (const ByteView part : parts) {
      const uint64_t free_bytes = state_->capacity - std::min(state_->capacity, state_->used_bytes());
      const uint64_t most_end = std::max<uint64_t>(inode_->reserved_end, inode_->seen.size() + free_bytes);
      const ByteView fitting = part.first(std::min<uint64_t>(part.size(), most_end - std::min(most_end, offset)));
      inode_->change(offset, fails ? part.first(state_->random.below(part.size() + 1)) : fitting);
      if (!fails && fitting.size() < part.size()) return shortage("cannot write: No space left on device");
      offset += part.size();
    }
    if (fails) return fail("cannot write: Input/output error");
    return {};
  }

  DiskStatus read(uint64_t offset, MutableBytes out) override {
    RM_TRY(state_->check(mount_));
    if (inode_->is_unreadable) return fail("cannot read: Input/output error");
    if (offset + out.size() > inode_->seen.size()) return fail("the file ends early");
    std::copy_n(inode_->seen.begin() + offset, out.size(), out.begin());
    return {};
  }

  DiskStatus sync() override {
    state_->count(mount_);
    RM_TRY(state_->check(mount_));
    ++state_->syncs;
    if (state_->ignore_syncs) return {};
    const std::set<size_t> sectors = std::exchange(inode_->dirty_sectors, {});
    if (strikes(state_->syncs_before_failure)) {
      inode_->abandoned_sectors.insert(sectors.begin(), sectors.end());
      return fail("cannot sync: Input/output error");
    }
    inode_->saved.resize(inode_->seen.size());
    for (const size_t sector : sectors) inode_->save(sector);
    return {};
  }

  void discard(uint64_t offset, uint64_t size) override {
    if (!state_->check(mount_) || offset >= inode_->seen.size()) return;
    const size_t end = std::min(offset + size, inode_->seen.size());
    inode_->change(offset, Bytes(end - offset));
    for (size_t sector = (offset + kSectorBytes - 1) / kSectorBytes; sector < end / kSectorBytes; ++sector) {
      inode_->holes.insert(sector);
    }
  }

  void reserve(uint64_t offset, uint64_t size) override {
    if (state_->used_bytes() + size <= state_->capacity) inode_->reserved_end = offset + size;
  }

  DiskResult<uint64_t> size() override { return inode_->seen.size(); }

 private:
  StatePtr state_;
  uint64_t mount_;
  InodePtr inode_;
};

class Mount : public store::Disk {
 public:
  explicit Mount(StatePtr state) : state_(std::move(state)), mount_(state_->mount) {}

  [[nodiscard]] std::string path_of(const std::string& name) const override { return name; }
  [[nodiscard]] bool takes_newest_format() const override { return true; }

  DiskResult<std::vector<std::string>> list() override {
    RM_TRY(state_->check(mount_));
    std::vector<std::string> names;
    for (const auto& [name, inode] : state_->names) names.push_back(name);
    return names;
  }

  DiskResult<store::FilePtr> open(const std::string& name) override {
    RM_TRY(state_->check_writable(mount_));
    return open_to_read(name);
  }

  DiskResult<store::FilePtr> open_to_read(const std::string& name) override {
    RM_TRY(check_exists(name));
    if (!state_->has_descriptors) return shortage("cannot open: Too many open files");
    return std::make_shared<SimulatedFile>(state_, state_->names.at(name));
  }

  DiskResult<uint64_t> free_bytes() override {
    return state_->capacity - std::min(state_->capacity, state_->used_bytes());
  }

  [[nodiscard]] uint64_t size_bytes() const override { return state_->capacity + state_->others_bytes; }

  DiskResult<store::FilePtr> create(const std::string& name) override {
    RM_TRY(state_->check_writable(mount_));
    change_names([name, inode = std::make_shared<Inode>()](Names& names) { names[name] = inode; });
    return open(name);
  }

  DiskStatus rename(const std::string& from, const std::string& to) override {
    RM_TRY(check_exists(from));
    change_names([from, to, inode = state_->names.at(from)](Names& names) {
      names.erase(from);
      names[to] = inode;
    });
    return {};
  }

  DiskStatus link(const std::string& from, const std::string& to) override {
    RM_TRY(check_exists(from));
    if (!state_->has_links) return tl::unexpected(store::DiskError{{"cannot link: Operation not permitted"}});
    state_->names.at(from)->was_linked = true;
    change_names([to, inode = state_->names.at(from)](Names& names) { names[to] = inode; });
    return {};
  }

  DiskStatus remove(const std::string& name) override {
    RM_TRY(check_exists(name));
    change_names([name](Names& names) { names.erase(name); });
    return {};
  }

  DiskStatus sync_names() override {
    state_->count(mount_);
    RM_TRY(state_->check(mount_));
    ++state_->syncs_of_names;
    if (strikes(state_->syncs_before_failure)) return fail("cannot sync the directory: Input/output error");
    state_->saved_names = state_->names;
    state_->unsynced_name_changes.clear();
    return {};
  }

 private:
  DiskStatus check_exists(const std::string& name) {
    RM_TRY(state_->check(mount_));
    if (!state_->names.contains(name)) return fail("{}: No such file", name);
    return {};
  }

  void change_names(std::function<void(Names&)> change) {
    state_->count(mount_);
    change(state_->names);
    state_->unsynced_name_changes.push_back(std::move(change));
  }

  StatePtr state_;
  uint64_t mount_;
};

}  // namespace

SimulatedDisk::SimulatedDisk(uint64_t seed) : state_(std::make_shared<State>(seed)) {}

store::DiskPtr SimulatedDisk::mount() {
  ++state_->mount;
  return std::make_shared<Mount>(state_);
}

Result<store::DiskPtr> SimulatedDisk::mount_with_log(const store::Fence& fence, uint64_t half_bytes) {
  return store::open_with_log(mount(), fence, {half_bytes, state_->random.next()});
}

void SimulatedDisk::lose_power() {
  Random& random = state_->random;
  // Losing all and keeping all are both common, and would be rare with one fixed chance.
  const double kept = std::array{0.0, 0.5, 0.9, 1.0}[random.below(4)];
  Names names = state_->saved_names;
  for (const auto& change : state_->unsynced_name_changes) {
    if (random.fraction() < kept) change(names);
  }
  Image image;
  for (const auto& [name, inode] : names) {
    const size_t growth = inode->seen.size() - inode->saved.size();
    inode->saved.resize(inode->saved.size() + (random.fraction() < kept ? growth : random.below(growth + 1)));
    inode->dirty_sectors.merge(inode->abandoned_sectors);
    for (const size_t sector : inode->dirty_sectors) {
      if (random.fraction() < kept) inode->save(sector);
    }
    image[name] = inode->saved;
  }
  restore(image);
  for (const auto& [name, inode] : names) {
    Inode& restored = *state_->names.at(name);
    restored.reserved_end = inode->reserved_end;
    restored.holes = {inode->holes.begin(), inode->holes.lower_bound(restored.seen.size() / kSectorBytes)};
  }
}

SimulatedDisk::Image SimulatedDisk::snapshot() const {
  Image image;
  for (const auto& [name, inode] : state_->names) image[name] = inode->seen;
  return image;
}

void SimulatedDisk::restore(const Image& image) {
  ++state_->mount;
  state_->names.clear();
  for (const auto& [name, bytes] : image) state_->names[name] = std::make_shared<Inode>(Inode{bytes, bytes});
  state_->saved_names = state_->names;
  state_->unsynced_name_changes.clear();
}

void SimulatedDisk::fail_write(uint64_t after) { state_->writes_before_failure = after; }
void SimulatedDisk::fail_sync(uint64_t after) { state_->syncs_before_failure = after; }
void SimulatedDisk::end_mount_after(uint64_t calls) { state_->calls_before_end = calls; }
void SimulatedDisk::ignore_syncs(bool ignore) { state_->ignore_syncs = ignore; }
void SimulatedDisk::set_capacity(uint64_t bytes) { state_->capacity = bytes; }
void SimulatedDisk::set_others_bytes(uint64_t bytes) { state_->others_bytes = bytes; }
void SimulatedDisk::set_has_descriptors(bool has) { state_->has_descriptors = has; }
void SimulatedDisk::set_has_links(bool has) { state_->has_links = has; }
void SimulatedDisk::set_read_only(bool is) { state_->is_read_only = is; }
void SimulatedDisk::fail_reads(const std::string& name) { state_->names.at(name)->is_unreadable = true; }
void SimulatedDisk::flip_a_bit(const std::string& name, size_t offset) {
  Inode& inode = *state_->names.at(name);
  inode.seen.at(offset) ^= 1;
  if (offset < inode.saved.size()) inode.saved[offset] ^= 1;
}
uint64_t SimulatedDisk::used_bytes() const { return state_->used_bytes(); }
uint64_t SimulatedDisk::syncs() const { return state_->syncs; }
uint64_t SimulatedDisk::syncs_of_names() const { return state_->syncs_of_names; }

}  // namespace relaymesh::testing
