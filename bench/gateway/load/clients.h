#pragma once

#include <atomic>
#include <random>

#include "http/multipart.h"
#include "job.h"
#include "lab/banks/switchboard.h"

namespace relaymesh::load {

/// Seconds of CLOCK_MONOTONIC, which other processes share.
double monotonic_seconds();
/// Says why, and ends the process with status 1.
[[noreturn]] void give_up(std::string_view why);

/// What all threads share.
struct Tally {
  std::atomic<bool> is_sending = true;
  std::atomic<BatchIndex> begun = 0;
  std::atomic<uint64_t> accepted = 0;
  std::atomic<uint64_t> read = 0;
  std::atomic<uint64_t> repeated_requests = 0;
};

/// One thread's share of the submissions. It repeats a request that may be repeated, and gives up on any other refusal.
class Sender {
 public:
  Sender(io::EventLoop& loop, const Job& job, Tally& tally, size_t clients);

  std::vector<Exchange> take_exchanges() { return std::move(exchanges_); }

 private:
  void begin(double due);
  void ask(const Exchange& exchange);
  [[nodiscard]] io::HttpCall request_for(const Exchange& exchange) const;
  void on_answer(Exchange exchange, const Result<io::HttpResponse>& answer);
  void begin_those_due();

  io::EventLoop& loop_;
  const Job& job_;
  Tally& tally_;
  std::map<std::string, std::unique_ptr<lab::Switchboard>> gateways_;
  /// For each flow.
  std::vector<io::HttpClient*> lines_;
  std::mt19937_64 chance_{std::random_device()()};
  std::discrete_distribution<size_t> flows_;
  double next_due_ = monotonic_seconds();
  std::vector<Exchange> exchanges_;
  std::vector<Exchange> to_repeat_;
  Timer due_timer_;
  Timer repeat_timer_;
};

/// Reads one flow's inbox in order, compares every byte, and collects. It gives up on a wrong batch.
class Reader {
 public:
  Reader(io::EventLoop& loop, const Job& job, Tally& tally, const Flow& flow, std::vector<BatchIndex>& inbox);

 private:
  void read_next();
  Status begin_batch(const io::HttpHeaders& headers);
  Status compare(ByteView piece);
  Status end_batch();
  void collect();

  const Job& job_;
  Tally& tally_;
  std::vector<BatchIndex>& inbox_;
  std::string path_;
  std::unique_ptr<lab::Switchboard> gateway_;
  io::HttpClient& line_;
  /// Of the last whole batch.
  std::string chain_;

  /// Of the answer that is coming in, and its present batch.
  std::optional<io::MultipartReader> parts_;
  BatchIndex batch_ = 0;
  std::string batch_chain_;
  uint64_t read_bytes_ = 0;

  Timer read_timer_;
  Timer collect_timer_;
};

}  // namespace relaymesh::load
