// Custody alone, on a real disk: pairs of gateways joined by a channel that costs nothing. Every batch is submitted,
// synced, streamed, synced again, read and collected.
//
//   bench_store FOLDER storm|close|pair|names [SECONDS [RATE_FACTOR]]

#include <unistd.h>

#include <algorithm>
#include <deque>
#include <random>

#include "custody/custody.h"
#include "io/event_loop.h"
#include "usage.h"

namespace relaymesh {
namespace {

constexpr NodeId kFrom{0};
constexpr NodeId kTo{1};
constexpr size_t kWriteBytes = 256 * 1024;

struct Load {
  std::string_view name;
  size_t pairs;
  /// Zero keeps 24 batches under way in each pair.
  double batches_per_second;
  double median_bytes;
  double sigma;
  Duration retention = 1s;
};
constexpr std::array<Load, 4> kLoads{{{"storm", 20, 10'000, 3000, 1.0},
                                      {"close", 20, 2160, 96'000, 1.6},
                                      {"pair", 1, 0, 8e6, 0.01},
                                      {"names", 1, 10'000, 100, 0.01, 24h}}};

double thread_cpu_ms() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1e3 + time.tv_nsec / 1e6;
}

class DirectChannel : public protocol::SendChannel, public protocol::ReceiveChannel {
 public:
  DirectChannel(io::EventLoop& loop, protocol::StreamSource& source, protocol::StreamSink& sink)
      : loop_(loop), source_(source), sink_(sink) {
    sink.on_open(*this);
    source.on_open(*this);
  }

  [[nodiscard]] size_t room() const override { return kWindowBytes - std::min(kWindowBytes, unconsumed_bytes_); }
  void write(Buffer bytes, uint64_t /*following*/) override {
    unconsumed_bytes_ += bytes.size();
    later([this, bytes] { sink_.on_data(bytes); });
  }
  void abort(std::string_view /*cause*/) override { RM_CHECK(false); }
  void ask(Bytes question, size_t /*answer_bytes*/, std::function<void(ByteView)> answered) override {
    later([=, this] {
      sink_.on_question(question, [=, this](const Bytes& answer) { later([=] { answered(answer); }); });
    });
  }
  void await_status(bool /*waiting*/) override {}
  void consumed(size_t bytes) override {
    if (room() == 0) later([this] { source_.on_room(); });
    unconsumed_bytes_ -= bytes;
  }
  void set_status(Bytes status, protocol::Urgency /*urgency*/) override {
    later([this, status] { source_.on_status(status); });
  }

 private:
  static constexpr size_t kWindowBytes = 16 * 1024 * 1024;

  void later(Task task) { loop_.schedule(loop_.now(), std::move(task)); }

  io::EventLoop& loop_;
  protocol::StreamSource& source_;
  protocol::StreamSink& sink_;
  size_t unconsumed_bytes_ = 0;
};

/// Two gateways and their banks, on one thread.
class Pair {
 public:
  Pair(const std::filesystem::path& folder, const Load& load, uint64_t seed, ByteView noise)
      : load_(load), noise_(noise), random_(seed) {
    const std::array keys{crypto::Identity({0}), crypto::Identity({1})};
    const auto map = std::make_shared<network::Map>(
        network::Map{.network = network::Network({{"from"}, {"to"}}, {}, {{.from = kFrom, .to = kTo}}),
                     .enrolments = {{.keys = {keys[0].public_key()}}, {.keys = {keys[1].public_key()}}}});
    const auto open = [&](NodeId id) {
      const store::DiskPtr disk = store::open_directory(folder / map->network.node(id).name).value();
      return custody::Custody::open(loop_, disk, map, {id, {keys[index(id)]}}, {.retention = load.retention}).value();
    };
    sender_ = open(kFrom);
    receiver_ = open(kTo);
    channel_.emplace(loop_, sender_->source_for(kTo), receiver_->sink_for(kFrom));
  }

  void run(Duration duration) {
    const Instant start = loop_.now() + 500ms;
    end_ = start + duration;
    for (int i = 0; i < (load_.batches_per_second > 0 ? 1 : 24); ++i) submit_at(start);
    read(1);
    watch_loop(thread_cpu_ms());
    loop_.schedule(end_, [this] { stop_when_idle(); });
    loop_.run();
  }

  std::vector<double> receipt_ms;
  uint64_t bytes_read = 0;
  /// In the thread's CPU time, which other work on the machine does not change.
  double longest_pause_ms = 0;
  [[nodiscard]] uint64_t commits() const { return sender_->disk_stats().commits + receiver_->disk_stats().commits; }

 private:
  using UploadPtr = std::shared_ptr<std::unique_ptr<custody::Upload>>;

  void submit_at(Instant due) {
    if (due >= end_) return;
    ++begun_;
    loop_.schedule(due, [this, due] {
      const double rate = load_.batches_per_second / static_cast<double>(load_.pairs);
      if (rate > 0) submit_at(due + from_seconds(std::exponential_distribution(rate)(random_)));
      const double size = std::lognormal_distribution(std::log(load_.median_bytes), load_.sigma)(random_);
      auto upload = sender_->begin_upload(kTo, {.id = fmt::format("batch-{}", random_())}).value();
      write(std::make_shared<std::unique_ptr<custody::Upload>>(std::move(upload)), std::min(size, 50e6), due);
    });
  }

  void write(const UploadPtr& upload, size_t left, Instant due) {
    if (left == 0) {
      return sender_->submit(std::move(*upload), 1h, [this, due](const auto& receipt) {
        RM_CHECK(receipt && *receipt);
        receipt_ms.push_back(to_ms(loop_.now() - due));
        if (load_.batches_per_second == 0) submit_at(loop_.now());
      });
    }
    const size_t size = std::min(left, kWriteBytes);
    (*upload)->write(Buffer::copy_of(noise_.first(size)), [=, this](const auto& written) {
      RM_CHECK(written);
      loop_.schedule(loop_.now(), [=, this] { write(upload, left - size, due); });
    });
  }

  void read(uint64_t seq) {
    receiver_->read(kFrom, seq, {}, 1h, [this](auto download) {
      download_ = std::move(download).value();
      loop_.schedule(loop_.now(), [this] { drain(); });
    });
  }

  void drain() {
    download_->next([this](const custody::Outcome<Buffer>& bytes) {
      bytes_read += bytes.value().size();
      if (!bytes->empty()) return drain();
      batches_read_ = download_->info().seq;
      if (loop_.now() >= next_collection_) {
        next_collection_ = loop_.now() + 500ms;
        receiver_->collect(kFrom, batches_read_, [](const auto& collected) { RM_CHECK(collected); });
      }
      loop_.schedule(loop_.now(), [this] { read(batches_read_ + 1); });
    });
  }

  void watch_loop(double before) {
    const double now = thread_cpu_ms();
    longest_pause_ms = std::max(longest_pause_ms, now - before);
    loop_.schedule(loop_.now() + 1ms, [this, now] { watch_loop(now); });
  }

  void stop_when_idle() {
    if (batches_read_ == begun_ && receipt_ms.size() == begun_) return loop_.stop();
    loop_.schedule(loop_.now() + 5ms, [this] { stop_when_idle(); });
  }

  Load load_;
  ByteView noise_;
  std::mt19937_64 random_;
  io::EventLoop loop_;
  std::unique_ptr<custody::Custody> sender_;
  std::unique_ptr<custody::Custody> receiver_;
  std::optional<DirectChannel> channel_;
  std::unique_ptr<custody::Download> download_;
  Instant end_;
  Instant next_collection_;
  uint64_t begun_ = 0;
  uint64_t batches_read_ = 0;
};

void measure(const std::filesystem::path& folder, const Load& load, Duration duration) {
  Bytes noise(kWriteBytes);
  Random::from_seed(1).fill(noise);
  std::deque<Pair> pairs;
  for (size_t i = 0; i < load.pairs; ++i) pairs.emplace_back(folder / std::to_string(i), load, i, noise);
  const auto start = std::chrono::steady_clock::now() + 500ms;
  {
    std::vector<std::jthread> threads;
    threads.reserve(pairs.size());
    for (Pair& pair : pairs) threads.emplace_back([&] { pair.run(duration); });
  }
  const double seconds = std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count();
  std::vector<double> waits;
  double gigabytes = 0;
  double commits = 0;
  double pause_ms = 0;
  for (const Pair& pair : pairs) {
    waits.insert(waits.end(), pair.receipt_ms.begin(), pair.receipt_ms.end());
    gigabytes += static_cast<double>(pair.bytes_read) / 1e9;
    commits += static_cast<double>(pair.commits());
    pause_ms = std::max(pause_ms, pair.longest_pause_ms);
  }
  fmt::print("{}: {:.2f} Gbit/s, {:.0f} commits/s, longest pause {:.0f} ms, {}\n", load.name, 8 * gigabytes / seconds,
             commits / seconds, pause_ms, describe_run(waits, seconds));
}

}  // namespace
}  // namespace relaymesh

int main(int argc, char** argv) {
  using namespace relaymesh;
  const auto* found = argc < 3 ? kLoads.end() : std::ranges::find(kLoads, argv[2], &Load::name);
  if (found == kLoads.end()) {
    fmt::print(stderr, "usage: bench_store FOLDER storm|close|pair|names [SECONDS [RATE_FACTOR]]\n");
    return 2;
  }
  Load load = *found;
  load.batches_per_second *= argc > 4 ? std::stod(argv[4]) : 1;
  const auto folder = std::filesystem::path(argv[1]) / fmt::format("bench-store-{}", getpid());
  measure(folder, load, from_seconds(argc > 3 ? std::stod(argv[3]) : 10));
  std::filesystem::remove_all(folder);
}
