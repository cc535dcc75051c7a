#include <gtest/gtest.h>

#include "protocol/sending/send_stream.h"

namespace relaymesh::protocol {
namespace {

void add_frames(Unsent& unsent, Lane lane, std::string_view frame, int count) {
  for (; count > 0; --count) {
    Rope rope;
    rope.append(Buffer::copy_of(as_bytes(frame)));
    unsent.append_frame(lane, std::move(rope));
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

}  // namespace
}  // namespace relaymesh::protocol
