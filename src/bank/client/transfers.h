#pragma once

#include <future>

#include "bank/client/batch.h"
#include "bank/client/local_files.h"
#include "custody/details.h"
#include "http/http_client.h"
#include "http/multipart.h"

// Files as the bodies of requests and answers. One batch is a plain body, and several are the parts of one.

namespace relaymesh::bank {

using Progress = std::function<void(uint64_t done_bytes, uint64_t total_bytes)>;

struct Submission {
  std::string id;
  std::filesystem::path file;
  /// The file is sent only if it is still so, and only a receipt for these bytes is taken.
  Content content;
  /// If not empty, what the peer should call the file instead of the id.
  std::string name;
  /// The gateway is to take the bytes that it has for another peer. Such a file goes alone.
  bool is_spooled = false;
  custody::Properties properties;
  std::optional<custody::SigningTime> expires_at;
  /// It is stopped if the batch that it is put after is. Otherwise that only fixes its place.
  bool needs_predecessor = false;
  /// The peer may have read it, so it must never be called void. Such a file goes alone.
  bool was_sent_before = false;
};

/// A SHA-256 that is worked out on another thread, while the next bytes move.
class HashAlongside {
 public:
  void add(Buffer bytes);
  crypto::Digest finish();

 private:
  std::shared_ptr<crypto::Sha256> sha256_ = std::make_shared<crypto::Sha256>();
  std::vector<Buffer> waiting_;
  std::future<void> hashing_;
};

/// Files on their way up. Each is open only while it is read. One that has only a `quick_sum` goes alone, and is hashed
/// on the way. Its SHA-256 ends the body, unless the bytes have changed since that sum.
class Upload {
 public:
  /// How many from the front fit in one request. The first always does.
  static size_t most_together(std::span<const Submission> files);

  Upload(std::span<const Submission> files, Progress progress) : files_(files), progress_(std::move(progress)) {}

  /// This object outlives the call.
  io::HttpCall call(const PeerChannel& to);
  /// No gateway accepts any of them before that.
  [[nodiscard]] bool gave_all() const { return bytes_left_ == 0; }
  /// Why the file after those that were read could not be.
  [[nodiscard]] const Status& fault() const { return fault_; }
  [[nodiscard]] size_t files_read() const { return place_; }
  /// Of a file that was hashed on the way, once all of it has been read.
  [[nodiscard]] const std::optional<crypto::Digest>& found_sha256() const { return found_sha256_; }

 private:
  Result<Buffer> next_piece();

  std::span<const Submission> files_;
  Progress progress_;
  /// What has yet to go before each file, and after the last.
  std::vector<std::string> texts_ = std::vector<std::string>(files_.size() + 1);
  uint64_t bytes_left_ = 0;
  size_t place_ = 0;
  OpenFile file_;
  uint64_t read_bytes_ = 0;
  Status fault_;
  uint64_t quick_sum_ = 0;
  HashAlongside hash_;
  std::optional<crypto::Digest> found_sha256_;
};

struct Download {
  PeerChannel peer;
  uint64_t seq = 0;
  /// The `Chain` of the batch before, if it is known.
  std::string previous_chain;
  uint64_t most_batches = 1;
  std::function<std::filesystem::path(uint64_t seq)> new_file;
  Duration wait{};
  Progress progress;
};

/// Its file has exactly its bytes, and they are synced.
struct SavedBatch : Batch {
  std::filesystem::path file;
};

/// Batches on their way into files. The download outlives it.
class IncomingFiles {
 public:
  explicit IncomingFiles(const Download& download) : download_(download) {}
  IncomingFiles(const IncomingFiles&) = delete;
  IncomingFiles& operator=(const IncomingFiles&) = delete;
  /// Leaves no half file.
  ~IncomingFiles();

  /// What has come of the first batch, if its answer was cut short. Otherwise zero.
  [[nodiscard]] uint64_t partial_bytes() const;
  /// Makes a read of that batch ask only for the rest. Its answer is added next, and may be a whole batch all the same.
  void ask_for_rest(io::HttpHeaders& request);

  Status add(const io::HttpResponse& head, ByteView piece);
  Status finish(const io::HttpResponse& head);
  [[nodiscard]] bool has_whole_batch() const { return !saved_.empty(); }
  /// Syncs the whole batches, and gives those that are sound. Fails if that leaves none of them.
  Result<std::vector<SavedBatch>> take_saved();

 private:
  Status begin_answer(const io::HttpResponse& head);
  Status begin_batch(const io::HttpHeaders& headers);
  Status write(ByteView piece);
  Status end_batch();
  void drop_partial();
  /// Drops those that it cannot vouch for.
  Status sync_saved();

  const Download& download_;
  bool has_begun_ = false;
  std::optional<io::MultipartReader> parts_;
  std::vector<SavedBatch> saved_;
  /// The files of the last of those.
  WrittenFiles unsynced_;
  SavedBatch batch_;
  Descriptor file_;
  HashAlongside hash_;
  uint64_t written_bytes_ = 0;
  uint64_t saved_bytes_ = 0;
  Bytes block_;
};

}  // namespace relaymesh::bank
