#include "custody/compression/frames.h"
#include "custody/history/chain.h"
#include "custody/two_banks.h"

namespace relaymesh::testing {
namespace {

using custody::Chain;
using custody::Receipt;
using ::testing::HasSubstr;

Chain chain_of(uint64_t length) {
  Chain chain(custody::Checkpoint::first("alpha", "beta"));
  while (chain.last() < length) chain.append({.id = std::to_string(chain.last())});
  return chain;
}

crypto::Digest follow(const Chain& chain, uint64_t seq, const std::vector<custody::ProofStep>& proof) {
  crypto::Digest hash = custody::batch_digest(seq, chain.at(seq).label);
  for (const auto& step : proof) hash = step.on_left ? custody::join(step.hash, hash) : custody::join(hash, step.hash);
  return hash;
}

TEST(Chain, EveryProofReachesItsHead) {
  const Chain chain = chain_of(140);
  for (uint64_t head = 1; head <= chain.last(); ++head) {
    for (uint64_t seq = 1; seq <= head; ++seq) ASSERT_EQ(follow(chain, seq, chain.prove(seq, head)), chain.link(head));
  }
}

TEST(Chain, ProofsStayShortWhenTheHeadIsFarAway) {
  const Chain chain = chain_of(32'767);
  for (uint64_t seq = 1; seq < chain.last(); seq += 97) {
    const auto proof = chain.prove(seq, chain.last());
    EXPECT_LE(proof.size(), 70);
    EXPECT_EQ(follow(chain, seq, proof), chain.link(chain.last()));
  }
}

TEST(Chain, ACheckpointCarriesOnTheSameChain) {
  const Chain whole = chain_of(1100);
  for (const uint64_t base : {1, 7, 8, 63, 64, 65, 511, 512, 1023}) {
    Chain resumed(whole.checkpoint(base));
    while (resumed.last() < whole.last()) resumed.append(whole.at(resumed.last() + 1).label);
    EXPECT_EQ(follow(resumed, base + 1, resumed.prove(base + 1, 1100)), whole.link(1100));
  }
}

class Receipts : public ::testing::Test, public TwoBanks {
 protected:
  Receipts() { put_all(numbered("\"<a>\\", 20)); }

  Receipt fifth() { return value_of(receipt("\"<a>\\5")); }
};

TEST_F(Receipts, SurviveJson) {
  const std::string json = custody::to_json(fifth());
  const Receipt parsed = custody::parse_receipt("\xef\xbb\xbf" + json + "\r\n").value();
  EXPECT_TRUE(custody::verify(parsed, *map));
  EXPECT_EQ(custody::to_json(parsed), json);
  for (const char* bad : {"", "[]", "{}", R"({"state":"protected"})", R"({"signature":"00"})"}) {
    EXPECT_THAT(custody::parse_receipt(bad).error().message, HasSubstr("the receipt"));
  }
}

TEST_F(Receipts, BindEveryField) {
  const std::vector<std::function<void(Receipt&)>> changes{[](Receipt& r) { r.from = "gamma"; },
                                                           [](Receipt& r) { r.to = "alpha"; },
                                                           [](Receipt& r) { r.to = "gamma"; },
                                                           [](Receipt& r) { r.id += "x"; },
                                                           [](Receipt& r) { ++r.seq; },
                                                           [](Receipt& r) { ++r.bytes; },
                                                           [](Receipt& r) { r.sha256[0] ^= 1; },
                                                           [](Receipt& r) { r.chain[0] ^= 1; },
                                                           [](Receipt& r) { r.proof.pop_back(); },
                                                           [](Receipt& r) { r.proof.back().hash[0] ^= 1; },
                                                           [](Receipt& r) { ++r.head_seq; },
                                                           [](Receipt& r) { r.name = "other.xml"; },
                                                           [](Receipt& r) { r.details.accepted_at.value() += 1ms; },
                                                           [](Receipt& r) {
                                                             r.details.more = {1, 0};
                                                           },
                                                           [](Receipt& r) { r.details = {}; },
                                                           [](Receipt& r) { r.other_links[0] ^= 1; },
                                                           [](Receipt& r) { r.stored.signature[0] ^= 1; },
                                                           [](Receipt& r) { r.stored.epoch[9] ^= 1; },
                                                           [](Receipt& r) { r.stored.time += 1ms; },
                                                           [](Receipt& r) { r.sent.value().signature[0] ^= 1; },
                                                           [](Receipt& r) { r.sent.value().epoch[9] ^= 1; },
                                                           [](Receipt& r) { r.sent.value().time += 1ms; },
                                                           [](Receipt& r) { r.sent = r.stored; },
                                                           [](Receipt& r) { r.sent.reset(); }};
  for (const auto& change : changes) {
    Receipt changed = fifth();
    change(changed);
    EXPECT_FALSE(custody::verify(changed, *map)) << custody::to_json(changed);
  }
}

TEST_F(Receipts, OfVersion1HaveNoDetails) {
  Receipt forged = value_of(put("last"));
  ASSERT_TRUE(forged.details.accepted_at);
  ASSERT_EQ(forged.head_seq, forged.seq);
  forged.sent.reset();
  Writer head;
  head.text(forged.from).text(forged.to).varint(forged.head_seq).raw(forged.chain);
  forged.stored.signature = key_of(kBeta).sign("relaymesh head 1", head.view());
  const Status verdict = custody::verify(forged, *map);
  ASSERT_FALSE(verdict);
  EXPECT_THAT(verdict.error().message, HasSubstr("version 1"));
}

TEST_F(Receipts, WaitForTheMapThatListsANewKeyAndOldOnesStillVerify) {
  auto rotated = std::make_shared<network::Map>(*map);
  rotated->enrolments[1] = {.keys = {key_of(kBeta, 1).public_key()}, .former_keys = {key_of(kBeta).public_key()}};
  beta->set_map(rotated, {kBeta, {key_of(kBeta, 1)}});
  EXPECT_THAT(put("new", 5s), IsNotYet());
  alpha->set_map(rotated, {kAlpha, {key_of(kAlpha)}});
  EXPECT_TRUE(custody::verify(value_of(receipt("new", 0s)), *rotated));
  EXPECT_FALSE(custody::verify(value_of(receipt("new", 0s)), *map));
  EXPECT_TRUE(custody::verify(fifth(), *rotated));
}

TEST_F(Receipts, SayWhenEachBankSignedAndTheReceiverGivesTheSame) {
  time.run_for(1h);
  const WallTime before = time.wall_time();
  const Receipt receipt = value_of(put({.id = "late", .name = "EOD.csv"}, content("late")));
  ASSERT_TRUE(receipt.sent);
  EXPECT_GE(receipt.sent->time + 1ms, before);
  EXPECT_GE(receipt.stored.time, receipt.sent->time + FakeChannel::kDelay - 1ms);
  EXPECT_LE(receipt.stored.time, time.wall_time());
  time.run_for(1h);
  restart(beta);
  EXPECT_EQ(custody::to_json(beta->proof(kAlpha, 21).value()), custody::to_json(receipt));
  EXPECT_TRUE(custody::verify(custody::parse_receipt(custody::to_json(receipt)).value(), *map));
  EXPECT_EQ(value_of(get(21)).info.name, "EOD.csv");
}

TEST_F(Receipts, TakeATimeInOneSpellingOnly) {
  const std::string json = custody::to_json(fifth());
  const size_t at = json.find("stored_at") + 12;
  for (const char* time : {"2027-02-30T00:00:00.000Z", "2027-01-06T00:00:00.000+", "1969-12-31T23:59:59.000Z", ""}) {
    EXPECT_THAT(custody::parse_receipt(std::string(json).replace(at, 24, time)).error().message,
                HasSubstr("stored_at"));
  }
}

TEST_F(Receipts, SayThatAKeyIsRevokedAndAreGivenAgainUnderTheNewOne) {
  for (Bank* bank : {&alpha, &beta}) {
    const Receipt old = fifth();
    replace_key(*bank);
    time.run_for(3s);
    EXPECT_TRUE(custody::verify(old, *map));
    revoke_former_keys(*bank);
    connect();
    EXPECT_THAT(custody::verify(old, *map).error().message, HasSubstr("revoked"));
    EXPECT_TRUE(custody::verify(fifth(), *map));
    EXPECT_TRUE(custody::verify(beta->proof(kAlpha, 5).value(), *map));
  }
}

TEST_F(Receipts, OfOneMeshDoNotCountInAnother) {
  const Receipt unnamed = fifth();
  change_map([](network::Map& next) { next.mesh = "staging"; });
  const Receipt named = value_of(put("named"));
  EXPECT_TRUE(custody::verify(unnamed, *map));
  EXPECT_TRUE(custody::verify(named, *map));
  change_map([](network::Map& next) { next.mesh = "production"; });
  EXPECT_FALSE(custody::verify(named, *map));
}

TEST(Compression, SkipsRandomBytesAndExpandsNoFurtherThanStated) {
  int attempts = 0;
  for (size_t size = 256; size < 2256; ++size) {
    attempts += custody::looks_compressible(std::array{Buffer::copy_of(TwoBanks::content(std::to_string(size), size))});
  }
  EXPECT_LE(attempts, 2);

  const std::array zeros{Buffer::copy_of(Bytes(1'000'000))};
  ASSERT_TRUE(custody::looks_compressible(zeros));
  const std::array frame{custody::pack(zeros).value_or(Buffer())};
  Buffer dictionary;
  EXPECT_TRUE(custody::unpack(frame, 1'000'000, dictionary));
  EXPECT_FALSE(custody::unpack(frame, 999'999, dictionary));
  EXPECT_FALSE(custody::unpack(frame, 1'000'001, dictionary));
}

}  // namespace
}  // namespace relaymesh::testing
