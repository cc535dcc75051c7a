#pragma once

#include <functional>

#include "store/disk.h"

namespace relaymesh::testing {

/// Passes each call on, and runs a task just before one of those that change something.
class DoomedDisk : public store::Disk {
 public:
  /// So many such calls come first.
  DoomedDisk(store::DiskPtr disk, uint64_t calls, std::function<void()> doom)
      : disk_(std::move(disk)), fuse_(std::make_shared<Fuse>(Fuse{calls, std::move(doom)})) {}

  [[nodiscard]] bool has_met_its_doom() const { return !fuse_->doom; }

  [[nodiscard]] std::string path_of(const std::string& name) const override { return disk_->path_of(name); }
  store::DiskResult<std::vector<std::string>> list() override { return disk_->list(); }
  store::DiskResult<store::FilePtr> open(const std::string& name) override { return wrap(disk_->open(name)); }
  store::DiskResult<store::FilePtr> open_to_read(const std::string& name) override { return disk_->open_to_read(name); }
  store::DiskResult<uint64_t> free_bytes() override { return disk_->free_bytes(); }
  [[nodiscard]] uint64_t size_bytes() const override { return disk_->size_bytes(); }
  [[nodiscard]] bool takes_newest_format() const override { return disk_->takes_newest_format(); }
  store::DiskResult<store::FilePtr> create(const std::string& name) override { return wrap(changed().create(name)); }
  store::DiskStatus rename(const std::string& from, const std::string& to) override {
    return changed().rename(from, to);
  }
  store::DiskStatus remove(const std::string& name) override { return changed().remove(name); }
  store::DiskStatus sync_names() override { return changed().sync_names(); }

 private:
  struct Fuse {
    uint64_t calls = 0;
    std::function<void()> doom;

    void burn() {
      if (doom && calls-- == 0) std::exchange(doom, nullptr)();
    }
  };

  class DoomedFile : public store::File {
   public:
    DoomedFile(store::FilePtr file, std::shared_ptr<Fuse> fuse) : file_(std::move(file)), fuse_(std::move(fuse)) {}

    store::DiskStatus write(uint64_t offset, std::span<const ByteView> parts) override {
      fuse_->burn();
      return file_->write(offset, parts);
    }
    store::DiskStatus sync() override {
      fuse_->burn();
      return file_->sync();
    }
    store::DiskStatus read(uint64_t offset, MutableBytes out) override { return file_->read(offset, out); }
    void reserve(uint64_t offset, uint64_t size) override { file_->reserve(offset, size); }
    void discard(uint64_t offset, uint64_t size) override { file_->discard(offset, size); }
    store::DiskResult<uint64_t> size() override { return file_->size(); }

   private:
    store::FilePtr file_;
    std::shared_ptr<Fuse> fuse_;
  };

  store::Disk& changed() {
    fuse_->burn();
    return *disk_;
  }
  store::DiskResult<store::FilePtr> wrap(store::DiskResult<store::FilePtr> file) {
    return file.map(
        [&](const store::FilePtr& inner) -> store::FilePtr { return std::make_shared<DoomedFile>(inner, fuse_); });
  }

  store::DiskPtr disk_;
  std::shared_ptr<Fuse> fuse_;
};

}  // namespace relaymesh::testing
