#include <gtest/gtest.h>

#include "base/codec.h"
#include "base/random.h"
#include "protocol/receiving/reassembly.h"
#include "protocol/sending/send_stream.h"

namespace relaymesh::protocol {
namespace {

void add_frames(Unsent& unsent, Lane lane, std::string_view frame, int count, bool is_instant = false) {
  for (; count > 0; --count) {
    Rope rope;
    rope.append(Buffer::copy_of(as_bytes(frame)));
    unsent.append_frame(lane, std::move(rope), is_instant);
  }
}

std::string take(Unsent& unsent, size_t bytes) {
  std::string text;
  for (const Rope rope = unsent.take(bytes); const Buffer& piece : rope.pieces()) text += as_text(piece.view());
  return text;
}

TEST(Unsent, ASmallFramePassesAllButTheOneThatHasBegun) {
  Unsent unsent;
  unsent.append(Buffer::copy_of(as_bytes("..")));
  add_frames(unsent, 0, "bulk", 100);
  EXPECT_EQ(take(unsent, 4), "..bu");
  EXPECT_EQ(unsent.room_in(0, 300), 0);
  EXPECT_GT(unsent.room_in(1, 300), 0);
  add_frames(unsent, 1, "!", 1);
  EXPECT_EQ(take(unsent, 7), "lk!bulk");
}

TEST(Unsent, BusyLanesGetEqualBytesWhateverTheirFramesAndPast) {
  Unsent unsent;
  add_frames(unsent, 0, "aaaaaaaa", 200);
  take(unsent, 800);
  add_frames(unsent, 1, "b", 1000);
  EXPECT_NEAR(std::ranges::count(take(unsent, 400), 'b'), 200, 8);
}

TEST(Unsent, InstantFramesPassOtherLanesButNotTheirOwn) {
  Unsent unsent;
  add_frames(unsent, 0, "a", 3);
  add_frames(unsent, 1, "bbbb", 1);
  add_frames(unsent, 1, "B", 1, true);
  add_frames(unsent, 2, "CCCC", 1, true);
  EXPECT_EQ(unsent.instant_bytes(), 4);
  EXPECT_EQ(take(unsent, 12), "CCCCaaabbbbB");
}

/// Each frame is its lane's letter and then its number. Segments are cut anywhere, and come in any
/// order, some of them twice.
TEST(Unsent, EachLaneKeepsItsOrderThoughInstantFramesPassGaps) {
  size_t passed = 0;
  for (uint64_t seed = 0; seed < 2000; ++seed) {
    Random random = Random::from_seed(seed);
    Unsent unsent;
    std::map<char, std::string> written;
    std::vector<wire::Segment> segments;
    uint64_t offset = 0;
    const auto cut = [&](size_t bytes) {
      const auto instant = bytes == unsent.instant_bytes() ? unsent.instant_frames() : std::nullopt;
      Writer plain;
      plain.raw(wire::encode_segment_header({offset, offset + bytes}, 0)).raw(as_bytes(take(unsent, bytes)));
      offset += bytes;
      if (instant) plain.raw(wire::encode_segment_trailer(offset, *instant));
      segments.push_back(wire::parse_segment(Buffer::copy_of(plain.raw(Bytes(random.below(5))).view())).value());
    };
    for (char number = 0; number < 30; ++number) {
      const auto lane = static_cast<Lane>(random.below(3));
      const std::string frame{static_cast<char>('a' + lane), number};
      written[frame[0]] += frame;
      add_frames(unsent, lane, frame, 1, lane > 0 && random.below(5) > 0);
      if (random.below(2) == 0) continue;
      cut(unsent.instant_bytes() > 0 && random.below(5) > 0 ? unsent.instant_bytes() : 1 + random.below(unsent.size()));
    }
    if (unsent.size() > 0) cut(unsent.size());
    for (int slip = 0; slip < 4; ++slip) {
      const auto late = segments.begin() + static_cast<ptrdiff_t>(random.below(segments.size()));
      const wire::Segment again = *late;
      if (slip > 0) segments.erase(late);
      segments.insert(segments.begin() + static_cast<ptrdiff_t>(random.below(segments.size() + 1)), again);
    }

    Reassembly reassembly;
    std::map<char, std::string> delivered;
    std::string in_order;
    const auto deliver = [&](std::string& text) {
      for (; text.size() >= 2; text.erase(0, 2)) delivered[text[0]] += text.substr(0, 2);
    };
    for (const wire::Segment& segment : segments) {
      for (const Buffer& piece : reassembly.add(segment)) in_order += as_text(piece.view());
      deliver(in_order);
      reassembly.pass_gap(segment, [&](const Buffer& frames) {
        std::string text(as_text(frames.view()));
        deliver(text);
        return ++passed > 0;
      });
    }
    ASSERT_EQ(delivered, written) << seed;
    ASSERT_EQ(reassembly.passed_bytes(), 0) << seed;
  }
  EXPECT_GT(passed, 500);
}

}  // namespace
}  // namespace relaymesh::protocol
