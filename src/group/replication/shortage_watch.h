#pragma once

#include <atomic>

#include "store/folder.h"

namespace relaymesh::group {

/// A store's readers pass on only the text of an error.
class ShortageWatch final : public store::Folder {
 public:
  explicit ShortageWatch(store::DiskPtr disk) : Folder(std::move(disk), "") {}

  store::DiskResult<std::vector<std::string>> list() override { return heed(Folder::list()); }
  store::DiskResult<store::FilePtr> open(const std::string& name) override { return heed(Folder::open(name)); }
  store::DiskResult<store::FilePtr> open_to_read(const std::string& name) override {
    return heed(Folder::open_to_read(name));
  }
  store::DiskResult<Buffer> read_once(const std::string& name, uint64_t offset, size_t size) override {
    return heed(Folder::read_once(name, offset, size));
  }
  store::DiskResult<store::FilePtr> create(const std::string& name) override { return heed(Folder::create(name)); }
  [[nodiscard]] uint64_t shortages() const { return shortages_; }

 private:
  template <typename T>
  store::DiskResult<T> heed(store::DiskResult<T> result) {
    if (!result && result.error().is_shortage) ++shortages_;
    return result;
  }

  std::atomic<uint64_t> shortages_ = 0;
};

}  // namespace relaymesh::group
