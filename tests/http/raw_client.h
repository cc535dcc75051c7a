#pragma once

#include "io/socket_stream.h"

namespace relaymesh::io {

/// Sends any bytes to a test's own server, and keeps what comes back.
class RawClient final : private StreamListener {
 public:
  RawClient(EventLoop& loop, const std::string& address) : socket(loop, address) { socket.set_listener(*this); }

  void send(std::string_view text) { socket.write(Buffer::copy_of(as_bytes(text))); }
  [[nodiscard]] bool has(std::string_view text) const { return received.find(text) != std::string::npos; }

  SocketStream socket;
  std::string received;
  bool closed = false;

 private:
  void on_readable() override {
    std::array<uint8_t, 4096> piece{};
    const Result<size_t> bytes = socket.read_into(piece);
    received += as_text(std::span(piece).first(bytes.value_or(0)));
    closed = !bytes;
    socket.set_reading(!closed);
  }
  void on_writable() override {}
};

}  // namespace relaymesh::io
