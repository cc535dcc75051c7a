#include "io/link_framing.h"

#include "base/codec.h"

namespace relaymesh::io {
namespace {

constexpr size_t kScratchBytes = 64 * 1024;

}  // namespace

void write_frame(Stream& stream, wire::Frame frame) {
  // In one piece, since each write is a TLS record.
  Writer writer;
  writer.varint(frame.size()).raw(frame.head);
  Buffer joined = Buffer::allocate(writer.view().size() + frame.body.size());
  std::ranges::copy(frame.body.view(), std::ranges::copy(writer.view(), joined.writable().begin()).out);
  stream.write(std::move(joined));
}

Result<bool> FrameReader::read(Stream& stream, std::vector<Buffer>& frames) {
  std::array<uint8_t, kScratchBytes> scratch;
  const MutableBytes rest = frame_ ? frame_->writable().subspan(filled_) : MutableBytes();
  const std::array<MutableBytes, 2> pieces = {rest, scratch};
  RM_ASSIGN(const size_t bytes, stream.read(pieces));
  const size_t direct = std::min(bytes, rest.size());
  filled_ += direct;
  RM_TRY(cut(std::span(scratch).first(bytes - direct), frames));
  return bytes == rest.size() + scratch.size();
}

Status FrameReader::cut(ByteView bytes, std::vector<Buffer>& frames) {
  while (true) {
    if (frame_) {
      const size_t taken = std::min(bytes.size(), frame_->size() - filled_);
      std::ranges::copy(bytes.first(taken), frame_->writable().begin() + filled_);
      bytes = bytes.subspan(taken);
      filled_ += taken;
      if (filled_ < frame_->size()) return {};
      frames.push_back(std::move(*frame_));
      frame_.reset();
      filled_ = 0;
    }
    if (bytes.empty()) return {};
    header_.push_back(bytes.front());
    bytes = bytes.subspan(1);
    if (header_.back() >= 0x80 && header_.size() < 4) continue;
    Reader reader(header_);
    const size_t size = reader.varint(wire::kMaxFrameBytes);
    malformed_ = !reader.finished();
    if (malformed_) return fail("a frame is too long");
    frame_ = Buffer::allocate(size);
    header_.clear();
  }
}

}  // namespace relaymesh::io
