#include "io/link_connection.h"

namespace relaymesh::io {
namespace {

/// After this many reads, other links get their turn.
constexpr int kMostReadsInATurn = 4;
/// Or after this much, which any socket's buffer holds. A full loop would otherwise read more from the links with
/// larger buffers, and the stripes on the others would fall behind until their relays shed them.
constexpr size_t kMostBytesInATurn = 256 * 1024;
/// A frame that has begun must end, or grow by this much, in this time. A stream that has lost bytes would
/// otherwise swallow what follows for as long as a frame can be.
constexpr size_t kFrameProgressBytes = 32 * 1024;
constexpr Duration kFrameProgressLimit = 5s;
/// What may be sent while the stream has no room, before the neighbour is given up.
constexpr size_t kMaxBytesPastRoom = 2 * wire::kMaxFrameBytes;
/// About what a queued frame costs in memory beyond its bytes.
constexpr size_t kQueuedFrameBytes = 128;

}  // namespace

LinkConnection::LinkConnection(EventLoop& loop, const TlsContext& context, TlsSide side, LinkPreamble preamble,
                               std::unique_ptr<Stream> stream, Listener& listener)
    : listener_(&listener),
      side_(side),
      preamble_(preamble),
      set_up_deadline_(loop, [this] { fail_with(Failure::kEnded, "the handshake took too long"); }),
      frame_deadline_(loop, [this] { fail_with(Failure::kEnded, "it stopped in the middle of a frame"); }),
      overflow_(loop, [this] { fail_with(Failure::kEnded, "it stopped reading"); }) {
  if (dialled()) stream->write(Buffer::copy_of(preamble.encode()));
  stream_ = std::make_unique<TlsStream>(loop, context, side, std::move(stream));
  stream_->set_listener(*this);
  set_up_deadline_.set_after(kSetUpLimit);
}

void LinkConnection::settle() { set_up_deadline_.cancel(); }

void LinkConnection::silence() {
  listener_ = nullptr;
  stream_->set_reading(false);
}

void LinkConnection::send(wire::Frame frame) {
  bytes_past_room_ = stream_->writable() ? 0 : bytes_past_room_ + frame.size() + kQueuedFrameBytes;
  if (bytes_past_room_ > kMaxBytesPastRoom || overflow_.armed()) return overflow_.set_within(0s);
  framing_->writer.write(*stream_, std::move(frame));
}

bool LinkConnection::writable() { return stream_->writable(); }

void LinkConnection::on_writable() {
  if (listener_ != nullptr) listener_->on_writable(*this);
}

void LinkConnection::on_readable() {
  if (listener_ != nullptr && !peer_key_) shake_hands();
  if (listener_ != nullptr && peer_key_) read_frames();
}

void LinkConnection::shake_hands() {
  auto& tls = static_cast<TlsStream&>(*stream_);
  const Result<bool> complete = tls.handshake();
  if (!complete) return fail_with(tls.broken() ? Failure::kMalformed : Failure::kEnded, complete.error().message);
  if (!*complete) return;
  peer_key_ = tls.peer_key();
  if (!peer_key_) return fail_with(Failure::kMalformed, "its key is not Ed25519");

  const crypto::Key from_dialler = tls.export_key("EXPORTER-relaymesh-dialler", preamble_.encode());
  const crypto::Key from_acceptor = tls.export_key("EXPORTER-relaymesh-acceptor", preamble_.encode());
  framing_ = std::make_unique<Framing>(Framing{FrameWriter(dialled() ? from_dialler : from_acceptor),
                                               FrameReader(dialled() ? from_acceptor : from_dialler)});
  stream_ = tls.release();
  stream_->set_listener(*this);
  listener_->on_secured(*this);
}

void LinkConnection::read_frames() {
  bool any_whole = false;
  size_t bytes = 0;
  Result<bool> more = true;
  for (int i = 0; i < kMostReadsInATurn && bytes < kMostBytesInATurn && more.value_or(false) && listener_ != nullptr;
       ++i) {
    more = framing_->reader.read(*stream_, frames_);
    any_whole = any_whole || !frames_.empty();
    bytes += size_of(frames_);
    for (Buffer& frame : frames_) {
      if (listener_ != nullptr) listener_->on_frame(*this, std::move(frame));
    }
    frames_.clear();
  }
  if (!more)
    return fail_with(framing_->reader.malformed() ? Failure::kMalformed : Failure::kEnded, more.error().message);
  watch_partial_frame(any_whole || framing_->reader.partial_bytes() >= partial_bytes_at_check_ + kFrameProgressBytes);
}

void LinkConnection::watch_partial_frame(bool progressed) {
  if (framing_->reader.partial_bytes() == 0) return frame_deadline_.cancel();
  if (frame_deadline_.armed() && !progressed) return;
  partial_bytes_at_check_ = framing_->reader.partial_bytes();
  frame_deadline_.set_after(kFrameProgressLimit);
}

void LinkConnection::fail_with(Failure failure, std::string_view reason) {
  Listener* const listener = listener_;
  silence();
  if (listener != nullptr) listener->on_failed(*this, failure, reason);
}

}  // namespace relaymesh::io
