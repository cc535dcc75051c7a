#include "base/codec.h"

#include <gtest/gtest.h>

namespace relaymesh {
namespace {

TEST(Codec, ReadsWhatWasWritten) {
  const Bytes bytes = Writer().fixed<uint16_t>(513).varint(~0ULL).text("batch").real(0.25).take();
  Reader reader(bytes);
  EXPECT_EQ(reader.fixed<uint16_t>(), 513);
  EXPECT_EQ(reader.varint(), ~0ULL);
  EXPECT_EQ(reader.text(5), "batch");
  EXPECT_EQ(reader.real(), 0.25);
  EXPECT_TRUE(reader.finished());
}

TEST(Codec, EveryTruncationIsAFault) {
  const Bytes bytes = Writer().varint(300).text("batch").take();
  for (size_t size = 0; size < bytes.size(); ++size) {
    Reader reader(ByteView(bytes).first(size));
    reader.varint();
    reader.text(5);
    EXPECT_FALSE(reader.ok()) << size;
  }
}

TEST(Codec, AValueOverItsLimitIsAFault) {
  const Bytes bytes = Writer().varint(300).take();
  Reader reader(bytes);
  EXPECT_EQ(reader.varint(299), 0U);
  EXPECT_FALSE(reader.ok());
}

}  // namespace
}  // namespace relaymesh
