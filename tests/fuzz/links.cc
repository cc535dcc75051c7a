// What a link's port takes: handshakes from anyone, and data and acknowledgements from a neighbour that has the keys.

#include "base/codec.h"
#include "fuzz/target.h"
#include "link/core/connection.h"
#include "link/core/handshake.h"

namespace relaymesh::fuzz {
namespace {

/// Whatever parses is written back as something that parses the same.
void run_datagram(ByteView input) {
  if (const auto said = io::Handshake::decode(input)) {
    const Buffer again = said->encode({}).bytes;
    RM_CHECK(io::Handshake::is_authentic(again.view(), {}));
    RM_CHECK(io::Handshake::decode(again.view()).value_or(io::Handshake{}).transcript() == said->transcript());
  }
  if (const auto control = io::Control::decode(input)) {
    RM_CHECK(io::Control::decode(control->encode(1200)).value_or(io::Control{}).encode() == control->encode());
  }
  (void)io::Handshake::is_authentic(input, {});
}

io::Control some_control() {
  return {.whole = 100,
          .newest = 3000,
          .received_bytes = 9,
          .timing = {{5, 1ms}},
          .holes = {{100, 700}, {900, 2000}},
          .ping = 800};
}

std::vector<Bytes> datagram_seeds() {
  const io::Handshake hello{
      .step = io::Handshake::Step::kHello, .greeting = {.incarnation = 1}, .succession = crypto::Signature{}};
  return {copy_of(io::Handshake{}.encode({}).bytes.view()), copy_of(hello.encode({}).bytes.view()),
          some_control().encode(), io::Control{.answer = {{1, 1ms}}, .close = {{crypto::Signature{}}}}.encode()};
}

enum LinkAction : uint8_t { kSend, kIdle, kRaw, kData, kControl, kRefuse, kLinkActions };

/// One honest end, against a neighbour that follows the script. It never spins, nor sends more than it may.
void run_link(ByteView input) {
  const io::LinkTerms terms{.mbps = 10, .round_trip = 10ms, .own_window_bytes = 4096, .peer_window_bytes = 1 << 20};
  Instant now(1s);
  io::LinkAccount account(terms);
  const double allowed = account.repairs.level(now) + account.controls.level(now) + 10'000;
  io::Connection connection(terms, {1}, {2}, account, now);
  io::PacketCipher neighbour({2});
  std::vector<Buffer> frames;
  uint64_t controls = 0;
  size_t offered = 0;
  const auto take = [&](io::PacketHead head, ByteView text) {
    Bytes datagram(text.size() + io::kPacketOverheadBytes);
    neighbour.seal(head, {&text, 1}, datagram);
    connection.receive(datagram, now);
  };
  for (const Step& step : read_script(input)) {
    switch (step.action % kLinkActions) {
      case kSend:
        connection.send({step.bytes, Buffer::copy_of(Bytes(1 + 50 * step.argument))});
        offered += wire::ip_bytes(step.bytes.size() + 1 + size_t{50} * step.argument);
        break;
      case kIdle:
        while (connection.has_frames()) frames.push_back(connection.take_frame());
        now += 100us * step.argument * step.argument;
        break;
      case kRaw:
        take({io::kPiggybackPacket, step.argument}, step.bytes);
        RM_CHECK(!connection.receive(step.bytes, now));
        break;
      case kData:
        take({static_cast<uint8_t>(step.action / kLinkActions * 2 & io::kKindBits),
              uint64_t{step.argument} * (1 + step.action / 32)},
             step.bytes);
        break;
      case kControl:
        take({io::kControlPacket, controls += step.argument}, step.bytes);
        break;
      default:
        connection.on_refused(now);
    }
    while (connection.poll(now)) continue;
    RM_CHECK(connection.wake_at() > now);
    RM_CHECK(account.sent_ip_bytes <
             1.25 * offered + allowed + 20e3 * to_seconds(now.time_since_epoch()) + input.size());
  }
  for (const Buffer& frame : frames) {
    RM_CHECK(!frame.empty() || connection.ending());
    RM_CHECK(frame.size() <= 7 * input.size());
  }
}

std::vector<Bytes> link_seeds() {
  const Bytes frames{5, 0, 0, 'o', 'n', 'e', 3, 0, 5, 'r'};
  const Bytes both = Writer().varint(1).blob(io::Control{}.encode()).raw(frames).take();
  return {write_script({{kRaw, 0, both}, {kIdle, 45, {}}, {kSend, 1, copy_of("head")}}),
          write_script({{kData, 5, copy_of("\3two")}, {kIdle, 9, {}}, {kData, 0, copy_of("\4once")}, {kRefuse, 0, {}}}),
          write_script({{kSend, 200, copy_of("head")},
                        {kIdle, 9, {}},
                        {kControl, 1, some_control().encode()},
                        {kIdle, 40, {}},
                        {kControl, 1, some_control().encode()},
                        {kIdle, 40, {}},
                        {kRaw, 0, Bytes(20, 1)}})};
}

}  // namespace

std::vector<Target> link_targets() {
  return {{"datagram", run_datagram, datagram_seeds}, {"link", run_link, link_seeds}};
}

}  // namespace relaymesh::fuzz
