// The loop, the log and sockets on hosts that are short of something.

#include <fcntl.h>
#include <gmock/gmock.h>
#include <unistd.h>

#include <csignal>

#include "io/acceptor.h"
#include "io/log.h"
#include "io/run_until.h"
#include "io/socket_stream.h"
#include "support/thread_shortage.h"

namespace relaymesh::io {
namespace {

/// Puts a pipe in the place of standard error.
class PipedLog : public ::testing::Test {
 protected:
  void SetUp() override {
    std::array<int, 2> ends{};
    ASSERT_EQ(pipe(ends.data()), 0);
    reader = Descriptor(ends[0]);
    const Descriptor writer(ends[1]);
    fcntl(reader.get(), F_SETFL, O_NONBLOCK);
    fcntl(reader.get(), F_SETPIPE_SZ, 4096);
    dup2(writer.get(), STDERR_FILENO);
  }
  void TearDown() override { dup2(original.get(), STDERR_FILENO); }

  std::string read_all() const {
    std::string text(1 << 20, ' ');
    text.resize(std::max<ssize_t>(read(reader.get(), text.data(), text.size()), 0));
    return text;
  }

  Descriptor original{dup(STDERR_FILENO)};
  Descriptor reader;
};

TEST_F(PipedLog, LosesLinesRatherThanWaitForItsReaderAndSaysHowMany) {
  for (int i = 0; i < 200; ++i) log_info(fmt::format("unread_{}", i), {{"text", std::string(900, 'x')}});
  const std::string kept = read_all();
  EXPECT_TRUE(kept.ends_with("x\n"));
  log_info("read_again");
  EXPECT_THAT(read_all(), ::testing::HasSubstr(fmt::format("lost_lines={}\n", 200 - std::ranges::count(kept, '\n'))));
}

TEST_F(PipedLog, OutlivesItsReader) {
  reader = Descriptor();
  log_info("unheard");
  SetUp();
  log_info("heard");
  EXPECT_THAT(read_all(), ::testing::HasSubstr("event=heard lost_lines=1"));
}

TEST(ShortOfThreads, TheLoopDoesShortWorkItselfAndLongWorkWaits) {
  EventLoop loop;
  int done = 0;
  bool planned = false;
  {
    const testing::ThreadShortage shortage;
    ASSERT_EQ(LoopThread::try_start(), nullptr);
    for (const Work kind : {Work::kDisk, Work::kCompute, Work::kDisk})
      loop.offload(
          kind, [] {}, [&] { ++done; });
    loop.offload(
        Work::kBackground, [] {}, [&] { planned = true; });
    const NameLookup lookup(loop, "localhost:1", [&](const auto& found) { done += found ? 0 : 1; });
    EXPECT_TRUE(run_until(loop, [&] { return done == 4; }));
    EXPECT_FALSE(planned);
  }
  EXPECT_TRUE(run_until(loop, [&] { return planned; }));
}

TEST(Names, AreFoundWhileEveryDiskThreadIsBusy) {
  EventLoop loop;
  std::atomic<bool> found = false;
  for (int i = 0; i < 100; ++i)
    loop.offload(
        Work::kDisk, [&] { found.wait(false); }, [] {});
  const NameLookup lookup(loop, "localhost:1", [&](const auto& addresses) {
    EXPECT_TRUE(addresses);
    found = true;
    found.notify_all();
    loop.stop();
  });
  loop.run();
}

TEST(Names, ALookupThatIsGivenUpCallsNoOneAndMayOutliveItsLoop) {
  EventLoop loop;
  for (const char* address : {"localhost:1", "127.0.0.1:1"}) {
    const NameLookup lookup(loop, address, [](const auto&) { ADD_FAILURE(); });
  }
  run_for(loop, 1ms);
}

TEST(Acceptor, OnEveryAddressTakesIpv6Too) {
  EventLoop loop;
  if (!Acceptor::listen(loop, "[::1]:0")) GTEST_SKIP() << "this machine has no IPv6";
  const auto acceptor = Acceptor::listen(loop, "0.0.0.0:0").value();
  int calls = 0;
  acceptor->start([&](Descriptor) { ++calls; });
  const uint16_t port = parse_host_port(acceptor->address())->port;
  const SocketStream six(loop, fmt::format("[::1]:{}", port));
  const SocketStream four(loop, fmt::format("127.0.0.1:{}", port));
  EXPECT_TRUE(run_until(loop, [&] { return calls == 2; }));
}

TEST(Signals, EachTaskThatWasGivenRuns) {
  EventLoop loop;
  std::string heard;
  for (const char name : {'a', 'b'}) loop.on_signals({SIGUSR2}, [&, name] { heard += name; });
  raise(SIGUSR2);
  EXPECT_TRUE(run_until(loop, [&] { return heard == "ab"; }));
}

}  // namespace
}  // namespace relaymesh::io
