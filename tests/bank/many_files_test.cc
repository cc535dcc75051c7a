// A request for many files has every guard that one for a single file has.

#include <boost/algorithm/string/replace.hpp>

#include "bank/dispatcher_fixture.h"

namespace relaymesh::bank {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Key;

class ManyFiles : public DispatcherTest {
 protected:
  /// One file is pending, and two more are ready to go together.
  ManyFiles() {
    drop("a", "a");
    EXPECT_TRUE(step());
    drop("b", "b");
    drop("c", "c");
    EXPECT_TRUE(folder_->take_files({}));
  }
};

TEST_F(ManyFiles, DoNotPassOneThatTheGatewayHasJustLost) {
  gateway_.tamper = [&](const io::HttpRequest& request, io::HttpResponse&) {
    if (request.path[1] == "lookups") gateway_.outbox.clear();
  };
  EXPECT_FALSE(dispatcher_->step(0s));
  EXPECT_THAT(gateway_.outbox, IsEmpty());
}

TEST_F(ManyFiles, DoNotGoToAnotherFirm) {
  gateway_.peer_key = std::string(64, 'b');
  EXPECT_FALSE(step());
  EXPECT_EQ(gateway_.outbox.size(), 1);
}

TEST_F(ManyFiles, AreAllInDoubtIfTheAnswerIsLost) {
  gateway_.refusals["b"] = {504, "in_doubt"};
  ASSERT_FALSE(step());
  gateway_.refusals.clear();
  gateway_.epoch = gateway_.peer_epoch = "after a fork";
  ASSERT_TRUE(step());
  EXPECT_THAT(in("failed"), ElementsAre(Key("b"), Key("c")));
  EXPECT_EQ(gateway_.outbox.size(), 1);
}

TEST_F(ManyFiles, AreAllInDoubtIfTheAnswerCannotBeRead) {
  gateway_.tamper = [&](const io::HttpRequest& request, io::HttpResponse& answer) {
    if (request.path[1] != "outbox" || request.method != "POST") return;
    gateway_.outbox.resize(1);
    answer.headers.add("Transfer-Encoding", "chunked");
  };
  const Status lost = step();
  ASSERT_FALSE(lost);
  ASSERT_THAT(lost.error().message, ::testing::HasSubstr("no answer"));
  gateway_.tamper = nullptr;
  gateway_.epoch = gateway_.peer_epoch = "after a fork";
  ASSERT_TRUE(step());
  EXPECT_THAT(in("failed"), ElementsAre(Key("b"), Key("c")));
  EXPECT_EQ(gateway_.outbox.size(), 1);
}

TEST_F(ManyFiles, NameTheirOwnPredecessorThoughTheGatewayHasALaterOne) {
  ASSERT_TRUE(step());
  gateway_.outbox = {{"a", "a"}, {"c", "c"}};
  restart();
  std::vector<std::string> predecessors;
  gateway_.tamper = [&](const io::HttpRequest& request, io::HttpResponse&) {
    if (const auto after = request.headers.find("After")) predecessors.emplace_back(*after);
  };
  ASSERT_TRUE(step());
  EXPECT_THAT(predecessors, ElementsAre("a"));
}

TEST_F(ManyFiles, AreEachFiledOnlyOnAReceiptForTheirOwnBytes) {
  ASSERT_TRUE(step());
  gateway_.receipted = 3;
  gateway_.tamper = [](const io::HttpRequest&, io::HttpResponse& answer) {
    const auto hash = [](std::string_view bytes) { return to_hex(crypto::sha256(as_bytes(bytes))); };
    answer.body =
        Buffer::copy_of(as_bytes(boost::replace_all_copy(std::string(answer.body_text()), hash("c"), hash("x"))));
  };
  EXPECT_FALSE(step());
  EXPECT_THAT(in("sent"), ElementsAre(Key("a"), Key("b")));
}

}  // namespace
}  // namespace relaymesh::bank
