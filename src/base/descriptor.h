#pragma once

#include <filesystem>
#include <utility>

#include "base/bytes.h"
#include "base/result.h"

namespace relaymesh {

/// Owns a file descriptor, or the -1 of a call that failed.
class Descriptor {
 public:
  explicit Descriptor(int number = -1) : number_(number) {}
  Descriptor(Descriptor&& other) noexcept : number_(std::exchange(other.number_, -1)) {}
  Descriptor& operator=(Descriptor&& other) noexcept {
    std::swap(number_, other.number_);
    return *this;
  }
  ~Descriptor();

  [[nodiscard]] bool valid() const { return number_ >= 0; }
  [[nodiscard]] int get() const { return number_; }

 private:
  int number_;
};

/// The failure of the last system call: "cannot VERB PATH: REASON".
tl::unexpected<Error> cannot(std::string_view verb, const std::filesystem::path& path);

/// Blocks. If it fails, `errno` says why.
bool write_all(const Descriptor& file, ByteView bytes);

/// Makes the folder's new, renamed and removed entries durable.
Status sync_folder(const std::filesystem::path& folder);

/// With its parents. It may exist already.
Status make_folder(const std::filesystem::path& folder);

}  // namespace relaymesh
