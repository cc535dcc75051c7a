#include "node/etcd_register.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <spawn.h>
#include <sys/wait.h>

#include <csignal>

#include "base/files.h"
#include "io/acceptor.h"
#include "io/run_until.h"
#include "support/enrolled_network.h"
#include "support/loopback_map.h"
#include "support/virtual_time.h"

namespace relaymesh::node {
namespace {

using ::testing::HasSubstr;
using Value = group::Register::Value;

/// Debian's etcd, alone on loopback, with a tiny quota.
struct EtcdRegisterTest : ::testing::Test {
  void SetUp() override {
    const std::string peer = unused_url();
    std::vector<std::string> words{"etcd",
                                   "--data-dir=" + (folder.path() / "etcd").string(),
                                   "--listen-client-urls=" + url,
                                   "--advertise-client-urls=" + url,
                                   "--listen-peer-urls=" + peer,
                                   "--initial-advertise-peer-urls=" + peer,
                                   "--initial-cluster=default=" + peer,
                                   "--quota-backend-bytes=1000000"};
    std::vector<char*> arguments(words.size() + 1);
    std::ranges::transform(words, arguments.begin(), [](std::string& word) { return word.data(); });
    posix_spawn_file_actions_t quiet;
    posix_spawn_file_actions_init(&quiet);
    posix_spawn_file_actions_addopen(&quiet, STDERR_FILENO, log.c_str(), O_WRONLY | O_CREAT, 0600);
    const int error = posix_spawnp(&pid, "etcd", &quiet, nullptr, arguments.data(), environ);
    posix_spawn_file_actions_destroy(&quiet);
    ASSERT_EQ(error, 0) << "install etcd-server";
    use({url});
    ASSERT_TRUE(io::run_until(loop, [&] {
      io::run_for(loop, 20ms);
      return get("ready").has_value();
    })) << as_text(read_file(log, 1 << 20).value());
  }
  void TearDown() override {
    if (pid > 0 && ::kill(pid, SIGKILL) == 0) ::waitpid(pid, nullptr, 0);
  }

  std::string unused_url() { return "http://" + ports.emplace_back().address(); }
  /// How fast etcd answers is the business of its disk and processor, so it is given as long as it needs.
  void use(std::vector<std::string> urls, std::string prefix = "east/", Duration give_up_after = 50s) {
    shared = EtcdRegister::create(loop, clock, {std::move(urls), std::move(prefix)}, give_up_after).value();
  }
  template <typename T, typename Start>
  Result<T> await(Start start) {
    std::optional<Result<T>> result;
    start([&](Result<T> given) { result = std::move(given); });
    Instant last = loop.now();
    io::run_until(loop, [&] {
      const Instant before = std::exchange(last, loop.now());
      if (clock_runs) clock.run_for(last - before);
      return result.has_value();
    });
    return result.value_or(fail("no answer"));
  }
  Result<Value> get(const std::string& key) {
    return await<Value>([&](auto done) { shared->get(key, done); });
  }
  Result<bool> swap(const Value& expected, const Bytes& value) {
    return await<bool>([&](auto done) { shared->swap("key", expected, value, done); });
  }

  ScratchFolder folder;
  io::EventLoop loop;
  /// Keeps pace with the loop's while a call is awaited, unless it is stopped.
  testing::VirtualTime clock;
  bool clock_runs = true;
  std::filesystem::path log = folder.path() / "etcd.log";
  std::vector<ReservedPort> ports;
  std::string url = unused_url();
  pid_t pid = 0;
  std::unique_ptr<EtcdRegister> shared;
};

TEST_F(EtcdRegisterTest, SwapsOnlyWhatIsExpected) {
  const Bytes first{0, 255, '"'};
  EXPECT_EQ(get("key").value(), Value());
  EXPECT_FALSE(swap(Bytes(), first).value());
  EXPECT_TRUE(swap(std::nullopt, first).value());
  EXPECT_FALSE(swap(std::nullopt, first).value());
  EXPECT_FALSE(swap(Bytes{1}, {2}).value());
  EXPECT_EQ(get("key").value(), first);
  EXPECT_TRUE(swap(first, {}).value());
  EXPECT_EQ(get("key").value(), Bytes());
  EXPECT_TRUE(swap(Bytes(), {3}).value());
  use({url}, "west/");
  EXPECT_EQ(get("key").value(), Value());
}

TEST_F(EtcdRegisterTest, MovesOnFromADeadEndpointAndFromOneThatOnlyAccepts) {
  const auto mute = io::Acceptor::listen(loop, "127.0.0.1:0").value();
  const std::vector<std::string> urls{unused_url(), "http://" + mute->address(), url};
  use(urls);
  EXPECT_TRUE(swap(std::nullopt, {1}).value());
  // A request that went to several endpoints cannot know that none of them took it.
  use(urls);
  EXPECT_THAT(testing::fault_of(swap(std::nullopt, {2})), HasSubstr("another value"));
  // The next goes to the endpoint that answered, and to no other unless that one is slow, which here it cannot be.
  clock_runs = false;
  EXPECT_FALSE(swap(std::nullopt, {2}).value());
  clock_runs = true;
  use({urls[0], urls[1]}, "east/", 1500ms);
  EXPECT_THAT(testing::fault_of(get("key")), HasSubstr(urls[0]));
}

TEST_F(EtcdRegisterTest, NamesAFullQuotaBeforeAWriteNeedsRoom) {
  Value held;
  for (uint8_t round = 0; round < 200; ++round) {
    const Bytes value(300'000, round);
    if (!swap(held, value).value_or(false)) break;
    held = value;
  }
  use({url});
  clock.run_for(1ms);
  ASSERT_TRUE(io::run_until(loop, [&] { return !shared->problem().empty(); }));
  EXPECT_THAT(shared->problem(), HasSubstr("NOSPACE"));
}

}  // namespace
}  // namespace relaymesh::node
