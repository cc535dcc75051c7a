#include "audit.h"

#include <algorithm>
#include <boost/json.hpp>
#include <mutex>

#include "crypto/hash.h"
#include "planner/parallel.h"

namespace relaymesh::load {
namespace {

namespace json = boost::json;

/// Receipts that were answered together share a signature, which a checker then verifies once.
constexpr size_t kBatchesForOneChecker = 1000;

/// The verdict is a receipt if the status is 200.
Status audit_batch(const Job& job, BatchIndex batch, int64_t status, const json::value& verdict,
                   const std::vector<BatchIndex>& inbox, lab::ReceiptChecker& checker) {
  const auto seq = verdict.at("seq").to_number<uint64_t>();
  if (seq == 0 || seq > inbox.size() || inbox[seq - 1] != batch) return fail("it is not number {} of its inbox", seq);
  if (status != 200) return job.awaits_receipts ? Status(fail("it has no receipt")) : Status();
  const uint64_t bytes = job.bytes_of(batch);
  lab::Submission submission{batch};
  checker.check(json::serialize(verdict), bytes, submission);
  if (submission.soundness != lab::Soundness::kSound) return fail("its receipt is unsound");
  const auto hash = crypto::sha256(job.payload_of(batch).piece(0, bytes).view());
  if (!submission.receipt_exact || !std::ranges::equal(hash, submission.receipt_sha256))
    return fail("its receipt is for another batch");
  return {};
}

Status audit_exchange(const Job& job, const Exchange& exchange, const std::vector<BatchIndex>& inbox,
                      lab::ReceiptChecker& checker) {
  try {
    const json::value answer = json::parse(as_text(exchange.answer.view()));
    if (job.batches_in_request == 1)
      return audit_batch(job, exchange.first_batch, exchange.status, answer, inbox, checker);
    for (BatchIndex i = 0; i < job.batches_in_request; ++i) {
      const json::value& verdict = answer.at("batches").at(i);
      const int64_t status = verdict.at("status").as_int64();
      const json::value& claim = status == 200 ? verdict.at("receipt") : verdict;
      RM_TRY(audit_batch(job, exchange.first_batch + i, status, claim, inbox, checker));
    }
    return {};
  } catch (const std::exception& error) {
    return fail("its answer is malformed: {}", error.what());
  }
}

}  // namespace

Status audit(const Job& job, std::vector<Exchange>& exchanges, const Inboxes& inboxes) {
  size_t read = 0;
  for (const std::vector<BatchIndex>& inbox : inboxes) read += inbox.size();
  if (const size_t accepted = exchanges.size() * job.batches_in_request; read != accepted)
    return fail("{} batches were accepted, and {} were read", accepted, read);

  std::ranges::sort(exchanges, {}, [](const Exchange& one) { return std::pair(one.flow, one.answered); });
  std::vector<std::span<const Exchange>> runs;
  for (const Exchange& exchange : exchanges) {
    if (runs.empty() || runs.back().front().flow != exchange.flow ||
        runs.back().size() * job.batches_in_request >= kBatchesForOneChecker) {
      runs.emplace_back(&exchange, 0);
    }
    runs.back() = {runs.back().data(), runs.back().size() + 1};
  }
  std::mutex mutex;
  Status verdict;
  planner::parallel_for(runs.size(), 0, [&](size_t at) {
    const Flow& flow = job.flows[runs[at].front().flow];
    lab::ReceiptChecker checker(job.banks.at(flow.from).identity, job.banks.at(flow.to).identity);
    for (const Exchange& exchange : runs[at]) {
      const Status audited = audit_exchange(job, exchange, inboxes[exchange.flow], checker);
      if (audited) continue;
      const std::scoped_lock lock(mutex);
      verdict = fail("a batch in the request of {}: {}", lab::batch_id(exchange.first_batch), audited.error().message);
    }
  });
  return verdict;
}

}  // namespace relaymesh::load
