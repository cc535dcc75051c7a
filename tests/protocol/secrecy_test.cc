// What every relay together can learn from the frames of a session. All times are virtual.

#include <gmock/gmock.h>

#include "coding/decoder.h"
#include "protocol/small_mesh.h"
#include "wire/frames.h"

namespace relaymesh::testing {
namespace {

/// All that the banks say is this one byte, so it is recognised however it is cut, and a key stream that is used twice
/// gives the same block twice.
constexpr uint8_t kSecret = '$';
constexpr size_t kTellingRunBytes = 8;
constexpr size_t kBlockBytes = 16;

bool shows_secret(ByteView bytes) {
  return std::search_n(bytes.begin(), bytes.end(), kTellingRunBytes, kSecret) != bytes.end();
}

/// Keeps every frame that arrives anywhere, and decodes what it can.
class Eavesdropper {
 public:
  struct Decoded {
    uint64_t bytes = 0;
    uint64_t telling_generations = 0;
    uint64_t repeated_blocks = 0;
  };

  void hear(const Buffer& frame) {
    telling_frames += shows_secret(frame.view()) ? 1 : 0;
    const wire::ParsedFrame parsed = wire::parse_frame(frame).value();
    if (const auto* heard = std::get_if<wire::SymbolsFrame>(&parsed))
      generations_[{heard->plan, heard->generation.number}].push_back(heard->symbols);
  }

  [[nodiscard]] Decoded decode() const {
    Decoded decoded;
    std::set<std::array<uint8_t, kBlockBytes>> blocks;
    for (const auto& [name, symbols] : generations_) {
      const std::optional<Buffer> source = coding::decode(symbols);
      if (!source) continue;
      decoded.bytes += source->size();
      decoded.telling_generations += shows_secret(source->view()) ? 1 : 0;
      for (size_t at = 0; at + kBlockBytes <= source->size(); at += kBlockBytes) {
        std::array<uint8_t, kBlockBytes> block{};
        std::ranges::copy(source->view().subspan(at, kBlockBytes), block.begin());
        decoded.repeated_blocks += blocks.insert(block).second ? 0 : 1;
      }
    }
    return decoded;
  }

  uint64_t telling_frames = 0;

 private:
  std::map<std::pair<wire::PlanId, uint64_t>, std::vector<coding::Symbols>> generations_;
};

/// With recoding, and on stripes alone.
class Secrecy : public ::testing::TestWithParam<bool> {
 protected:
  Secrecy() {
    mesh.mesh.on_arrival = [this](NodeId /*from*/, const Buffer& frame) { relays.hear(frame); };
  }

  /// In place of the mesh's own stream, whose bytes are random.
  void write(size_t bytes) {
    mesh.channel()->write(Buffer::copy_of(Bytes(bytes, kSecret)), 0);
    written_bytes += bytes;
  }
  bool all_arrives() {
    return mesh.mesh.time.run_until([this] { return mesh.delivered_bytes == written_bytes; }, 10s);
  }
  void expect_nothing_learned() const {
    const Eavesdropper::Decoded decoded = relays.decode();
    EXPECT_GE(decoded.bytes, written_bytes) << "the relays together can decode all that the receiver can";
    EXPECT_EQ(relays.telling_frames, 0U);
    EXPECT_EQ(decoded.telling_generations, 0U);
    EXPECT_EQ(decoded.repeated_blocks, 0U);
  }

  Eavesdropper relays;
  StreamMesh mesh{small_network(), small_session(1), {.recoding = GetParam()}};
  uint64_t written_bytes = 0;
};

TEST_P(Secrecy, NoFrameOrDecodedGenerationShowsTheStream) {
  for (const size_t bytes : {100, 100, 20'000, 20'000, 2'000'000, 2'000'000}) {
    write(bytes);
    ASSERT_TRUE(all_arrives());
  }
  EXPECT_EQ(mesh.report().recoded_generations > 0, GetParam());
  expect_nothing_learned();
}

TEST_P(Secrecy, NoResendShowsTheStream) {
  // Nothing leaves before the session has a lease.
  write(100);
  ASSERT_TRUE(all_arrives());
  const std::vector<NodeId> uplinks = mesh.mesh.network().neighbours(mesh.session.to);
  for (NodeId relay : uplinks) mesh.misbehave(relay, adversary::Misbehaviour::kDrop);
  write(500'000);
  mesh.mesh.time.run_for(1s);
  for (NodeId relay : uplinks) mesh.misbehave(relay, std::nullopt);
  ASSERT_TRUE(all_arrives());
  EXPECT_GT(mesh.report().resent_generations, 0U);
  expect_nothing_learned();
}

/// These carry the ids and hashes of batches, and the batches that a sender fetches back.
TEST_P(Secrecy, NoQuestionAnswerOrStatusShowsItsContents) {
  const Bytes secret(protocol::kMaxStatusBytes, kSecret);
  Bytes echoed;
  mesh.channel()->ask(secret, secret.size(), [&](ByteView answer) { echoed = to_bytes(answer); });
  ASSERT_TRUE(mesh.mesh.time.run_until([&] { return echoed == secret; }, 5s));
  const uint64_t sent_bytes = mesh.receiver().node.sent_bytes;
  mesh.receive_channel()->set_status(secret, protocol::Urgency::kUrgent);
  mesh.mesh.time.run_for(1s);
  EXPECT_GT(mesh.receiver().node.sent_bytes, sent_bytes + secret.size());
  expect_nothing_learned();
}

INSTANTIATE_TEST_SUITE_P(, Secrecy, ::testing::Bool());

}  // namespace
}  // namespace relaymesh::testing
