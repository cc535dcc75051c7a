#include <gmock/gmock.h>
#include <rapidcheck.h>

#include "protocol/blame/verdict.h"
#include "protocol/hop/link_queues.h"
#include "protocol/receiving/reassembly.h"
#include "support/virtual_time.h"

namespace relaymesh::protocol {
namespace {

using wire::Input;
using wire::Output;

TEST(Reassembly, GivesEachByteOnceAndInOrderHoweverSegmentsOverlap) {
  EXPECT_TRUE(rc::check([](const std::vector<std::pair<uint8_t, uint8_t>>& segments) {
    Buffer stream = Buffer::allocate(512);
    Random::from_seed(1).fill(stream.writable());
    Reassembly reassembly;
    std::vector<bool> seen(stream.size());
    Bytes out;
    for (const auto& [offset, size] : segments) {
      for (const Buffer& piece : reassembly.add({offset, stream.slice(offset, size)})) {
        out.insert(out.end(), piece.data(), piece.data() + piece.size());
      }
      std::fill_n(seen.begin() + offset, size, true);
      RC_ASSERT(out == to_bytes(stream.view().first(std::ranges::find(seen, false) - seen.begin())));
      for (const wire::Range& range : reassembly.beyond()) {
        RC_ASSERT(!seen[range.begin - 1] && seen[range.begin] && seen[range.end - 1] && !seen[range.end]);
      }
    }
  }));
}

std::vector<std::optional<LinkFault>> faults(const std::vector<wire::HopReport>& hops) {
  std::vector<std::optional<LinkFault>> found;
  for (const Verdict& verdict : judge(std::vector<TracedLink>(3, {1ms, 4}), hops)) found.push_back(verdict.fault);
  return found;
}

TEST(Verdict, BlamesTheFirstLinkWhereTheCountsPart) {
  using ::testing::ElementsAre;
  const wire::HopReport whole{Input::kArrived, 4, 0, Output::kWritten, 4};
  const wire::HopReport nothing{Input::kMissing};
  const std::optional<LinkFault> fine;
  EXPECT_THAT(faults({whole, whole, whole, whole}), ElementsAre(fine, fine, fine));
  EXPECT_THAT(faults({whole, whole, nothing, nothing}), ElementsAre(fine, LinkFault::kLost, fine));
  EXPECT_THAT(faults({whole, nothing, nothing, nothing}), ElementsAre(LinkFault::kLost, fine, fine));
  EXPECT_THAT(faults({whole, {Input::kArrived, 4}, nothing, nothing}), ElementsAre(fine, LinkFault::kLost, fine));
  EXPECT_THAT(faults({whole, whole, {Input::kCorrupt}, nothing}), ElementsAre(fine, LinkFault::kCorrupt, fine));
  EXPECT_THAT(faults({whole, whole}), ElementsAre(fine, LinkFault::kSilent));
  const wire::HopReport queued{Input::kArrived, 4, 0, Output::kQueued, 4};
  EXPECT_THAT(faults({whole, queued, nothing, nothing}), ElementsAre(fine, LinkFault::kSlow, fine));
}

class Queues : public ::testing::Test, private wire::Links {
 protected:
  static constexpr NodeId kFast{1};
  static constexpr NodeId kStalled{2};

  Queues() {
    queues.on_link_up(kFast);
    queues.on_link_up(kStalled);
  }
  std::shared_ptr<const Delivery> put(NodeId neighbour, uint8_t session, double weight, size_t bytes = 1000) {
    return queues.send_symbols(neighbour, {NodeId{session}, NodeId{0}, weight},
                               {{session, 0}, Buffer::allocate(bytes)});
  }

  testing::VirtualTime time;
  Tally tally;
  LinkQueues queues{time, *this, tally};
  size_t room = 0;  ///< Frames that the fast link will take.
  Bytes sent;       ///< Each frame's first byte.

 private:
  bool writable(NodeId neighbour) override { return neighbour == kFast && room > 0; }
  void send(NodeId /*neighbour*/, wire::Frame frame) override {
    --room;
    sent.push_back(frame.head[0]);
  }
  void close(NodeId /*neighbour*/, std::string_view /*reason*/) override {}
};

TEST_F(Queues, ShareALinkByReservedRateAfterControl) {
  for (int frame = 0; frame < 100; ++frame) put(kFast, 1, 300'000);
  for (int frame = 0; frame < 100; ++frame) put(kFast, 2, 100'000);
  queues.send_control(kFast, {{9}});
  room = 81;
  queues.on_writable(kFast);
  EXPECT_EQ(sent.front(), 9);
  EXPECT_NEAR(std::ranges::count(sent, 1), 60, 1);
}

TEST_F(Queues, AStalledNeighbourLosesOnlyItsOwnAndWithinBounds) {
  const auto modest = put(kStalled, 2, 1);
  for (int frame = 0; frame < 100; ++frame) put(kStalled, 1, 1, 1 << 20);
  EXPECT_LT(tally.link(kStalled).queued_bytes, 2 * kBurstBytes + (2U << 20));
  EXPECT_EQ(modest->state, Output::kQueued) << "the longest queue is shed first";
  room = 1;
  EXPECT_EQ(put(kFast, 1, 1)->state, Output::kWritten);
  queues.on_link_down(kStalled);
  EXPECT_EQ(modest->state, Output::kDown);
  EXPECT_EQ(tally.link(kStalled).queued_bytes, 0U);
}

}  // namespace
}  // namespace relaymesh::protocol
