#pragma once

#include "custody/custody.h"
#include "http/multipart.h"

// Batches as the parts of a multipart body.

namespace relaymesh::gateway {

/// Of a request's whole body, and of the batches in an answer that has more than one. Either has at most
/// `custody::kMaxPageBatches`.
inline constexpr size_t kMaxManyBytes = 4 * 1024 * 1024;

using BatchPart = custody::WholeBatch;

/// From any thread. It refuses all if any is malformed. The parts do not keep the body in memory.
custody::Outcome<std::vector<BatchPart>> parse_batch_parts(std::string_view content_type, std::span<const Buffer> body);

/// Adds those that name a batch to its reader. `from` may be empty.
void add_batch_headers(std::string_view from, const custody::BatchInfo& batch, io::HttpHeaders& headers);

/// A download's bytes, with the text that makes a multipart body of them.
class MultipartBody {
 public:
  /// The download outlives it.
  MultipartBody(custody::Download& download, const io::MultipartWriter& writer);

  [[nodiscard]] uint64_t bytes() const { return bytes_; }
  /// As `custody::Download::next`. Short pieces are joined, since each costs a trip between members of a group.
  void next(custody::Reply<Buffer> reply);

 private:
  /// Returns whether the piece that is being gathered should have more.
  bool gather(Buffer piece);

  custody::Download& download_;
  /// Before each batch, and after the last.
  std::vector<Buffer> texts_;
  size_t next_text_ = 0;
  uint64_t bytes_ = 0;
  uint64_t bytes_left_of_batch_ = 0;
  std::vector<Buffer> gathered_;
  size_t gathered_bytes_ = 0;
  /// A long piece that follows those, and is not worth a copy.
  Buffer long_piece_;
  custody::Outcome<void> read_;
};

}  // namespace relaymesh::gateway
