#include "store/fence.h"

#include "store/folder.h"
#include "store/journal.h"

namespace relaymesh::store {
namespace {

class FencedFile final : public File {
 public:
  FencedFile(FilePtr file, std::shared_ptr<const Fence> fence) : file_(std::move(file)), fence_(std::move(fence)) {}

  DiskStatus write(uint64_t offset, std::span<const ByteView> parts) override {
    if (offset > fence_->offset) return file_->write(offset, parts);
    Bytes bytes;
    for (const ByteView part : parts) bytes.insert(bytes.end(), part.begin(), part.end());
    replace(offset, bytes, fence_->when_down, fence_->when_up);
    return file_->write(offset, std::array{ByteView(bytes)});
  }
  DiskStatus read(uint64_t offset, MutableBytes out) override {
    return file_->read(offset, out).map([&] { replace(offset, out, fence_->when_up, fence_->when_down); });
  }
  DiskStatus sync() override { return file_->sync(); }
  DiskStatus check_in_place() override { return file_->check_in_place(); }
  void reserve(uint64_t offset, uint64_t size) override { file_->reserve(offset, size); }
  void discard(uint64_t offset, uint64_t size) override { file_->discard(offset, size); }
  DiskResult<uint64_t> size() override { return file_->size(); }

 private:
  void replace(uint64_t offset, MutableBytes bytes, std::string_view old, std::string_view by) const {
    if (offset > fence_->offset || offset + bytes.size() < fence_->offset + old.size()) return;
    const MutableBytes place = bytes.subspan(fence_->offset - offset, old.size());
    if (as_text(place) == old) std::ranges::copy(by, place.begin());
  }

  FilePtr file_;
  std::shared_ptr<const Fence> fence_;
};

class FencedDisk final : public Folder {
 public:
  FencedDisk(DiskPtr disk, const Fence& fence) : Folder(std::move(disk), ""), fence_(std::make_shared<Fence>(fence)) {}

  DiskResult<FilePtr> open(const std::string& name) override { return wrap(name, Folder::open(name)); }
  DiskResult<FilePtr> open_to_read(const std::string& name) override { return wrap(name, Folder::open_to_read(name)); }
  DiskResult<FilePtr> create(const std::string& name) override { return wrap(name, Folder::create(name)); }
  DiskResult<Buffer> read_once(const std::string& name, uint64_t offset, size_t size) override {
    // NOLINTNEXTLINE(bugprone-parent-virtual-call): that one reads through `open_to_read`.
    return has_fence(name) ? Disk::read_once(name, offset, size) : Folder::read_once(name, offset, size);
  }

 private:
  [[nodiscard]] bool has_fence(std::string_view name) const {
    if (name.ends_with(".new")) name.remove_suffix(4);
    return std::ranges::count(fence_->names, name) > 0;
  }
  DiskResult<FilePtr> wrap(const std::string& name, DiskResult<FilePtr> file) {
    if (!file || !has_fence(name)) return file;
    return std::make_shared<FencedFile>(std::move(*file), fence_);
  }

  std::shared_ptr<const Fence> fence_;
};

DiskResult<Fence::State> state_in(Disk& disk, const std::string& name, const Fence& fence) {
  const DiskResult<Buffer> bytes = disk.read_once(name, fence.offset, fence.when_up.size());
  if (!bytes && bytes.error().is_shortage) return tl::unexpected(bytes.error());
  if (bytes && as_text(bytes->view()) == fence.when_up) return Fence::State::kUp;
  return bytes && as_text(bytes->view()) == fence.when_down ? Fence::State::kDown : Fence::State::kUnknown;
}

}  // namespace

DiskResult<Fence::State> Fence::state_on(Disk& disk) const {
  State most = State::kUnknown;
  for (const std::string& name : names) {
    RM_ASSIGN(const State state, state_in(disk, name, *this));
    most = std::max(most, state);
  }
  return most;
}

// A file that shows the right bytes is written too, since those may be only in the cache.
DiskStatus Fence::set(Disk& disk, bool is_up) const {
  for (const std::string& name : names) {
    RM_ASSIGN(const State state, state_in(disk, name, *this));
    if (state == State::kUnknown) continue;
    RM_ASSIGN(const FilePtr file, disk.open(name));
    RM_TRY(file->write(offset, std::array{as_bytes(is_up ? when_up : when_down)}));
    RM_TRY(file->sync());
  }
  return {};
}

DiskPtr Fence::hidden_on(DiskPtr disk) const { return std::make_shared<FencedDisk>(std::move(disk), *this); }

Fence journal_fence() { return {{"journal", "second-journal"}, 9, {"\0\0\0", 3}, "LOG", kDamageAdvice}; }

}  // namespace relaymesh::store
