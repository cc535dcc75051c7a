#pragma once

#include "base/codec.h"
#include "io/acceptor.h"
#include "io/socket_stream.h"
#include "link/core/frame_cutter.h"
#include "wire/link.h"

namespace relaymesh::bench {

/// The least that a link over TCP can do, as a yardstick: one stream out and one in, with no security and no
/// redialling.
class TcpLinks final : public wire::Links, private io::StreamListener {
 public:
  /// It dials once the next node has had time to listen.
  TcpLinks(io::EventLoop& loop, const std::string& own, const std::string& next, wire::LinkListener& listener)
      : listener_(listener), acceptor_(io::Acceptor::listen(loop, own).value()) {
    acceptor_->start([this, &loop](Descriptor socket) { in_.emplace(loop, std::move(socket)).set_listener(*this); });
    loop.schedule(loop.now() + 300ms, [this, &loop, next] {
      out_.emplace(loop, next).set_listener(*this);
      out_->set_reading(false);
    });
  }

  bool writable(NodeId /*neighbour*/) override { return out_ && out_->writable(); }
  void send(NodeId /*neighbour*/, wire::Frame frame) override {
    if (!out_) return;
    out_->write(Buffer::copy_of(Writer().varint(frame.size()).raw(frame.head).view()));
    out_->write(std::move(frame.body));
  }
  void close(NodeId /*neighbour*/, std::string_view /*reason*/) override {}

 private:
  void on_readable() override {
    if (!in_) return;
    Buffer bytes = Buffer::allocate(128 * 1024);
    const Result<size_t> size = in_->read_into(bytes.writable());
    if (!size) return in_->set_reading(false);
    cutter_.add(bytes.slice(0, *size), io::FrameCutter::Sharing::kAllowed);
    while (cutter_.waiting_bytes() > 0) listener_.on_frame({}, cutter_.take());
  }
  void on_writable() override { listener_.on_writable({}); }

  wire::LinkListener& listener_;
  std::unique_ptr<io::Acceptor> acceptor_;
  std::optional<io::SocketStream> in_;
  std::optional<io::SocketStream> out_;
  io::FrameCutter cutter_{wire::kMaxFrameBytes};
};

}  // namespace relaymesh::bench
