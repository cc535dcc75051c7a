#include "bank/folders/dispatcher.h"

#include <gmock/gmock.h>

#include <fstream>

#include "bank/client/file_names.h"
#include "bank/dispatcher_fixture.h"
#include "custody/receipts/receipt.h"

namespace relaymesh::bank {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::Key;
using ::testing::Pair;
using Batches = std::vector<FakeGateway::Batch>;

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
  gateway_.refusals["huge"] = {413, "too_large"};
  for (const char* day : {"tuesday", "wednesday"}) {
    drop("huge", day);
    ASSERT_TRUE(step());
  }
  drop("next", "fine");
  ASSERT_TRUE(step());
  EXPECT_EQ(in("sent"), (Contents{{"next", "fine"}}));
  EXPECT_EQ(in("failed"), (Contents{{"huge", "tuesday"}, {"huge.2", "wednesday"}}));
  EXPECT_THAT(in("reasons").at("huge.2.txt"), HasSubstr("too_large"));
}

TEST_F(DispatcherTest, AUsedNameWithNewBytesIsANewBatchAndWithOldOnesADuplicate) {
  gateway_.receipted = 9;
  for (const char* day : {"monday", "tuesday", "monday", "tuesday"}) {
    drop("EOD.csv", day);
    ASSERT_TRUE(folder_->take_files({}));
  }
  ASSERT_TRUE(step());
  const std::string second = id_for_reused_name("EOD.csv", crypto::sha256(as_bytes("tuesday")));
  EXPECT_EQ(gateway_.outbox, (Batches{{"EOD.csv", "monday"}, {second, "tuesday", "EOD.csv"}}));
  EXPECT_EQ(in("sent"), (Contents{{"EOD.csv", "monday"}, {"EOD.csv.2", "tuesday"}}));
  EXPECT_EQ(in("failed"), in("sent"));
  EXPECT_THAT(in("reasons").at("EOD.csv.2.txt"), HasSubstr("duplicate"));
}

TEST_F(DispatcherTest, ARetryAfterACrashIsNoDuplicate) {
  for (const char* day : {"monday", "tuesday"}) {
    drop("EOD.csv", day);
    ASSERT_TRUE(step());
  }
  restart();
  gateway_.receipted = 2;
  ASSERT_TRUE(step());
  EXPECT_EQ(gateway_.outbox.size(), 2);
  EXPECT_EQ(in("sent"), (Contents{{"EOD.csv", "monday"}, {"EOD.csv.2", "tuesday"}}));
}

TEST_F(DispatcherTest, AFileThatAnEarlierReleaseWasSendingKeepsItsId) {
  gateway_.outbox = {{"a", "one"}};
  gateway_.receipted = 2;
  std::ofstream(root_.path() / "sending/peer/000000000001-a") << "one";
  std::ofstream(root_.path() / "sending/peer/000000000002-b") << "two";
  restart();
  ASSERT_TRUE(step());
  EXPECT_EQ(gateway_.outbox, (Batches{{"a", "one"}, {"b", "two"}}));
  EXPECT_EQ(in("sent"), (Contents{{"a", "one"}, {"b", "two"}}));
}

TEST_F(DispatcherTest, AFileWhoseIdMayHaveBeenForgottenIsHeldAndNoOtherIs) {
  gateway_.outbox = {{"old", "zero"}};
  gateway_.refusals["a"] = {422, "infeasible"};
  drop("a", "one");
  EXPECT_FALSE(step());
  gateway_.refusals.clear();
  gateway_.forgotten = 1;
  restart();
  ASSERT_TRUE(step());
  ASSERT_EQ(gateway_.outbox.size(), 2);

  gateway_.forgotten = gateway_.receipted = 2;
  restart();
  drop("b", "two");
  EXPECT_FALSE(step());
  ASSERT_EQ(in("failed"), (Contents{{"a", "one"}}));
  std::filesystem::remove(root_.path() / "failed/peer/a");
  ASSERT_TRUE(step());
  EXPECT_EQ(gateway_.outbox, (Batches{{"old", "zero"}, {"a", "one"}, {"b", "two"}}));
  EXPECT_THAT(in("reasons").at("a.txt"), HasSubstr("may have been sent already"));
}

TEST_F(DispatcherTest, OnlyAReceiptForTheseBytesCounts) {
  gateway_.receipted = 1;
  drop("a", "one");
  const auto receipt = [](std::string id, std::string_view bytes) {
    return custody::to_json(
        {.to = "peer", .id = std::move(id), .seq = 1, .bytes = 3, .sha256 = crypto::sha256(as_bytes(bytes))});
  };
  for (const std::string& page : {std::string("<html>"), std::string("{}"), receipt("a", "two"), receipt("b", "one")}) {
    gateway_.tamper = [&](const io::HttpRequest& request, io::HttpResponse& answer) {
      if (request.path.size() == 4) answer = io::HttpResponse::json(200, page);
    };
    EXPECT_FALSE(step()) << page;
    EXPECT_THAT(in("sent"), IsEmpty());
    EXPECT_THAT(in("reasons").at("a.waiting.txt"), HasSubstr("not a receipt"));
  }
  gateway_.tamper = nullptr;
  ASSERT_TRUE(step());
  EXPECT_EQ(in("sent"), (Contents{{"a", "one"}}));
  EXPECT_THAT(in("reasons"), IsEmpty());
}

TEST_F(DispatcherTest, ANameThatIsTooLongFails) {
  drop(std::string(248, 'n'), "bytes");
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
  EXPECT_FALSE(step()) << "nothing says yet what became of it";
  gateway_.dropped = {{"a", "one"}};
  ASSERT_TRUE(step());
  EXPECT_EQ(gateway_.outbox, (Batches{{"b", "two"}}));
  EXPECT_THAT(in("reasons").at("a.txt"), HasSubstr("in doubt"));
}

}  // namespace
}  // namespace relaymesh::bank
