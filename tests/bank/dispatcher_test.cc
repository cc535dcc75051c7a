#include "bank/dispatcher.h"

#include <gmock/gmock.h>

#include <fstream>

#include "bank/fake_gateway.h"
#include "bank/folder_contents.h"
#include "support/scratch_folder.h"

namespace relaymesh::bank {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::Key;
using ::testing::Pair;
using Batches = std::vector<FakeGateway::Batch>;

class DispatcherTest : public ::testing::Test {
 protected:
  DispatcherTest() { restart(); }

  void restart() { dispatcher_.emplace(Dispatcher::open(client_, "peer", root_.path(), {.settle = 0s}).value()); }
  Status step() { return dispatcher_->step({}, 0s); }  // NOLINT(bugprone-unchecked-optional-access)
  void drop(const std::string& name, std::string_view text) {
    std::ofstream(root_.path() / "outbox/peer" / name) << text;
  }
  Contents in(std::string_view stage) { return contents_of(root_.path() / stage / "peer"); }

  ScratchFolder root_;
  FakeGateway gateway_;
  Client client_ = gateway_.client();
  std::optional<Dispatcher> dispatcher_;
};

TEST_F(DispatcherTest, AFileIsSentOnlyOnceItHasAReceipt) {
  drop("a", "one");
  drop("b", "two");
  gateway_.receipted = 1;
  ASSERT_TRUE(step());
  EXPECT_EQ(in("sent"), (Contents{{"a", "one"}}));
  EXPECT_THAT(in("receipts"), ElementsAre(Pair("000000000001-a.json", HasSubstr(R"("seq":1)"))));
  EXPECT_EQ(in("sending"), (Contents{{"000000000002-b", "two"}}));
}

TEST_F(DispatcherTest, ARefusedFileIsKeptApartAndLetsTheNextPass) {
  gateway_.receipted = 9;
  drop("daily", "monday");
  ASSERT_TRUE(step());
  for (const char* day : {"tuesday", "wednesday"}) {
    drop("daily", day);
    ASSERT_TRUE(step());
  }
  drop("next", "fine");
  ASSERT_TRUE(step());
  EXPECT_EQ(in("sent"), (Contents{{"daily", "monday"}, {"next", "fine"}}));
  EXPECT_EQ(in("failed"), (Contents{{"daily", "tuesday"}, {"daily.2", "wednesday"}}));
  EXPECT_THAT(in("reasons").at("daily.2.txt"), HasSubstr("id_conflict"));
}

TEST_F(DispatcherTest, ANameThatIsTooLongFails) {
  drop(std::string(255, 'n'), "bytes");
  ASSERT_TRUE(step());
  EXPECT_THAT(in("failed"), ElementsAre(Key(std::string(kMaxNameBytes, 'n'))));
  EXPECT_THAT(gateway_.outbox, IsEmpty());
}

TEST_F(DispatcherTest, APassingRefusalHoldsTheOrderAcrossARestart) {
  gateway_.refusals["z"] = {422, "infeasible"};
  drop("z", "first");
  EXPECT_FALSE(step());
  restart();
  drop("a", "second");
  EXPECT_FALSE(step());
  EXPECT_THAT(gateway_.outbox, IsEmpty());

  gateway_.refusals.clear();
  ASSERT_TRUE(step());
  EXPECT_EQ(gateway_.outbox, (Batches{{"z", "first"}, {"a", "second"}}));
  EXPECT_THAT(in("failed"), IsEmpty());
}

TEST_F(DispatcherTest, SubmitsAgainInOrderToAGatewayThatLostItsDisk) {
  drop("a", "one");
  ASSERT_TRUE(step());
  gateway_.outbox.clear();
  drop("b", "two");
  EXPECT_FALSE(step());
  ASSERT_TRUE(step());
  EXPECT_EQ(gateway_.outbox, (Batches{{"a", "one"}, {"b", "two"}}));
}

TEST_F(DispatcherTest, ABatchThatIsDroppedAfterAForkIsNotSentAgain) {
  drop("a", "one");
  ASSERT_TRUE(step());
  gateway_.in_doubt = {"a"};
  drop("b", "two");
  EXPECT_FALSE(step());

  gateway_.in_doubt.clear();
  gateway_.outbox.clear();
  ASSERT_TRUE(step());
  EXPECT_EQ(gateway_.outbox, (Batches{{"b", "two"}}));
  EXPECT_THAT(in("reasons").at("a.txt"), HasSubstr("in doubt"));
}

}  // namespace
}  // namespace relaymesh::bank
