#include "custody/drop_list.h"

#include <gmock/gmock.h>

#include "custody/messages.h"
#include "protocol/channel.h"

namespace relaymesh::custody {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::SizeIs;

/// Each batch's id is its number.
Fork fork_doubting(uint64_t first, uint64_t last) {
  Fork fork;
  for (uint64_t seq = first; seq <= last; ++seq) {
    Doubt& doubt = fork.in_doubt.emplace_back();
    doubt.batch.seq = seq;
    doubt.batch.id = std::to_string(seq);
    doubt.batch.sha256 = {0x0a, 0xbc, 0xde, 0xf0, 0x12};
    doubt.can_resend = true;
  }
  return fork;
}

TEST(DropList, ListsOnlyWhatIsNotResent) {
  EXPECT_EQ(DropList().with(fork_doubting(1, 1), {"1"}, 0).version(), 0);
  const DropList list = DropList().with(fork_doubting(1, 2), {"1"}, 0);
  EXPECT_THAT(list.prefixes_of("1", 0), IsEmpty());
  EXPECT_THAT(list.prefixes_of("2", 0), ElementsAre("0abcdef0"));
}

TEST(DropList, KeepsAnEarlierForksBatchesUntilALaterNameIsForgotten) {
  const DropList first = DropList().with(fork_doubting(1, 2), {}, 0);
  EXPECT_THAT(first.with(fork_doubting(5, 5), {}, 2).prefixes_of("1", 2), SizeIs(1));
  const DropList second = first.with(fork_doubting(5, 5), {}, 3);
  EXPECT_THAT(second.prefixes_of("1", 3), IsEmpty());
  EXPECT_GT(second.version(), first.version());
}

TEST(DropList, TheLongestFitsIntoAPosition) {
  const Bytes question =
      encode(Position{.drop_list = DropList().with(fork_doubting(1, DropList::kMostBatches), {}, 0)});
  EXPECT_LT(question.size(), protocol::kMaxQuestionBytes * 2 / 3);
  const DropList heard = std::get<Position>(decode_question(question).value()).drop_list;
  EXPECT_THAT(heard.prefixes_of("2048", 0), SizeIs(1));
  EXPECT_THAT(heard.prefixes_of("2049", 0), IsEmpty());
}

TEST(DropList, ALongerOneMatchesEveryBatchUntilItLapses) {
  const Bytes question = encode(Position{.drop_list = DropList().with(fork_doubting(1, 3000), {}, 0)});
  const DropList heard = std::get<Position>(decode_question(question).value()).drop_list;
  EXPECT_THAT(heard.prefixes_of("any", 3000), ElementsAre(""));
  EXPECT_THAT(heard.prefixes_of("any", 3001), IsEmpty());
}

}  // namespace
}  // namespace relaymesh::custody
