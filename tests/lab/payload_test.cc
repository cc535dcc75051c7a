#include "lab/banks/payload.h"

#include <gtest/gtest.h>

#include <set>

namespace relaymesh::lab {
namespace {

TEST(Payload, MatchesItselfHoweverItIsCutAndNothingElse) {
  for (const PayloadKind kind :
       {PayloadKind::kRandom, PayloadKind::kXml, PayloadKind::kIndentedXml, PayloadKind::kSignedXml}) {
    const Payload payload(kind, 5, 20'000);
    Buffer whole = Buffer::copy_of(payload.piece(0, 20'000).view());
    for (size_t offset = 0; offset < 20; ++offset) {
      for (const size_t size : {0, 1, 7, 8, 9, 19'000}) {
        EXPECT_TRUE(payload.matches(offset, whole.view().subspan(offset, size)));
      }
    }
    EXPECT_FALSE(payload.matches(1, whole.view()));
    EXPECT_FALSE(Payload(kind, 6, 20'000).matches(0, whole.view()));
    whole.writable().back() ^= 1;
    EXPECT_FALSE(payload.matches(0, whole.view()));
  }
}

TEST(Payload, NoWordOfARandomOneOccursTwice) {
  std::set<std::string> words;
  for (BatchIndex batch = 0; batch < 100; ++batch) {
    const Buffer bytes = Payload(PayloadKind::kRandom, batch, 8000).piece(0, 8000);
    for (size_t at = 0; at < 8000; at += 8) words.emplace(as_text(bytes.view().subspan(at, 8)));
  }
  EXPECT_EQ(words.size(), 100'000);
}

TEST(Payload, OnlyItsOwnIdsNameABatch) {
  EXPECT_EQ(parse_batch_id(batch_id(42)), 42);
  for (const char* id : {"", "batch-", "batch-042", "batch-4x", "other-0"}) EXPECT_EQ(parse_batch_id(id), std::nullopt);
}

}  // namespace
}  // namespace relaymesh::lab
