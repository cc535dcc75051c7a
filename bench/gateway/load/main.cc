// The clients of bench/gateway/rates.py. It reads a job from standard input, and prints a line as the measured time
// begins and another as it ends. If every answer was right, it then prints the figures as JSON.
#include <algorithm>
#include <boost/json.hpp>
#include <iostream>
#include <thread>

#include "audit.h"
#include "clients.h"

namespace relaymesh::load {
namespace {

constexpr double kPatienceSeconds = 90;
constexpr size_t kMostListedRequests = 2000;

/// Reading has a thread of its own, so that it delays no submission.
struct Desk {
  io::LoopThread sending;
  io::LoopThread reading;
  std::unique_ptr<Sender> sender;
  std::vector<std::unique_ptr<Reader>> readers;
};

/// Returns the time at which it said so.
double announce_after(double seconds, std::string_view word) {
  std::this_thread::sleep_for(std::chrono::duration<double>(seconds));
  std::cout << word << '\n' << std::flush;
  return monotonic_seconds();
}

/// Rates count what was answered in the measured time, and waits count what fell due in it.
boost::json::object figures_of(const Job& job, const std::vector<Exchange>& exchanges, double start, double end) {
  double batches = 0;
  double bytes = 0;
  std::vector<double> waits_ms;
  boost::json::array requests;
  for (const Exchange& exchange : exchanges) {
    if (start <= exchange.answered && exchange.answered < end) {
      batches += static_cast<double>(job.batches_in_request);
      for (BatchIndex i = 0; i < job.batches_in_request; ++i)
        bytes += static_cast<double>(job.bytes_of(exchange.first_batch + i));
    }
    if (exchange.due < start || exchange.due >= end) continue;
    waits_ms.push_back(1e3 * (exchange.answered - exchange.due));
    if (requests.size() < kMostListedRequests) requests.push_back(boost::json::array{exchange.due, exchange.answered});
  }
  if (waits_ms.empty() || batches == 0) give_up("too little happened in the measured time: give it longer");
  std::ranges::sort(waits_ms);
  return {{"seconds", end - start},
          {"batches", batches},
          {"bytes", bytes},
          {"p50_ms", waits_ms[waits_ms.size() / 2]},
          {"p99_ms", waits_ms[waits_ms.size() * 99 / 100]},
          {"requests", std::move(requests)}};
}

void play(const Job& job) {
  Tally tally;
  Inboxes inboxes(job.flows.size());
  std::vector<Desk> desks(job.threads);
  for (size_t i = 0; i < job.flows.size(); ++i) {
    Desk& desk = desks[i % desks.size()];
    desk.reading.call([&] {
      desk.readers.push_back(std::make_unique<Reader>(desk.reading.loop(), job, tally, job.flows[i], inboxes[i]));
    });
  }
  for (size_t i = 0; i < desks.size(); ++i) {
    const size_t clients = (job.clients + i) / desks.size();
    Desk& desk = desks[i];
    desk.sending.call([&] { desk.sender = std::make_unique<Sender>(desk.sending.loop(), job, tally, clients); });
  }
  const double start = announce_after(job.warm_seconds, "start");
  const double end = announce_after(job.seconds, "end");
  tally.is_sending = false;
  // A thread may have been about to begin one more.
  for (Desk& desk : desks) desk.sending.call([] {});
  while (tally.accepted < tally.begun || tally.read < tally.begun) {
    if (monotonic_seconds() > end + kPatienceSeconds) {
      give_up(fmt::format("of {} batches, only {} were accepted and {} read", tally.begun.load(), tally.accepted.load(),
                          tally.read.load()));
    }
    std::this_thread::sleep_for(10ms);
  }
  const double drain_seconds = monotonic_seconds() - end;

  std::vector<Exchange> exchanges;
  for (Desk& desk : desks) {
    desk.sending.call(
        [&] { std::ranges::move(std::exchange(desk.sender, {})->take_exchanges(), back_inserter(exchanges)); });
    desk.reading.call([&] { desk.readers.clear(); });
  }
  if (const Status audited = audit(job, exchanges, inboxes); !audited) give_up(audited.error().message);
  boost::json::object figures = figures_of(job, exchanges, start, end);
  figures["repeated_requests"] = tally.repeated_requests.load();
  figures["drain_seconds"] = drain_seconds;
  std::cout << figures << '\n';
}

}  // namespace
}  // namespace relaymesh::load

int main() {
  try {
    relaymesh::load::play(relaymesh::load::parse_job(std::string(std::istreambuf_iterator<char>(std::cin), {})));
  } catch (const std::exception& error) {
    relaymesh::load::give_up(error.what());
  }
}
