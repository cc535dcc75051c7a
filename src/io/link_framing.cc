#include "io/link_framing.h"

#include <cstring>

#include "base/codec.h"

namespace relaymesh::io {
namespace {

constexpr size_t kTagBytes = crypto::Aead::kShortOverheadBytes;
/// What is read past the end of the current frame, and so has to be copied.
constexpr size_t kScratchBytes = 64 * 1024;
/// A frame that is larger takes a second read in any case. If the last was, the first read need only find a head.
constexpr size_t kScratchBytesAfterLargeFrame = 4 * 1024;

}  // namespace

FrameWriter::FrameWriter(const crypto::Key& key) : aead_(key, kTagBytes) {}

void FrameWriter::write(Stream& stream, wire::Frame frame) {
  const Bytes lengths = Writer().varint(frame.head.size()).varint(frame.body.size()).take();
  Buffer front = Buffer::allocate(lengths.size() + frame.head.size() + kTagBytes);
  std::ranges::copy(lengths, front.writable().begin());
  const ByteView head = frame.head;
  aead_.seal(frames_++, lengths, {&head, 1}, front.writable().subspan(lengths.size()));
  stream.write(std::move(front));
  if (!frame.body.empty()) stream.write(std::move(frame.body));
}

FrameReader::FrameReader(const crypto::Key& key) : aead_(key, kTagBytes) {}

Result<bool> FrameReader::read(Stream& stream, std::vector<Buffer>& frames) {
  std::array<uint8_t, kScratchBytes> room;
  const MutableBytes scratch = std::span(room).first(last_was_large_ ? kScratchBytesAfterLargeFrame : room.size());
  const MutableBytes rest = record_.writable().subspan(filled_);
  const std::array<MutableBytes, 2> pieces = {rest, scratch};
  RM_ASSIGN(const size_t bytes, stream.read(std::span(pieces).subspan(rest.empty() ? 1 : 0)));
  const size_t direct = std::min(bytes, rest.size());
  filled_ += direct;
  const Status status = cut(scratch.first(bytes - direct), frames);
  malformed_ = !status;
  RM_TRY(status);
  return bytes == rest.size() + scratch.size();
}

Status FrameReader::cut(ByteView bytes, std::vector<Buffer>& frames) {
  while (true) {
    for (; record_.empty(); bytes = bytes.subspan(1)) {
      if (bytes.empty()) return {};
      RM_TRY(add_length_byte(bytes.front()));
    }
    const size_t taken = std::min(bytes.size(), record_.size() - filled_);
    std::copy_n(bytes.data(), taken, record_.writable().data() + filled_);
    bytes = bytes.subspan(taken);
    filled_ += taken;
    // Before the body, since only the tag shows that the body's length is true.
    if (!head_open_ && filled_ >= head_bytes_ + kTagBytes) RM_TRY(open_head());
    if (filled_ < record_.size()) return {};

    frames.push_back(std::exchange(record_, {}).slice(kTagBytes));
    lengths_.clear();
    filled_ = 0;
    head_open_ = false;
  }
}

Status FrameReader::add_length_byte(uint8_t byte) {
  lengths_.push_back(byte);
  const auto whole_numbers = std::ranges::count_if(lengths_, [](uint8_t part) { return part < 0x80; });
  if (whole_numbers < 2 && lengths_.size() < kMaxLengthsBytes) return {};
  Reader reader(lengths());
  head_bytes_ = reader.varint(wire::kMaxFrameBytes);
  const size_t body_bytes = reader.varint(wire::kMaxFrameBytes - head_bytes_);
  if (!reader.finished()) return fail("a frame is too long");
  record_ = Buffer::allocate(head_bytes_ + kTagBytes + body_bytes);
  last_was_large_ = record_.size() > kScratchBytes;
  return {};
}

Status FrameReader::open_head() {
  const MutableBytes sealed = record_.writable().first(head_bytes_ + kTagBytes);
  if (!aead_.open(frames_++, lengths(), sealed, sealed.first(head_bytes_))) return fail("a frame is not authentic");
  // Over the tag, to meet the body.
  std::memmove(sealed.data() + kTagBytes, sealed.data(), head_bytes_);
  head_open_ = true;
  return {};
}

}  // namespace relaymesh::io
