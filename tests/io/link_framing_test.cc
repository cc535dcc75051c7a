#include "io/link_framing.h"

#include <gtest/gtest.h>

#include "io/run_until.h"

namespace relaymesh::io {
namespace {

/// Gives back what was written, `step` bytes at a time.
struct MemoryStream final : Stream {
  void set_listener(StreamListener&) override {}
  void set_reading(bool) override {}
  Result<size_t> read(std::span<const MutableBytes> pieces) override {
    if (position == bytes.size()) return fail("the end");
    const size_t size = std::min({step, pieces.front().size(), bytes.size() - position});
    std::copy_n(bytes.begin() + position, size, pieces.front().begin());
    position += size;
    return size;
  }
  void write(Buffer more) override { bytes.insert(bytes.end(), more.view().begin(), more.view().end()); }
  bool writable() override { return true; }

  Bytes bytes;
  size_t position = 0;
  size_t step = 1;
};

constexpr crypto::Key kKey{1};

std::vector<Bytes> read_all(MemoryStream stream, const crypto::Key& key = kKey) {
  FrameReader reader(key);
  std::vector<Buffer> frames;
  while (reader.read(stream, frames)) continue;
  std::vector<Bytes> contents;
  contents.reserve(frames.size());
  for (const Buffer& frame : frames) contents.push_back(to_bytes(frame.view()));
  return contents;
}

TEST(LinkFraming, GivesTheSameFramesHoweverTheStreamIsCut) {
  MemoryStream stream;
  FrameWriter writer(kKey);
  std::vector<Bytes> sent;
  for (const size_t head : {0, 1, 127, 128}) {
    for (const size_t body : {0, 1, 300}) {
      const Buffer bytes = noise(head + body, sent.size());
      writer.write(stream, {to_bytes(bytes.view().first(head)), bytes.slice(head)});
      sent.push_back(to_bytes(bytes.view()));
    }
  }
  for (stream.step = 1; stream.step < 500; ++stream.step) ASSERT_EQ(read_all(stream), sent) << stream.step;
  EXPECT_TRUE(read_all(stream, crypto::Key{2}).empty());
}

TEST(LinkFraming, AnyChangedBitBeforeTheBodyStopsTheStream) {
  MemoryStream stream;
  FrameWriter writer(kKey);
  writer.write(stream, {Bytes(20, 1), noise(200, 1)});
  const size_t protected_bytes = stream.bytes.size() - 200;
  writer.write(stream, {Bytes(20'000, 2)});
  stream.step = 1000;
  for (size_t bit = 0; bit < 8 * protected_bytes; ++bit) {
    MemoryStream changed = stream;
    changed.bytes[bit / 8] ^= 1 << bit % 8;
    EXPECT_TRUE(read_all(changed).empty()) << bit;
  }
}

TEST(LinkFraming, RefusesALengthPastTheLimitAtOnce) {
  MemoryStream stream;
  stream.bytes = {0x01, 0x80, 0x80, 0x80, 0x02};
  stream.step = 5;
  FrameReader reader(kKey);
  std::vector<Buffer> frames;
  EXPECT_FALSE(reader.read(stream, frames));
  EXPECT_TRUE(reader.malformed());
}

}  // namespace
}  // namespace relaymesh::io
