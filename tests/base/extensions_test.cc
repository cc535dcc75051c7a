#include "base/extensions.h"

#include <gtest/gtest.h>

namespace relaymesh {
namespace {

TEST(Extensions, AReaderSkipsTheTagsAndTheTailsThatItDoesNotKnow) {
  Writer out;
  write_extension(out, 1, [](Writer& value) { value.text("unknown"); });
  write_extension(out, 4, [](Writer& value) { value.varint(300).text("added later"); });
  Reader in(out.view());
  uint64_t known = 0;
  read_extensions(in, [&](uint64_t tag, Reader& value) {
    if (tag == 4) known = value.varint();
  });
  EXPECT_TRUE(in.finished());
  EXPECT_EQ(known, 300U);
}

TEST(Extensions, ARepeatedTagOrAShortLengthIsAFault) {
  for (const Bytes& bytes : {Bytes{2, 0, 2, 0}, Bytes{2, 0, 1, 0}, Bytes{2, 3, 0}, Bytes{2}}) {
    Reader in(bytes);
    skip_extensions(in);
    EXPECT_FALSE(in.ok());
  }
}

TEST(Extensions, AFaultInAKnownValueIsAFaultOfTheRecord) {
  const Bytes bytes{1, 1, 9};
  Reader in(bytes);
  read_extensions(in, [](uint64_t, Reader& value) { value.varint(8); });
  EXPECT_FALSE(in.ok());
}

}  // namespace
}  // namespace relaymesh
