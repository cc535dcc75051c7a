#include "bank/taking_watch.h"

#include <gtest/gtest.h>
#include <sys/ioctl.h>

#include <fstream>

#include "bank/local_files.h"
#include "base/time.h"
#include "support/scratch_folder.h"

namespace relaymesh::bank {
namespace {

namespace fs = std::filesystem;

/// Waits until no inotify instance of this process has an event queued. The limit only ends a test that would hang.
bool events_are_read() {
  const auto has_events = [](const fs::directory_entry& entry) {
    std::error_code closed;
    int bytes = 0;
    return fs::read_symlink(entry, closed) == "anon_inode:inotify" &&
           ::ioctl(std::stoi(entry.path().filename()), FIONREAD, &bytes) == 0 && bytes > 0;
  };
  for (int look = 0; look < 30'000; ++look) {
    if (std::none_of(fs::directory_iterator("/proc/self/fd"), {}, has_events)) return true;
    std::this_thread::sleep_for(1ms);
  }
  return false;
}

TEST(TakingWatch, SeesMoreFilesTakenThanTheKernelQueuesThoughNobodyCallsIt) {
  constexpr uint64_t kFiles = 20'000;
  const ScratchFolder folder;
  const auto path_of = [&](uint64_t number) { return folder.path() / numbered_name(number, "batch"); };
  std::ofstream(path_of(1)).close();
  TakingWatch watch;
  const int watched = watch.watch(folder.path());
  for (uint64_t number = 1; number <= kFiles; ++number) {
    fs::rename(path_of(number), path_of(number + 1));
    if (number % 4000 != 0) continue;
    ASSERT_TRUE(events_are_read());
  }
  EXPECT_EQ(boost::icl::length(watch.end(watched)), kFiles);
}

}  // namespace
}  // namespace relaymesh::bank
