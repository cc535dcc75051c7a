#include <boost/json.hpp>

#include "custody/messages.h"
#include "custody/namesakes.h"
#include "custody/two_banks.h"

namespace relaymesh::testing {
namespace {

using custody::Properties;
using custody::Receipt;
using ::testing::HasSubstr;
using enum custody::Refusal::Code;

class BatchProperties : public ::testing::Test, public TwoBanks {
 protected:
  Answer put_with(const std::string& id, Properties stated, Properties incidental = {}, Duration wait = 60s) {
    return put({.id = id, .properties = std::move(stated), .incidental = std::move(incidental)}, content(id), wait);
  }

  /// Of a receipt that verifies after a round trip through JSON.
  Properties shown_by(const Receipt& given) {
    const Receipt parsed = custody::parse_receipt(custody::to_json(given)).value();
    EXPECT_TRUE(custody::verify(parsed, *map));
    return parsed.details.properties();
  }

  /// As many and as long as they may be.
  static Properties largest(const std::string& id) {
    Properties properties{{"id", id}};
    for (size_t i = 2; i < custody::kMaxProperties; ++i) properties[fmt::format("p{:03}", i)] = "0123456789";
    properties["rest"].assign(custody::kMaxPropertyBytes - 254 * 14 - 6 - id.size(), 'x');
    return properties;
  }
};

TEST_F(BatchProperties, ReachTheReaderAndBothReceipts) {
  const Properties given{{"JMSType", "pacs.008"}, {"empty", ""}, {"text", "Zürich,\n\"100%\""}};
  EXPECT_EQ(shown_by(value_of(put_with("a", given))), given);
  EXPECT_EQ(value_of(get(1)).info.details.properties(), given);
  EXPECT_EQ(shown_by(beta->proof(kAlpha, 1).value()), given);
  EXPECT_EQ(shown_by(value_of(put("plain"))), Properties());
}

TEST_F(BatchProperties, CannotBeAlteredInAReceipt) {
  const Receipt genuine = value_of(put_with("a", {{"amount", "10"}}));
  boost::json::object altered = boost::json::parse(custody::to_json(genuine)).as_object();
  altered["properties"] = {{"amount", "99"}};
  EXPECT_THAT(custody::parse_receipt(boost::json::serialize(altered)).error().message,
              HasSubstr("not what was signed"));
  Receipt forged = genuine;
  forged.details.more = custody::encode_details({{"amount", "99"}}, {});
  EXPECT_FALSE(custody::verify(forged, *map));
}

TEST_F(BatchProperties, AreRefusedPastTheirLimits) {
  Properties too_long = largest("a");
  too_long["rest"] += "x";
  for (const Properties& bad : {too_long, Properties{{"a b", ""}}, Properties{{"", "x"}}, Properties{{"a", "\xff"}}})
    EXPECT_THAT(put_with("a", bad), IsRefused(kInvalid));
  EXPECT_EQ(shown_by(value_of(put_with("a", largest("a"), {{"content-type", "text/xml"}}))), largest("a"));
}

TEST_F(BatchProperties, OfARepeatMustAgreeButForItsTrace) {
  const Properties first{{"traceparent", "1"}, {"uetr", "x"}};
  EXPECT_THAT(put_with("a", first), HasReceipt(1));
  EXPECT_EQ(shown_by(value_of(put_with("a", {{"traceparent", "2"}}, {{"content-type", "text/xml"}}))), first);
  EXPECT_THAT(put_with("a", {{"uetr", "y"}}), IsRefused(kIdConflict));
  EXPECT_THAT(put_with("a", {{"other", "x"}}), IsRefused(kIdConflict));
}

TEST_F(BatchProperties, AreRefusedUntilBothBanksReadThem) {
  for (Bank* old : {&alpha, &beta}) {
    old->options.label_format = [] { return custody::kDatedLabels; };
    restart(*old);
    connect();
    EXPECT_THAT(put_with("stated", {{"a", "b"}}), IsRefused(kInvalid));
    EXPECT_EQ(shown_by(value_of(put_with(fmt::format("by {}", index(old->id)), {}, {{"a", "b"}}))), Properties());
    old->options = {};
    restart(*old);
  }
  connect();
  EXPECT_THAT(put_with("stated", {{"a", "b"}}), HasReceipt(3));
  EXPECT_THAT(put("plain"), HasReceipt(4));
  restart(beta);
  EXPECT_EQ(beta->label_format(), custody::kLabelsWithProperties);
}

TEST_F(BatchProperties, FollowWhatAnIdlePeerReads) {
  const auto format = std::make_shared<uint64_t>(custody::kNewestLabels);
  beta.options.label_format = [format] { return *format; };
  restart(beta);
  connect();
  *format = custody::kDatedLabels;
  time.run_for(2s);
  EXPECT_THAT(put_with("early", {{"a", "b"}}), IsRefused(kInvalid));
  *format = custody::kNewestLabels;
  time.run_for(2s);
  EXPECT_THAT(put_with("stated", {{"a", "b"}}), HasReceipt(1));
}

TEST_F(BatchProperties, ThatAnOldOwnerMayHaveDroppedAreNoConflictOnARepeat) {
  const auto format = std::make_shared<uint64_t>(custody::kDatedLabels);
  alpha.options.label_format = [format] { return *format; };
  alpha.options.is_member = true;
  restart(alpha);
  connect();
  ASSERT_THAT(put_with("payment", {}), HasReceipt(1));
  // This owner knows that it dropped none.
  EXPECT_THAT(put_with("payment", {{"a", "b"}}), IsRefused(kIdConflict));
  restart(alpha);
  connect();
  EXPECT_THAT(put_with("payment", {{"a", "b"}}), HasReceipt(1));
  *format = custody::kNewestLabels;
  EXPECT_THAT(put_with("payment", {{"a", "b"}}), IsRefused(kIdConflict));
}

TEST_F(BatchProperties, OfTheLargestSizeSurviveLostDisksAndAreFoundInTheVault) {
  const std::vector<std::string> ids = numbered("pay-", 600);
  for (const std::string& id : ids) ASSERT_THAT(put_with(id, largest(id), {}, 0s), IsNotYet());
  ASSERT_THAT(receipt(ids.back()), HasReceipt(ids.size()));
  ASSERT_TRUE(collect(300));
  for (Bank* bank : {&alpha, &beta}) {
    time.run_for(1min);
    bank->recent_names = 1024;
    restart(*bank, {});
    connect(1min);
    for (const uint64_t seq : {1, 450}) {
      EXPECT_EQ(shown_by(value_of(receipt(ids[seq - 1]))), largest(ids[seq - 1]));
      EXPECT_EQ(shown_by(beta->proof(kAlpha, seq).value()), largest(ids[seq - 1]));
    }
  }
  alpha.options = {.retention = 1s, .name_retention = 1s};
  restart(alpha);
  connect(2min);
  for (const auto& [id, place] :
       {std::pair(ids[0], custody::Namesake::Place::kVault), std::pair(ids[400], custody::Namesake::Place::kBook)}) {
    const auto found = await<custody::Namesakes>([&, &id = id](auto reply) {
      alpha->search(kBeta, custody::Side::kOutbox, {id, "id"}, std::make_shared<Instant>(time.now() + 1h), reply);
    });
    ASSERT_EQ(found.value().batches.size(), 1);
    EXPECT_EQ(found->batches[0].batch.id, id);
    EXPECT_EQ(found->batches[0].place, place);
  }
}

// So many bytes are more than any peer may draw in an hour for names with no properties.
TEST_F(BatchProperties, CountInWhatASenderMayDrawToRecoverItsNames) {
  constexpr uint64_t kNames = 4500;
  constexpr uint64_t kWantedBytes = 275'000'000;
  for (Bank* bank : {&alpha, &beta}) {
    bank->recent_names = 1024;
    restart(*bank);
  }
  connect();
  const Properties heavy{{"p", std::string(4080, 'x')}};
  for (const std::string& id : numbered("x", kNames - 1))
    start_put({.id = id, .properties = heavy}, {}, 0s, [](auto) {});
  ASSERT_THAT(put_with("last", heavy), HasReceipt(kNames));
  uint64_t drawn = 0;
  const std::function<void()> ask = [&] {
    beta->sink_for(kAlpha).on_question(encode(custody::NamesQuestion{0, kNames}), [&](const Bytes& answer) {
      drawn += answer.size();
      time.schedule(time.now(), ask);
    });
  };
  ask();
  EXPECT_TRUE(time.run_until([&] { return drawn >= kWantedBytes; }, 100s)) << drawn;
}

TEST_F(BatchProperties, CountAgainstTheSpoolUntilTheyAreCollected) {
  alpha.options.spool_bytes = 100'000;
  restart(alpha);
  connect();
  uint64_t accepted = 0;
  const auto put_next = [&] { return put({.id = std::to_string(accepted), .properties = largest("x")}, {}); };
  while (accepted < 100 && put_next()) ++accepted;
  EXPECT_THAT(accepted, ::testing::AllOf(::testing::Gt(15), ::testing::Lt(25)));
  const uint64_t used = alpha->disk_stats().spool_bytes.used;
  restart(alpha);
  connect();
  EXPECT_EQ(alpha->disk_stats().spool_bytes.used, used);
  EXPECT_THAT(put_next(), IsRefused(kSpoolFull));
  for (uint64_t seq = 1; seq <= accepted; ++seq) ASSERT_TRUE(collect(seq));
  time.run_for(1min);
  EXPECT_EQ(alpha->disk_stats().spool_bytes.used, 0);
  EXPECT_THAT(put_next(), HasReceipt(accepted + 1));
}

TEST_F(BatchProperties, CountAgainstTheInboxUntilTheyAreCollected) {
  beta.options.inbox_bytes = 100'000;
  restart(beta);
  connect();
  for (const std::string& id : numbered("x", 30)) ASSERT_TRUE(put({.id = id, .properties = largest(id)}, {}, 1s));
  time.run_for(5s);
  const custody::InboxStats inbox = beta->inbox_stats(kAlpha);
  EXPECT_TRUE(inbox.full);
  EXPECT_LT(inbox.last_seq, 25);
  ASSERT_TRUE(collect(inbox.last_seq));
  EXPECT_THAT(receipt("x30"), HasReceipt(30));
}

}  // namespace
}  // namespace relaymesh::testing
