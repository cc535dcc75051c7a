#include "gateway/api/remainder.h"

#include <fcntl.h>
#include <unistd.h>

namespace relaymesh::gateway {
namespace {

Status append(Descriptor& file, const std::filesystem::path& folder, const std::vector<Buffer>& pieces) {
  if (!file.valid()) {
    std::string name = folder / ".upload-XXXXXX";
    file = Descriptor(::mkostemp(name.data(), O_CLOEXEC));
    if (!file.valid() || ::unlink(name.c_str()) != 0) return cannot("write in", folder);
  }
  for (const Buffer& piece : pieces) {
    if (!write_all(file, piece.view())) return cannot("write in", folder);
  }
  return {};
}

Result<Buffer> read_back(const Descriptor& file, const std::filesystem::path& folder, size_t size) {
  Buffer bytes = Buffer::allocate(size);
  if (::pread(file.get(), bytes.writable().data(), size, 0) != static_cast<ssize_t>(size)) {
    return cannot("read in", folder);
  }
  return bytes;
}

}  // namespace

void Remainder::add(Buffer bytes) {
  if (bytes.empty()) return;
  pieces_.push_back(std::move(bytes));
  // A trickle would otherwise cost many times its size.
  if (pieces_.size() > 1 && size_of(std::span(pieces_).last(2)) <= kUncountedBytes) {
    pieces_.end()[-2] = flatten(std::span(pieces_).last(2));
    pieces_.pop_back();
  }
}

void Remainder::park(std::function<void(Status)> done) {
  const size_t bytes = size_of(pieces_);
  if (bytes <= kUncountedBytes || parking_.resize(bytes)) return done({});
  if (!file_) file_ = std::make_shared<Descriptor>();
  filed_bytes_ += bytes;
  const auto outcome = std::make_shared<Status>();
  runtime_.offload(
      Work::kDisk,
      [outcome, file = file_, folder = folder_, pieces = std::exchange(pieces_, {})] {
        *outcome = append(*file, folder, pieces);
      },
      lifetime_.guard([this, outcome, done = std::move(done)] {
        parking_.resize(0);
        done(*outcome);
      }));
}

void Remainder::take(size_t bytes, std::function<void(Result<std::vector<Buffer>>)> done) {
  if (!file_) return done(split_off(bytes));
  const auto outcome = std::make_shared<Result<Buffer>>();
  runtime_.offload(
      Work::kDisk,
      [outcome, file = std::move(file_), folder = folder_, size = std::exchange(filed_bytes_, 0)] {
        *outcome = read_back(*file, folder, size);
      },
      lifetime_.guard([this, outcome, bytes, done = std::move(done)] {
        if (!*outcome) return done(tl::unexpected(outcome->error()));
        pieces_.insert(pieces_.begin(), **outcome);
        done(split_off(bytes));
      }));
}

std::vector<Buffer> Remainder::split_off(size_t bytes) {
  std::vector<Buffer> taken;
  for (Buffer& piece : std::exchange(pieces_, {})) {
    const size_t size = std::min(piece.size(), bytes);
    bytes -= size;
    if (size > 0) taken.push_back(piece.slice(0, size));
    // A copy, so that it does not pin the whole piece.
    if (size < piece.size()) pieces_.push_back(Buffer::copy_of(piece.view().subspan(size)));
  }
  parking_.resize(0);
  return taken;
}

}  // namespace relaymesh::gateway
