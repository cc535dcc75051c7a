// The writes and syncs of four layouts, and nothing else, under a storm: 40 stores on one disk take 20,000 batches
// of 5 KB a second, a third of them at one store. Each makes a group durable at most every 10 ms.
//
//   bench_layouts FOLDER file-per-batch|log-per-session|one-log|segments-and-journal

#include <unistd.h>

#include <map>
#include <random>
#include <thread>

#include "base/check.h"
#include "base/time.h"
#include "store/disk.h"
#include "usage.h"

namespace relaymesh {
namespace {

using Clock = std::chrono::steady_clock;

constexpr size_t kStores = 40;
constexpr size_t kSessions = 39;
constexpr double kBatchesPerSecond = 20'000;
constexpr size_t kBatchBytes = 5000;
constexpr size_t kRecordBytes = 80;
constexpr Duration kLength = 3s;
constexpr std::array<std::string_view, 4> kLayouts{"file-per-batch", "log-per-session", "one-log",
                                                   "segments-and-journal"};

class Layout {
 public:
  Layout(std::string_view name, const std::filesystem::path& folder)
      : name_(name), disk_(store::open_directory(folder).value()) {}

  /// One batch for each of these sessions.
  void commit(const std::vector<size_t>& sessions) {
    if (name_ == "file-per-batch") {
      for (size_t i = 0; i < sessions.size(); ++i) {
        const std::string name = std::to_string(batches_++);
        append(name, kBatchBytes + kRecordBytes);
        logs_.erase(name);
      }
      RM_CHECK(disk_->sync_names());
    } else if (name_ == "log-per-session") {
      std::map<size_t, size_t> bytes;
      for (const size_t session : sessions) bytes[session] += kBatchBytes + kRecordBytes;
      for (const auto& [session, size] : bytes) append(std::to_string(session), size);
    } else if (name_ == "one-log") {
      append("log", sessions.size() * (kBatchBytes + kRecordBytes));
    } else {
      append("data", sessions.size() * kBatchBytes);
      append("journal", sessions.size() * kRecordBytes);
    }
  }

 private:
  void append(const std::string& name, size_t size) {
    auto& [file, end] = logs_[name];
    if (!file) file = disk_->create(name).value();
    const Bytes bytes(size, 1);
    const store::DiskStatus written = file->write(std::exchange(end, end + size), std::array{ByteView(bytes)});
    RM_CHECK(written && file->sync());
  }

  std::string_view name_;
  store::DiskPtr disk_;
  std::map<std::string, std::pair<store::FilePtr, uint64_t>> logs_;
  uint64_t batches_ = 0;
};

std::vector<double> play(Layout layout, double rate, uint64_t seed, Clock::time_point start) {
  std::mt19937_64 random(seed);
  std::vector<double> waits_ms;
  for (Clock::time_point due = start; due < start + kLength;) {
    std::this_thread::sleep_until(due);
    const Clock::time_point begun = Clock::now();
    std::vector<Clock::time_point> group;
    std::vector<size_t> sessions;
    for (; due <= begun && due < start + kLength; due += from_seconds(std::exponential_distribution(rate)(random))) {
      group.push_back(due);
      sessions.push_back(random() % kSessions);
    }
    layout.commit(sessions);
    const Clock::time_point synced = Clock::now();
    for (const auto came : group) waits_ms.push_back(std::chrono::duration<double, std::milli>(synced - came).count());
    std::this_thread::sleep_until(begun + 10ms);
  }
  return waits_ms;
}

}  // namespace
}  // namespace relaymesh

int main(int argc, char** argv) {
  using namespace relaymesh;
  if (argc != 3 || std::ranges::find(kLayouts, argv[2]) == kLayouts.end()) {
    fmt::print(stderr, "usage: bench_layouts FOLDER file-per-batch|log-per-session|one-log|segments-and-journal\n");
    return 2;
  }
  const auto folder = std::filesystem::path(argv[1]) / fmt::format("bench-layouts-{}", getpid());
  const Clock::time_point start = Clock::now() + 200ms;
  std::vector<std::vector<double>> waits_ms(kStores);
  {
    std::array<std::jthread, kStores> threads;
    for (size_t i = 0; i < kStores; ++i) {
      const double rate = kBatchesPerSecond * (i == 0 ? 1.0 / 3 : 2.0 / 3 / (kStores - 1));
      threads[i] = std::jthread([&, i, rate] {
        waits_ms[i] = play({argv[2], folder / std::to_string(i)}, rate, i, start);
      });
    }
  }
  std::vector<double> all;
  for (const auto& waits : waits_ms) all.insert(all.end(), waits.begin(), waits.end());
  fmt::print("{}: {}\n", argv[2], describe_run(all, std::chrono::duration<double>(Clock::now() - start).count()));
  std::filesystem::remove_all(folder);
}
