#include "lab/judging/receipts.h"

#include <gtest/gtest.h>

#include <boost/json.hpp>

#include "lab/small_world.h"

namespace relaymesh::lab {
namespace {

namespace json = boost::json;

/// As a gateway gave it, for an empty batch.
constexpr std::string_view kReceipt = R"({"from": "a", "to": "b", "id": "batch-3", "seq": 4, "bytes": 0,
  "sha256": "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855",
  "chain": "dea13094b7637019a7ba8f2718a1402f6d8650d632c259f3976ac58b5afc6c82", "head_seq": 5, "version": 2,
  "other_links": "c2d61fa3d21283b528b9352f02ad61dd3f20b838576b753a571fb4f27d66fcfb",
  "stored_at": "2027-01-06T12:06:04.069Z", "stored_epoch": "00000000000000005251eeb828ecb32cacd1245c4d1437cb",
  "sent_at": "2027-01-06T12:06:04.065Z", "sent_epoch": "00000000000000008a4a93206d778158ae57ec75eae44231",
  "signature": "ba15c8f9f15e5454ba204ff6346bc6ca6652dfcb55ab8e0a1467665eab2d497f)"
                                      R"(c1f918daae26f9326cf3a3bf3d1bdcc10d3aeb1ed8b14e28877ec68979865006",
  "sent_signature": "661c24b348ebbe8cf12017e1fd1782ab6747094acc40c900d247f4e8636cf58e)"
                                      R"(464f7983291e9c149908cd5fdbe32239b2d9c0c56f4e0d772ea9fc983462c107",
  "proof": [{"left": "9f977e619ed5424dde8d99b3f6df3030f700f57fc9ea1ba0f1a1df1668b57aaa"},
            {"right": "479e81aad2c1ef4d6a3113d12f12935f3569cda8c173f5a7a54e145e1acb9c3a"}]})";

ReceiptChecker::Bank bank(std::string name, std::string_view key) {
  ReceiptChecker::Bank made{std::move(name)};
  std::ranges::copy(from_hex(key).value_or(Bytes()), made.key.begin());
  return made;
}

class ReceiptsTest : public ::testing::Test {
 protected:
  Submission check_with(std::string_view pointer, json::value value) {
    json::value receipt = json::parse(kReceipt);
    receipt.at_pointer(pointer) = std::move(value);
    Submission submission{.batch = 3};
    checker.check(json::serialize(receipt), 0, submission);
    return submission;
  }

  ReceiptChecker checker{bank("a", "5fee3c258321e1e0267f56b01b0e676976014f1df9c9160f2d1dccf5bc374097"),
                         bank("b", "7094ff5eba488f3b544cfd9f6f7c399c6a54c87e02bfdca5dcbfd6b82a1a2ca2")};
  Submission sound = check_with("/seq", 4);
};

TEST_F(ReceiptsTest, AcceptsAGatewaysReceipt) {
  EXPECT_EQ(sound.soundness, Soundness::kSound);
  EXPECT_TRUE(sound.receipt_exact);
  EXPECT_EQ(sound.receipt_seq, 4);
}

TEST_F(ReceiptsTest, CatchesAChangeInAnyField) {
  const json::string zeros(64, '0');
  for (const char* field : {"/from", "/to", "/id"}) EXPECT_FALSE(check_with(field, "c").receipt_exact) << field;
  EXPECT_FALSE(check_with("/bytes", 1).receipt_exact);
  EXPECT_EQ(check_with("/seq", 3).soundness, Soundness::kBadProof);
  for (const char* field : {"/sha256", "/chain", "/proof/0/left"}) {
    EXPECT_EQ(check_with(field, zeros).soundness, Soundness::kBadProof) << field;
  }
  for (const auto& [field, value] : json::object{{"/proof/1/right", zeros},
                                                 {"/other_links", zeros},
                                                 {"/head_seq", 6},
                                                 {"/version", 1},
                                                 {"/signature", json::string(128, '1')},
                                                 {"/sent_signature", json::string(128, '1')},
                                                 {"/sent_epoch", json::string(48, '1')},
                                                 {"/stored_at", "2027-01-06T12:06:04.070Z"}}) {
    EXPECT_EQ(check_with(field, value).soundness, Soundness::kBadSignature) << field;
  }
  EXPECT_EQ(check_with("/signature", zeros).soundness, Soundness::kMalformed);
  EXPECT_EQ(check_with("/version", 99).soundness, Soundness::kUnchecked);
}

TEST_F(ReceiptsTest, ChecksThoseThatWereLeftUntilAfterTheRun) {
  EXPECT_EQ(seq_in(kReceipt), 4);
  const Workload workload(three_paths(), std::vector<Batch>(4, {0, 0, 0}), {});
  Submission left{.batch = 3, .unchecked_receipt = std::string(kReceipt)};
  const std::array strangers{bank("a", ""), bank("b", "")};
  check_receipts(workload, strangers, {&left, 1});
  EXPECT_EQ(left.soundness, Soundness::kBadSignature);
}

TEST_F(ReceiptsTest, CatchesASoundReceiptForOtherBytes) {
  for (const uint64_t bytes : {0, 1}) {
    const Workload workload(three_paths(), std::vector<Batch>(4, {0, 0, bytes}), {});
    check_hashes(workload, PayloadKind::kRandom, {&sound, 1});
    EXPECT_EQ(sound.receipt_exact, bytes == 0);
  }
}

}  // namespace
}  // namespace relaymesh::lab
