#pragma once

#include <cstddef>
#include <cstdint>

namespace relaymesh {

/// Addresses for a heap, on huge pages. Only its *open* front may be used. The rest does not count against a limit on
/// the process's data, which takes in every page that could be written, whether or not it ever is.
class Region {
 public:
  static constexpr size_t kHugePageBytes = 2 << 20;

  /// It has no bytes if the addresses cannot be had.
  explicit Region(size_t bytes);
  Region(const Region&) = delete;
  Region& operator=(const Region&) = delete;
  ~Region();

  [[nodiscard]] uint8_t* data() const { return data_; }
  [[nodiscard]] size_t size() const { return size_; }
  /// Makes at least the first so many bytes usable. False if it has fewer, or a limit forbids that.
  bool open(size_t bytes);

 private:
  void* mapping_ = nullptr;
  uint8_t* data_ = nullptr;
  size_t size_ = 0;
  size_t open_bytes_ = 0;
};

}  // namespace relaymesh
