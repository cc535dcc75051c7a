#include "bank/client/transfers.h"

#include <unistd.h>

#include "custody/receipts/receipt.h"

namespace relaymesh::bank {
namespace {

constexpr uint64_t kPieceBytes = kFileBlockBytes;
/// Worth a thread.
constexpr size_t kBytesHashedAtOnce = 2 * 1024 * 1024;
// The gateway's limits.
constexpr size_t kMostParts = 1000;
constexpr uint64_t kMostBodyBytes = 4 * 1024 * 1024;
/// Apart from its id, name and properties.
constexpr uint64_t kMostPartHeadBytes = 320;

tl::unexpected<Error> not_the_batch(uint64_t seq, const PeerChannel& peer) {
  return not_a_gateway(fmt::format("batch {} from {}, with the bytes that it should have", seq, peer.label()));
}

tl::unexpected<Error> changed_while_sent(const Submission& one) {
  return fail("{} changed while it was being sent, so nothing is delivered", one.file.string());
}

}  // namespace

void HashAlongside::add(Buffer bytes) {
  waiting_.push_back(std::move(bytes));
  if (size_of(waiting_) < kBytesHashedAtOnce) return;
  if (hashing_.valid()) hashing_.get();
  hashing_ = std::async([sha256 = sha256_, pieces = std::exchange(waiting_, {})] {
    for (const Buffer& piece : pieces) sha256->update(piece.view());
  });
}

crypto::Digest HashAlongside::finish() {
  if (hashing_.valid()) hashing_.get();
  for (const Buffer& piece : std::exchange(waiting_, {})) sha256_->update(piece.view());
  return sha256_->finish();
}

size_t Upload::most_together(std::span<const Submission> files) {
  size_t count = 0;
  for (uint64_t bytes = 0; count < std::min(files.size(), kMostParts); ++count) {
    const Submission& one = files[count];
    bytes += one.content.stamp.bytes + kMostPartHeadBytes + 3 * (one.id.size() + one.name.size());
    for (const auto& [name, value] : one.properties) bytes += name.size() + 3 * value.size() + 2;
    if (bytes > kMostBodyBytes || one.content.quick_sum) break;
  }
  return std::max<size_t>(count, 1);
}

io::HttpCall Upload::call(const PeerChannel& to) {
  // A gateway of 0.6.0 or earlier would ignore their headers, and refuses this parameter.
  const auto has_details = [](const Submission& one) { return !one.properties.empty() || one.expires_at; };
  const std::string_view query = std::ranges::any_of(files_, has_details) ? "?wait=0&details=required" : "?wait=0";
  io::HttpCall call{.method = "POST", .target = peer_path("outbox", to, query)};
  Random random = Random::from_system();
  const io::MultipartWriter parts(random);
  for (size_t i = 0; i < files_.size(); ++i) {
    const Submission& one = files_[i];
    io::HttpHeaders headers;
    if (!one.content.quick_sum) headers.add("Batch-Sha256", to_hex(one.content.sha256));
    if (!one.name.empty()) headers.add("Batch-Name", io::percent_encode(one.name));
    std::string list;
    for (const auto& [name, value] : one.properties)
      list += fmt::format("{}{}={}", list.empty() ? "" : ",", name, io::percent_encode(value));
    if (!list.empty()) headers.add("Batch-Properties", list);
    if (one.expires_at) headers.add("Batch-Expires", custody::to_text(*one.expires_at));
    if (one.is_spooled) {
      return {"PUT", peer_path("outbox", to, fmt::format("/{}{}&body=spooled", io::percent_encode(one.id), query)),
              std::move(headers)};
    }
    if (files_.size() == 1) {
      const std::string_view form = one.content.quick_sum ? "&body=with-sha256" : "";
      call = {"PUT", peer_path("outbox", to, fmt::format("/{}{}{}", io::percent_encode(one.id), query, form)),
              std::move(headers)};
      if (one.content.quick_sum) bytes_left_ += sizeof(crypto::Digest);
    } else {
      texts_[i] = parts.head(headers.add("Batch-Id", io::percent_encode(one.id)), one.content.stamp.bytes);
    }
    bytes_left_ += texts_[i].size() + one.content.stamp.bytes;
  }
  if (files_.size() > 1) {
    call.headers.add("Content-Type", parts.content_type());
    texts_.back() = parts.ending();
    bytes_left_ += texts_.back().size();
  }
  // A refusal then comes before the bytes, at the price of a round trip.
  if (bytes_left_ > kPieceBytes) call.headers.add("Expect", "100-continue");
  const auto next = [this](const io::PieceCallback& give) {
    Result<Buffer> piece = next_piece();
    fault_ = piece.map([this](const Buffer& given) { bytes_left_ -= given.size(); });
    give(std::move(piece));
  };
  call.streamed_body = io::StreamedBody{bytes_left_, next};
  return call;
}

Result<Buffer> Upload::next_piece() {
  if (const Content& first = files_[0].content; first.quick_sum && read_bytes_ == first.stamp.bytes) {
    // A store through a mapping need not show in the stamp.
    if (quick_sum_ != first.quick_sum) return changed_while_sent(files_[0]);
    return Buffer::copy_of(found_sha256_.emplace(hash_.finish()));
  }
  while (texts_[place_].empty() && read_bytes_ == files_[place_].content.stamp.bytes) {
    ++place_;
    read_bytes_ = 0;
  }
  if (!texts_[place_].empty()) return Buffer::copy_of(as_bytes(std::exchange(texts_[place_], "")));
  const Submission& one = files_[place_];
  if (read_bytes_ == 0) {
    RM_ASSIGN(file_, open_to_read(one.file));
  }
  const uint64_t bytes = one.content.stamp.bytes;
  Buffer piece = Buffer::allocate(std::min(kPieceBytes, bytes - read_bytes_));
  const ssize_t got = read_block(file_.descriptor, read_bytes_, piece.writable());
  if (got < 0) return cannot("read", one.file);
  const FileStamp now = stamp_of(file_.descriptor).value_or(FileStamp());
  if (got == 0 || now.bytes != bytes || now.written_ns != one.content.stamp.written_ns) return changed_while_sent(one);
  piece = piece.slice(0, got);
  if (one.content.quick_sum) {
    quick_sum_ += quick_sum_of(read_bytes_, piece.view());
    hash_.add(piece);
  }
  read_bytes_ += got;
  if (progress_ && files_.size() == 1) progress_(read_bytes_, bytes);
  return piece;
}

IncomingFiles::~IncomingFiles() { drop_partial(); }

void IncomingFiles::drop_partial() {
  if (file_.valid()) ::unlink(batch_.file.c_str());
  file_ = Descriptor();
  block_.clear();
  hash_ = HashAlongside();
  written_bytes_ = 0;
}

uint64_t IncomingFiles::partial_bytes() const {
  return saved_.empty() && written_bytes_ != batch_.bytes ? written_bytes_ : 0;
}

void IncomingFiles::ask_for_rest(io::HttpHeaders& request) {
  request.add("Range", fmt::format("bytes={}-", written_bytes_)).add("If-Range", fmt::format("\"{}\"", batch_.chain));
  has_begun_ = false;
  parts_.reset();
}

Status IncomingFiles::begin_answer(const io::HttpResponse& head) {
  if (io::percent_decode(head.headers.find("Batch-From").value_or("")) != download_.peer.peer ||
      head.headers.find("Batch-Channel").value_or("") != download_.peer.channel)
    return not_the_batch(download_.seq, download_.peer);
  // The digest of the whole shows whether these are the bytes that were missing.
  if (head.status == 206 && partial_bytes() > 0)
    return head.headers.find("Chain") == batch_.chain ? Status() : not_the_batch(download_.seq, download_.peer);
  auto parts = io::MultipartReader::create(
      head.headers.find("Content-Type").value_or(""),
      {std::bind_front(&IncomingFiles::begin_batch, this), std::bind_front(&IncomingFiles::write, this),
       std::bind_front(&IncomingFiles::end_batch, this)});
  if (parts) parts_ = std::move(*parts);
  return parts_ ? Status() : begin_batch(head.headers);
}

Status IncomingFiles::add(const io::HttpResponse& head, ByteView piece) {
  if (!std::exchange(has_begun_, true)) RM_TRY(begin_answer(head));
  return parts_ ? parts_->add(piece) : write(piece);
}

Status IncomingFiles::finish(const io::HttpResponse& head) {
  RM_TRY(add(head, {}));
  RM_TRY(parts_ ? parts_->finish() : end_batch());
  return saved_.empty() ? not_the_batch(download_.seq, download_.peer) : Status();
}

Status IncomingFiles::begin_batch(const io::HttpHeaders& headers) {
  const auto header = [&](std::string_view name) {
    return io::percent_decode(headers.find(name).value_or("")).value_or("");
  };
  drop_partial();
  if (unsynced_.size() == WrittenFiles::kMostOpen) RM_TRY(sync_saved());
  const uint64_t seq = download_.seq + saved_.size();
  const uint64_t bytes = std::strtoull(header("Content-Length").c_str(), nullptr, 10);
  batch_ = {{seq, header("Batch-Id"), header("Batch-Name"), bytes, header("Batch-Sha256"), header("Chain")},
            download_.new_file(seq)};
  if (batch_.name.empty()) batch_.name = batch_.id;
  if (batch_.id.empty() || batch_.chain.empty() || header("Batch-Seq") != std::to_string(seq) ||
      saved_.size() == download_.most_batches) {
    return not_the_batch(seq, download_.peer);
  }
  RM_ASSIGN(file_, open_to_write(batch_.file));
  // Each try would otherwise fill the disk that the bank's other programs use. A later batch leaves them some room.
  if (lacks_room(file_, saved_.empty() ? bytes : 2 * bytes + saved_bytes_))
    return fail("No space left in {} for the {} bytes of batch {}", batch_.file.parent_path().string(), bytes, seq);
  return {};
}

Status IncomingFiles::write(ByteView piece) {
  block_.insert(block_.end(), piece.begin(), piece.end());
  written_bytes_ += piece.size();
  if (download_.progress) download_.progress(written_bytes_, batch_.bytes);
  if (block_.size() < kPieceBytes) return {};
  if (!write_all(file_, block_)) return cannot("write", batch_.file);
  hash_.add(Buffer::copy_of(block_));
  block_.clear();
  block_.reserve(2 * kPieceBytes);
  return {};
}

Status IncomingFiles::end_batch() {
  if (!write_all(file_, block_)) return cannot("write", batch_.file);
  hash_.add(Buffer::copy_of(block_));
  block_.clear();
  if (to_hex(hash_.finish()) != batch_.sha256) return not_the_batch(batch_.seq, download_.peer);
  unsynced_.add(std::move(file_), batch_.file);
  saved_bytes_ += written_bytes_;
  saved_.push_back(batch_);
  return {};
}

Status IncomingFiles::sync_saved() {
  const size_t sound = saved_.size() - unsynced_.size();
  Status synced = unsynced_.sync();
  for (; !synced && saved_.size() > sound; saved_.pop_back()) ::unlink(saved_.back().file.c_str());
  return synced;
}

Result<std::vector<SavedBatch>> IncomingFiles::take_saved() {
  if (const Status synced = sync_saved(); saved_.empty()) RM_TRY(synced);
  return std::exchange(saved_, {});
}

}  // namespace relaymesh::bank
