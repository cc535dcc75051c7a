#pragma once

#include "store/disk.h"

namespace relaymesh::store {

/// The files of a disk whose names have one prefix, as a disk of their own.
class Folder : public Disk {
 public:
  Folder(DiskPtr disk, std::string prefix) : disk_(std::move(disk)), prefix_(std::move(prefix)) {}

  [[nodiscard]] std::string path_of(const std::string& name) const override { return disk_->path_of(prefix_ + name); }
  DiskResult<std::vector<std::string>> list() override {
    RM_ASSIGN(std::vector<std::string> names, disk_->list());
    std::erase_if(names, [&](const std::string& name) { return !name.starts_with(prefix_); });
    for (std::string& name : names) name.erase(0, prefix_.size());
    return names;
  }
  DiskResult<FilePtr> open(const std::string& name) override { return disk_->open(prefix_ + name); }
  DiskResult<FilePtr> open_to_read(const std::string& name) override { return disk_->open_to_read(prefix_ + name); }
  DiskResult<uint64_t> free_bytes() override { return disk_->free_bytes(); }
  [[nodiscard]] uint64_t aside_bytes() const override { return disk_->aside_bytes(); }
  [[nodiscard]] uint64_t size_bytes() const override { return disk_->size_bytes(); }
  [[nodiscard]] bool is_durable() const override { return disk_->is_durable(); }
  DiskResult<FilePtr> create(const std::string& name) override { return disk_->create(prefix_ + name); }
  DiskStatus rename(const std::string& from, const std::string& to) override {
    return disk_->rename(prefix_ + from, prefix_ + to);
  }
  DiskStatus link(const std::string& from, const std::string& to) override {
    return disk_->link(prefix_ + from, prefix_ + to);
  }
  DiskStatus remove(const std::string& name) override { return disk_->remove(prefix_ + name); }
  DiskStatus sync_names() override { return disk_->sync_names(); }
  DiskStatus commit(std::span<const FilePtr> files, std::span<const Write> writes) override {
    return disk_->commit(files, writes);
  }
  DiskResult<FilePtr> open_uncached(const std::string& name) override { return disk_->open_uncached(prefix_ + name); }
  [[nodiscard]] bool writes_in_place() const override { return disk_->writes_in_place(); }
  DiskResult<Buffer> read_once(const std::string& name, uint64_t offset, size_t size) override {
    return disk_->read_once(prefix_ + name, offset, size);
  }

 private:
  DiskPtr disk_;
  std::string prefix_;
};

}  // namespace relaymesh::store
