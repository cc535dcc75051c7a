#pragma once

#include "http/http_client.h"
#include "lab/judging/receipts.h"

namespace relaymesh::load {

using lab::BatchIndex;

struct Bank {
  lab::ReceiptChecker::Bank identity;
  /// By their numbers. A lone gateway is one member.
  std::map<std::string, io::HttpClientOptions> members;
};

/// One session, and its part of the requests.
struct Flow {
  std::string from;
  std::string to;
  double weight = 1;
};

/// What to send, and how.
struct Job {
  std::map<std::string, Bank> banks;
  std::vector<Flow> flows;
  double warm_seconds = 0;
  double seconds = 0;
  size_t threads = 1;
  /// Each sends its next request when the last is answered.
  size_t clients = 0;
  /// These fall due at random times, whatever is pending.
  double requests_per_second = 0;
  /// More than one go as a multipart POST.
  size_t batches_in_request = 1;
  bool awaits_receipts = true;
  /// Sizes are log-normal. A sigma of zero makes them all the median.
  double median_bytes = 0;
  double sigma = 0;

  [[nodiscard]] uint64_t bytes_of(BatchIndex batch) const;
  [[nodiscard]] lab::Payload payload_of(BatchIndex batch) const {
    return {lab::PayloadKind::kRandom, batch, bytes_of(batch)};
  }
};

/// Reads the JSON that rates.py writes, and throws if it is malformed.
Job parse_job(std::string_view text);

/// One request that was accepted. Times are seconds of CLOCK_MONOTONIC.
struct Exchange {
  size_t flow = 0;
  /// The others follow it.
  BatchIndex first_batch = 0;
  double due = 0;
  double answered = 0;
  int status = 0;
  Buffer answer;
};

/// For each flow, the batches that its inbox held, in order.
using Inboxes = std::vector<std::vector<BatchIndex>>;

}  // namespace relaymesh::load
