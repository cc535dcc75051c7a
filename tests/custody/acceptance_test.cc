#include "base/extensions.h"
#include "custody/messages.h"
#include "custody/receipts/signed_head.h"
#include "custody/two_banks.h"

namespace relaymesh::testing {
namespace {

using custody::Receipt;
using custody::SigningTime;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

class TimeOfAcceptance : public ::testing::Test, public TwoBanks {
 protected:
  /// With no receipt yet. Returns the time that its receipt must show.
  SigningTime accept(const std::string& id) {
    const SigningTime now = custody::signing_time(time.wall_time());
    EXPECT_THAT(put(id, 0s), IsNotYet());
    return now;
  }

  /// Of a receipt that verifies after a round trip through JSON.
  std::optional<SigningTime> shown_by(const Receipt& given) {
    const Receipt parsed = custody::parse_receipt(custody::to_json(given)).value();
    EXPECT_TRUE(custody::verify(parsed, *map));
    return parsed.details.accepted_at;
  }

  void expect_at_both(const std::string& id, std::optional<SigningTime> accepted) {
    const Receipt senders = value_of(receipt(id));
    EXPECT_EQ(shown_by(senders), accepted) << id;
    EXPECT_EQ(shown_by(beta->proof(kAlpha, senders.seq).value()), accepted) << id;
  }

  /// Both banks sign a chain whose one batch has these details.
  Receipt receipt_with(const custody::Details& details) {
    custody::Chain chain(custody::Checkpoint::first("alpha", "beta"));
    chain.append({.id = "x", .details = details});
    const auto sign = [&](custody::StatementKind claim, NodeId bank) {
      return custody::Statement{claim, "alpha", "beta", chain.head(1)}.sign(key_of(bank), {}, time.wall_time());
    };
    return custody::parse_receipt(custody::to_json({.from = "alpha",
                                                    .to = "beta",
                                                    .id = "x",
                                                    .seq = 1,
                                                    .chain = chain.link(1),
                                                    .proof = chain.prove(1, 1),
                                                    .head_seq = 1,
                                                    .other_links = chain.head(1).other_links,
                                                    .stored = sign(custody::StatementKind::kStored, kBeta),
                                                    .sent = sign(custody::StatementKind::kSent, kAlpha),
                                                    .details = details}))
        .value();
  }
};

TEST_F(TimeOfAcceptance, ShowsTheWaitOfABatchWhosePeerWasDown) {
  kill(beta);
  const SigningTime accepted = accept("held");
  time.run_for(26s);
  restart(alpha);
  ASSERT_TRUE(start(beta));
  connect();
  expect_at_both("held", accepted);
  EXPECT_GE(value_of(receipt("held")).sent.value().time, accepted + 26s);
  EXPECT_EQ(value_of(get(1)).info.details.accepted_at, accepted);
  EXPECT_EQ(shown_by(value_of(put("held"))), accepted);
}

TEST_F(TimeOfAcceptance, SurvivesTheLossOfEitherDiskAndARevokedKey) {
  std::map<std::string, SigningTime> accepted;
  for (const std::string& id : numbered("pay-", 10)) {
    accepted[id] = accept(id);
    time.run_for(2s);
  }
  ASSERT_TRUE(collect(5));
  for (Bank* bank : {&alpha, &beta}) {
    time.run_for(1min);
    restart(*bank, {});
    connect(10s);
    replace_key(*bank);
    time.run_for(3s);
    revoke_former_keys(*bank);
    for (const auto& [id, at] : accepted) expect_at_both(id, at);
  }
}

TEST_F(TimeOfAcceptance, IsKeptInTheVault) {
  for (Bank* bank : {&alpha, &beta}) {
    bank->options = {.retention = 1s, .name_retention = 1s};
    restart(*bank);
  }
  connect();
  const SigningTime accepted = accept("old");
  put_all({"last"});
  ASSERT_TRUE(collect(2));
  time.run_for(2min);
  restart(alpha);
  ASSERT_FALSE(alpha->knows(kBeta, "old"));
  const auto page =
      await<custody::ReceiptPage>([&](auto reply) { alpha->all_receipts(kBeta, true, {}, {.id = "old"}, reply); });
  EXPECT_EQ(shown_by(page.value().receipts.at(0)), accepted);
}

TEST_F(TimeOfAcceptance, OfTheDeliveredCopyStandsIfAnOldDiskAcceptedTheBatchToo) {
  kill(beta);
  accept("twice");
  const SimulatedDisk::Image old_disk = alpha.disk.snapshot();
  ASSERT_TRUE(start(beta));
  restart(alpha, {});
  connect();
  const SigningTime delivered = accept("twice");
  expect_at_both("twice", delivered);
  restart(alpha, old_disk);
  connect();
  expect_at_both("twice", delivered);
  EXPECT_THAT(inbox(), ElementsAre("twice"));
}

TEST_F(TimeOfAcceptance, IsLeftOutUntilEveryMemberAtBothBanksReadsIt) {
  std::array formats{custody::kPlainLabels, custody::kPlainLabels};
  alpha.options.label_format = [&] { return formats[0]; };
  beta.options.label_format = [&] { return formats[1]; };
  for (Bank* bank : {&alpha, &beta}) restart(*bank);
  for (size_t upgraded = 0; upgraded < formats.size(); ++upgraded) {
    formats = {};
    formats.at(upgraded) = custody::kDatedLabels;
    connect();
    accept(std::to_string(upgraded));
    expect_at_both(std::to_string(upgraded), std::nullopt);
  }
  formats = {custody::kDatedLabels, custody::kPlainLabels};
  connect();
  formats[1] = custody::kDatedLabels;
  put_all({"brings the news"});
  EXPECT_EQ(beta->label_format(), custody::kPlainLabels);
  expect_at_both("dated", accept("dated"));
  EXPECT_EQ(beta->label_format(), custody::kDatedLabels);

  // As when a member is not heard after a restart.
  formats = {};
  connect();
  expect_at_both("still dated", accept("still dated"));
  for (Bank* bank : {&alpha, &beta}) kill(*bank);
}

TEST_F(TimeOfAcceptance, BeginsThoughTheUpgradeFellBetweenTwoCopiesOfAQuestion) {
  uint64_t format = custody::kPlainLabels;
  beta.options.label_format = [&] { return format; };
  restart(beta);
  connect();
  format = custody::kDatedLabels;
  // The sender has its answer already, and drops this one.
  beta->sink_for(kAlpha).on_question(encode(custody::HeadQuestion{}), [](const Bytes&) {});
  time.run_for(1s);
  put_all({"brings the news"});
  expect_at_both("dated", accept("dated"));
  kill(beta);
}

TEST_F(TimeOfAcceptance, CrossesAStreamWhicheverWayTheClockSteps) {
  custody::RecordCodec writing;
  custody::RecordCodec reading;
  for (const custody::Details& details : std::vector<custody::Details>{{},
                                                                       {SigningTime(5s)},
                                                                       {SigningTime(5s)},
                                                                       {custody::kLatestSigningTime},
                                                                       {SigningTime()},
                                                                       {},
                                                                       {SigningTime()}}) {
    Writer stream;
    writing.write(stream, custody::BatchRecord{.id = "x", .details = details});
    Reader reader(stream.view());
    const custody::Record record = reading.read(reader);
    reading.note(record);
    EXPECT_TRUE(reader.finished());
    EXPECT_EQ(std::get<custody::BatchRecord>(record).details, details);
  }
}

TEST_F(TimeOfAcceptance, LeavesRoomForPropertiesAndForConditionsThatOldVerifiersMustRefuse) {
  const auto with_tag = [](uint64_t tag) {
    Writer more;
    write_extension(more, tag, [](Writer& value) { value.raw(Bytes(4096, 'p')); });
    return custody::Details{SigningTime(1s), more.take()};
  };
  EXPECT_TRUE(custody::verify(receipt_with(with_tag(1)), *map));
  EXPECT_THAT(custody::verify(receipt_with(with_tag(2)), *map).error().message, HasSubstr("newer relaymesh"));

  const custody::Label label{.id = std::string(custody::kMaxIdBytes, 'x'), .details = with_tag(1)};
  Writer stored;
  write_without_name(stored, label);
  Reader reader(stored.view());
  EXPECT_EQ(custody::read_without_name(reader), label);
  EXPECT_TRUE(reader.finished());

  // No peer has been told that it may send them yet.
  Writer stream;
  custody::RecordCodec().write(stream, custody::BatchRecord{.id = "x", .details = {SigningTime(1s), {1, 0}}});
  Reader record(stream.view());
  std::ignore = custody::RecordCodec().read(record);
  EXPECT_FALSE(record.ok());
}

}  // namespace
}  // namespace relaymesh::testing
