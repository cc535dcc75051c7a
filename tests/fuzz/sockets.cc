// What a connection carries: HTTP from a client or a server, and a link's frames.

#include "fuzz/target.h"
#include "io/address.h"
#include "io/http_wire.h"
#include "io/link_framing.h"
#include "io/link_preamble.h"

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
std::vector<std::string> http_messages(ByteView input, io::HttpReader::Kind kind, size_t piece_bytes) {
  MemoryStream stream(piece_bytes, input);
  io::HttpReader reader;
  for (std::vector<std::string> messages;;) {
    reader.expect(kind);
    Result<std::optional<io::HttpHead>> head;
    while (head && !*head) head = reader.read_head(stream);
    if (!head) return messages;
    const io::HttpHead whole = head->value_or(io::HttpHead{});
    (void)io::percent_decode(whole.target);
    std::string message = fmt::format("{} {} {}\n", whole.method, whole.target, whole.status);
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
  for (const auto kind : {io::HttpReader::Kind::kRequest, io::HttpReader::Kind::kResponse}) {
    RM_CHECK(http_messages(input, kind, 1) == http_messages(input, kind, input.size()));
  }
}

std::vector<Bytes> http_seeds() {
  return {
      copy_of("PUT /v1/outbox/b/a%20b?wait=1 HTTP/1.1\r\nHost: h\r\nExpect: 100-continue\r\nContent-Length: 3\r\n\r\n"
              "abcGET /metrics HTTP/1.0\r\n\r\n"),
      copy_of("POST / HTTP/1.1\r\nHost: h\r\nTransfer-Encoding: chunked\r\n\r\n3;x=y\r\nabc\r\n0\r\nA: b\r\n\r\n"),
      copy_of("HTTP/1.1 204 No Content\r\n\r\nHTTP/1.1 200 OK\r\nConnection: close\r\n\r\nabc"), copy_of("[::1]:80")};
}

/// The first step cuts up and spoils a connection that carries the later steps as frames. No head arrives changed.
void run_link(ByteView input) {
  (void)io::LinkPreamble::decode(input);
  const std::vector<Step> steps = read_script(input);
  if (steps.empty()) return;
  MemoryStream stream(steps[0].action + 1);
  io::FrameWriter writer({});
  for (const Step& step : std::span(steps).subspan(1)) {
    writer.write(stream, {step.bytes, Buffer::copy_of(Bytes(step.argument))});
  }
  stream.bytes = tampered(stream.bytes, steps[0]);
  io::FrameReader reader({});
  std::vector<Buffer> frames;
  while (reader.read(stream, frames)) continue;
  RM_CHECK(frames.size() < steps.size());
  for (size_t i = 0; i < frames.size(); ++i) {
    const Step& sent = steps[i + 1];
    RM_CHECK(frames[i].size() == sent.bytes.size() + sent.argument);
    RM_CHECK(std::ranges::equal(frames[i].view().first(sent.bytes.size()), sent.bytes));
  }
}

std::vector<Bytes> link_seeds() {
  return {io::LinkPreamble{NodeId{1}, NodeId{2}}.encode(),
          write_script({{7, 0, {0}}, {0, 0, copy_of("head")}, {0, 200, copy_of("and body")}, {}})};
}

}  // namespace

std::vector<Target> socket_targets() { return {{"http", run_http, http_seeds}, {"link", run_link, link_seeds}}; }

}  // namespace relaymesh::fuzz
