#include "lab/judging/receipts.h"

#include <openssl/evp.h>
#include <sodium.h>

#include <boost/algorithm/hex.hpp>
#include <boost/json.hpp>

#include "planner/parallel.h"

namespace relaymesh::lab {
namespace {

namespace json = boost::json;

constexpr size_t kPieceBytes = 256 * 1024;

std::string varint(uint64_t value) {
  std::string bytes;
  for (; value >= 0x80; value >>= 7) bytes += static_cast<char>(value | 0x80);
  return bytes + static_cast<char>(value);
}

std::string text(std::string_view value) { return varint(value.size()).append(value); }

std::string hash_of(char kind, const std::string& rest) {
  const std::string bytes = kind + rest;
  std::string hash(crypto_hash_sha256_BYTES, 0);
  crypto_hash_sha256(reinterpret_cast<uint8_t*>(hash.data()), as_bytes(bytes).data(), bytes.size());
  return hash;
}

/// Throws unless it is that many bytes in hex.
std::string bytes_in(const json::value& hex, size_t size) {
  std::string bytes = boost::algorithm::unhex(std::string(hex.as_string()));
  if (bytes.size() != size) throw std::length_error("wrong length");
  return bytes;
}

/// Throws unless it is a time.
uint64_t milliseconds_in(const json::value& time) {
  std::tm parts{};
  const char* fraction = strptime(time.as_string().c_str(), "%FT%T.", &parts);
  if (fraction == nullptr) throw std::invalid_argument("not a time");
  return timegm(&parts) * 1000 + std::stoul(fraction);
}

/// The link that the proof leads to from the batch's digest. Empty unless the receipt's `chain` is on the way.
std::string follow_proof(const json::value& receipt, std::string hash) {
  const std::string chain = bytes_in(receipt.at("chain"), 32);
  bool passed_chain = false;
  for (const json::value& step : receipt.at("proof").as_array()) {
    const json::value* left = step.as_object().if_contains("left");
    left != nullptr ? hash.insert(0, bytes_in(*left, 32)) : hash.append(bytes_in(step.at("right"), 32));
    hash = hash_of(2, hash);
    passed_chain |= hash == chain;
  }
  return passed_chain ? hash : "";
}

Sha256 hash_batch(const Payload& payload, uint64_t bytes) {
  const std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  RM_CHECK(context && EVP_DigestInit(context.get(), EVP_sha256()) == 1);
  for (uint64_t offset = 0; offset < bytes; offset += kPieceBytes) {
    const Buffer piece = payload.piece(offset, std::min<uint64_t>(kPieceBytes, bytes - offset));
    RM_CHECK(EVP_DigestUpdate(context.get(), piece.data(), piece.size()) == 1);
  }
  Sha256 hash{};
  RM_CHECK(EVP_DigestFinal(context.get(), hash.data(), nullptr) == 1);
  return hash;
}

}  // namespace

bool ReceiptChecker::is_signed(const BankKey& key, std::string_view purpose, const std::string& message,
                               const std::string& signature) {
  const std::string bytes = text("relaymesh 1") + text(purpose) + message;
  std::string& last = last_signed_[purpose];
  if (last == bytes + signature) return true;
  if (crypto_sign_verify_detached(as_bytes(signature).data(), as_bytes(bytes).data(), bytes.size(), key.data()) != 0) {
    return false;
  }
  last = bytes + signature;
  return true;
}

void ReceiptChecker::check(std::string_view body, uint64_t batch_bytes, Submission& submission,
                           std::string_view channel) {
  submission.soundness = Soundness::kMalformed;
  try {
    const json::value receipt = json::parse(body);
    const std::string id = batch_id(submission.batch);
    const auto seq = receipt.at("seq").to_number<uint64_t>();
    const std::string sha256 = bytes_in(receipt.at("sha256"), 32);
    submission.receipt_seq = seq;
    submission.receipt_exact =
        receipt.at("from").as_string() == from_.name && receipt.at("to").as_string() == to_.name &&
        receipt.at("id").as_string() == id && receipt.at("bytes").to_number<uint64_t>() == batch_bytes &&
        (receipt.as_object().contains("channel") ? receipt.at("channel").as_string() == channel : channel.empty());
    std::ranges::copy(sha256, submission.receipt_sha256.begin());
    if (receipt.at("version") != (channel.empty() ? 2 : 3)) {
      // Version 1 lacks the sender's signature, and is only for batches from before an upgrade.
      submission.soundness = receipt.at("version") == 1 ? Soundness::kBadSignature : Soundness::kUnchecked;
      return;
    }
    const std::string link = follow_proof(receipt, hash_of(1, varint(seq) + text(id) + varint(batch_bytes) + sha256));
    const auto head_seq = receipt.at("head_seq").to_number<uint64_t>();
    const std::string head = text(from_.name) + text(to_.name) + varint(head_seq) + link;
    const auto states = [&](const Bank& bank, std::string_view purpose, const std::string& claim, const char* field) {
      const std::string rest = bytes_in(receipt.at("other_links"), 32) + bytes_in(receipt.at(claim + "_epoch"), 24) +
                               varint(milliseconds_in(receipt.at(claim + "_at"))) +
                               (channel.empty() ? "" : text(channel));
      return is_signed(bank.key, purpose, head + rest, bytes_in(receipt.at(field), 64));
    };
    if (link.empty() || head_seq < seq) {
      submission.soundness = Soundness::kBadProof;
    } else if (!states(to_, "relaymesh stored 2", "stored", "signature") ||
               !states(from_, "relaymesh sent 2", "sent", "sent_signature")) {
      submission.soundness = Soundness::kBadSignature;
    } else {
      submission.soundness = Soundness::kSound;
    }
  } catch (const std::exception&) {
    submission.soundness = Soundness::kMalformed;
  }
}

uint64_t seq_in(std::string_view receipt) {
  try {
    json::monotonic_resource memory(4 * receipt.size());
    return json::parse(receipt, &memory).at("seq").to_number<uint64_t>();
  } catch (const std::exception&) {
    return 0;
  }
}

void check_receipts(const Workload& workload, std::span<const ReceiptChecker::Bank> banks,
                    std::span<Submission> submissions) {
  std::vector<std::vector<Submission*>> by_session(workload.by_session.size());
  for (Submission& sent : submissions) {
    if (!sent.unchecked_receipt.empty()) by_session[workload.batches[sent.batch].session].push_back(&sent);
  }
  planner::parallel_for(by_session.size(), 0, [&](size_t at) {
    const network::Session& session = workload.network.sessions()[at];
    ReceiptChecker checker(banks[index(session.from)], banks[index(session.to)]);
    for (Submission* sent : by_session[at]) {
      const Batch& batch = workload.batches[sent->batch];
      checker.check(std::exchange(sent->unchecked_receipt, {}), batch.bytes, *sent, batch.channel);
    }
  });
}

void check_hashes(const Workload& workload, PayloadKind payload, std::span<Submission> submissions) {
  planner::parallel_for(submissions.size(), 0, [&](size_t at) {
    Submission& sent = submissions[at];
    const uint64_t bytes = workload.batches[sent.batch].bytes;
    sent.receipt_exact =
        sent.receipt_exact && hash_batch(Payload(payload, sent.batch, bytes), bytes) == sent.receipt_sha256;
  });
}

}  // namespace relaymesh::lab
