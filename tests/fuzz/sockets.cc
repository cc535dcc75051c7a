// What a connection carries: HTTP from a client.

#include "fuzz/target.h"
#include "http/http_wire.h"
#include "io/address.h"

namespace relaymesh::fuzz {
namespace {

/// Gives back what is written to it, at most `piece_bytes` at a time, and then ends.
class MemoryStream final : public io::Stream {
 public:
  explicit MemoryStream(size_t piece_bytes, ByteView start = {}) : bytes(copy_of(start)), piece_bytes_(piece_bytes) {}

  Result<size_t> read(std::span<const MutableBytes> pieces) override {
    if (read_ == bytes.size()) return fail("closed");
    size_t given = 0;
    for (MutableBytes piece : pieces) {
      const size_t size = std::min({piece.size(), piece_bytes_ - given, bytes.size() - read_});
      std::copy_n(bytes.data() + read_, size, piece.data());
      read_ += size;
      given += size;
    }
    return given;
  }
  void write(Buffer more) override { bytes.insert(bytes.end(), more.view().begin(), more.view().end()); }
  bool writable() override { return true; }
  void set_listener(io::StreamListener& /*listener*/) override {}
  void set_reading(bool /*on*/) override {}

  Bytes bytes;

 private:
  size_t piece_bytes_;
  size_t read_ = 0;
};

/// The whole messages in the input, up to the first fault.
std::vector<std::string> http_messages(ByteView input, size_t piece_bytes) {
  MemoryStream stream(piece_bytes, input);
  io::HttpReader reader;
  for (std::vector<std::string> messages;;) {
    Result<std::optional<io::HttpHead>> head;
    while (head && !*head) head = reader.read_head(stream);
    if (!head) return messages;
    const io::HttpHead whole = head->value_or(io::HttpHead{});
    (void)io::percent_decode(whole.target);
    std::string message = fmt::format("{} {}\n", whole.method, whole.target);
    for (std::array<uint8_t, 50> room{}; !reader.body_done();) {
      const Result<size_t> size = reader.read_body(stream, room);
      if (!size) return messages;
      message += as_text(ByteView(room).first(*size));
    }
    messages.push_back(std::move(message));
  }
}

/// How the bytes are cut up on the way changes nothing.
void run_http(ByteView input) {
  (void)io::parse_host_port(as_text(input));
  RM_CHECK(http_messages(input, 1) == http_messages(input, input.size()));
}

std::vector<Bytes> http_seeds() {
  return {
      copy_of("PUT /v1/outbox/b/a%20b?wait=1 HTTP/1.1\r\nHost: h\r\nExpect: 100-continue\r\nContent-Length: 3\r\n\r\n"
              "abcGET /metrics HTTP/1.0\r\n\r\n"),
      copy_of("POST / HTTP/1.1\r\nHost: h\r\nTransfer-Encoding: chunked\r\n\r\n3;x=y\r\nabc\r\n0\r\nA: b\r\n\r\n"),
      copy_of("[::1]:80")};
}

}  // namespace

std::vector<Target> socket_targets() { return {{"http", run_http, http_seeds}}; }

}  // namespace relaymesh::fuzz
