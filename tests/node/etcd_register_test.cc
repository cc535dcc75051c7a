#include "group/network/etcd_register.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <spawn.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>

#include "base/files.h"
#include "http/http_server.h"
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
    start();
    use({url});
    ASSERT_TRUE(eventually([&] { return get("ready").has_value(); })) << as_text(read_file(log, 1 << 20).value());
  }
  void TearDown() override { stop(); }

  pid_t spawn(std::vector<std::string> words) const {
    std::vector<char*> arguments(words.size() + 1);
    std::ranges::transform(words, arguments.begin(), [](std::string& word) { return word.data(); });
    posix_spawn_file_actions_t quiet;
    posix_spawn_file_actions_init(&quiet);
    for (const int output : {STDOUT_FILENO, STDERR_FILENO})
      posix_spawn_file_actions_addopen(&quiet, output, log.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0600);
    pid_t child = 0;
    EXPECT_EQ(posix_spawnp(&child, arguments[0], &quiet, nullptr, arguments.data(), environ), 0)
        << "install etcd-server and etcd-client";
    posix_spawn_file_actions_destroy(&quiet);
    return child;
  }
  void start(bool has_gateway = true) {
    pid =
        spawn({"etcd", "--data-dir=" + (folder.path() / "etcd").string(), "--listen-client-urls=" + url,
               "--advertise-client-urls=" + url, "--listen-peer-urls=" + peer, "--initial-advertise-peer-urls=" + peer,
               "--initial-cluster=default=" + peer, "--quota-backend-bytes=1000000", "--bcrypt-cost=4",
               fmt::format("--enable-grpc-gateway={}", has_gateway)});
  }
  void stop() const {
    if (pid > 0 && ::kill(pid, SIGKILL) == 0) ::waitpid(pid, nullptr, 0);
  }
  void etcdctl(std::vector<std::string> words) const {
    words.insert(words.begin(), {"etcdctl", "--endpoints=" + url, "--dial-timeout=50s", "--command-timeout=50s"});
    int status = -1;
    if (const pid_t child = spawn(std::move(words))) ::waitpid(child, &status, 0);
    EXPECT_EQ(status, 0) << as_text(read_file(log, 1 << 20).value());
  }
  bool eventually(const std::function<bool()>& holds) {
    return io::run_until(loop, [&] {
      io::run_for(loop, 20ms);
      return holds();
    });
  }

  std::string unused_url() { return "http://" + ports.emplace_back().address(); }
  /// How fast etcd answers is the business of its disk and processor, so it is given as long as it needs.
  void use(std::vector<std::string> urls, std::string prefix = "east/", Duration give_up_after = 50s) {
    const EtcdSettings settings{
        .urls = std::move(urls), .prefix = std::move(prefix), .user = user, .password_file = password_file};
    shared = EtcdRegister::create(loop, clock, settings, give_up_after).value();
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

  void turn_authentication_on(const std::string& password) const {
    etcdctl({"user", "add", "root:secret"});
    etcdctl({"user", "add", "bank:" + password});
    etcdctl({"role", "add", "mesh"});
    etcdctl({"role", "grant-permission", "mesh", "--prefix", "readwrite", "east/"});
    etcdctl({"user", "grant-role", "bank", "mesh"});
    etcdctl({"auth", "enable"});
  }
  void use_a_user(Duration give_up_after = 50s) {
    std::ofstream(password_file) << "password";
    user = "bank";
    turn_authentication_on("password");
    use({url}, "east/", give_up_after);
  }

  /// With no call but the register's own.
  bool looks_until(const std::function<bool()>& holds) {
    return eventually([&] {
      if (holds()) return true;
      clock.run_for(1s);
      return false;
    });
  }
  bool comes_to_say(std::string_view problem) {
    return looks_until([&] { return shared->condition().problem.find(problem) != std::string::npos; });
  }
  bool comes_to_be_whole() {
    return looks_until([&] { return shared->condition().is_whole; });
  }

  ScratchFolder folder;
  io::EventLoop loop;
  /// Keeps pace with the loop's while a call is awaited, unless it is stopped.
  testing::VirtualTime clock;
  bool clock_runs = true;
  std::filesystem::path log = folder.path() / "etcd.log";
  std::vector<ReservedPort> ports;
  std::string url = unused_url();
  std::string peer = unused_url();
  std::string user;
  std::filesystem::path password_file = folder.path() / "password";
  pid_t pid = 0;
  std::unique_ptr<EtcdRegister> shared;
};

TEST_F(EtcdRegisterTest, SwapsOnlyWhatIsExpected) {
  const Bytes first{0, 255, '"'};
  EXPECT_EQ(get("key").value(), Value());
  EXPECT_FALSE(swap(Bytes(), first).value());
  EXPECT_TRUE(swap(std::nullopt, first).value());
  EXPECT_TRUE(swap(std::nullopt, first).value()) << "a request that was sent twice lost to itself";
  EXPECT_FALSE(swap(std::nullopt, {1}).value());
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
  use(urls);
  EXPECT_FALSE(swap(std::nullopt, {2}).value());
  // The next goes to the endpoint that answered, and to no other unless that one is slow, which here it cannot be.
  clock_runs = false;
  EXPECT_FALSE(swap(std::nullopt, {2}).value());
  clock_runs = true;
  use({urls[0], urls[1]}, "east/", 1500ms);
  EXPECT_THAT(testing::fault_of(get("key")), HasSubstr(urls[0]));
}

TEST_F(EtcdRegisterTest, LogsInWheneverItMustAndSaysWhatIsLacking) {
  std::ofstream(password_file) << "\xEF\xBB\xBFopen \"sesame\"\r\n";
  user = "bank";
  use({url});
  EXPECT_TRUE(swap(std::nullopt, {1}).value());

  turn_authentication_on("open \"sesame\"");
  EXPECT_TRUE(swap(Bytes{1}, {2}).value());

  // That ends the user's tokens.
  etcdctl({"--user=root:secret", "user", "delete", "bank"});
  etcdctl({"--user=root:secret", "user", "add", "bank:another"});
  EXPECT_THAT(testing::fault_of(get("key")), HasSubstr("invalid user ID or password"));
  std::ofstream(password_file) << "another";
  EXPECT_THAT(testing::fault_of(get("key")), HasSubstr("needs a role"));
  etcdctl({"--user=root:secret", "user", "grant-role", "bank", "mesh"});
  EXPECT_EQ(get("key").value(), Bytes{2});

  user.clear();
  use({url});
  EXPECT_THAT(testing::fault_of(get("key")), HasSubstr("set `group.etcd_user`"));
}

TEST_F(EtcdRegisterTest, NamesTheSettingThatTurnsItsGatewayOn) {
  stop();
  start(false);
  EXPECT_TRUE(
      eventually([&] { return testing::fault_of(get("key")).find("enable-grpc-gateway") != std::string::npos; }));
}

TEST_F(EtcdRegisterTest, NamesAFullQuotaBeforeAWriteNeedsRoom) {
  Value held;
  for (uint8_t round = 0; round < 200; ++round) {
    const Bytes value(300'000, round);
    if (!swap(held, value).value_or(false)) break;
    held = value;
  }
  use({url});
  EXPECT_TRUE(comes_to_say("NOSPACE"));
}

TEST_F(EtcdRegisterTest, LogsInAgainAfterARestore) {
  use_a_user(1500ms);
  // The token names the length of the log, which must be more than a restored etcd's will reach.
  for (int entry = 0; entry < 100; ++entry) ASSERT_TRUE(eventually([&] { return swap(Bytes{1}, {2}).has_value(); }));
  use({url}, "east/", 1500ms);
  ASSERT_TRUE(comes_to_be_whole());
  const std::string snapshot = folder.path() / "snapshot";
  etcdctl({"--user=root:secret", "snapshot", "save", snapshot});
  stop();
  std::filesystem::remove_all(folder.path() / "etcd");
  etcdctl({"snapshot", "restore", snapshot, "--data-dir=" + (folder.path() / "etcd").string(),
           "--initial-cluster=default=" + peer, "--initial-advertise-peer-urls=" + peer});
  start();
  etcdctl({"--user=root:secret", "put", "ready", "yes"});
  EXPECT_TRUE(eventually([&] { return get("key").has_value(); }));
}

/// The server answers as etcd 3.4.16 does once any user has been added.
TEST_F(EtcdRegisterTest, LogsInAgainWhateverStatusRefusesItsToken) {
  bool token_is_old = false;
  const auto answer = [&](const io::HttpExchangePtr& exchange) {
    if (exchange->request().path.back() == "authenticate") token_is_old = false;
    exchange->respond(!token_is_old ? io::HttpResponse::json(200, R"({"header": {}, "token": "signed"})")
                                    : io::HttpResponse::json(500, R"({"message": "auth: revision in header is old"})"));
  };
  const auto server = io::HttpServer::listen(loop, {.listen = "127.0.0.1:0"}, answer).value();
  std::ofstream(password_file) << "password";
  user = "bank";
  use({"http://" + server->address()});
  ASSERT_TRUE(get("key"));
  token_is_old = true;
  EXPECT_TRUE(get("key"));
}

TEST_F(EtcdRegisterTest, RaisesNoAlarmForALapsedToken) {
  use_a_user();
  ASSERT_TRUE(comes_to_be_whole());
  // That ends the user's tokens. The lost role shows that a look has got past the login.
  etcdctl({"--user=root:secret", "user", "delete", "bank"});
  etcdctl({"--user=root:secret", "user", "add", "bank:password"});
  EXPECT_TRUE(comes_to_say("needs a role")) << shared->condition().problem;
  etcdctl({"--user=root:secret", "user", "grant-role", "bank", "mesh"});
  EXPECT_TRUE(comes_to_be_whole());
}

TEST_F(EtcdRegisterTest, SaysThatItWouldBeRefusedBeforeAnyCallIs) {
  ASSERT_TRUE(comes_to_be_whole());
  use_a_user();
  etcdctl({"--user=root:secret", "role", "grant-permission", "mesh", "--prefix", "read", "east/"});
  EXPECT_TRUE(comes_to_say("needs a role"));
  EXPECT_EQ(get("probe").value(), Value());
  user.clear();
  use({url});
  EXPECT_TRUE(comes_to_say("set `group.etcd_user`"));
}

TEST_F(EtcdRegisterTest, IsUsableButNotWholeWithoutOneNode) {
  stop();
  use({url, unused_url()});
  ASSERT_TRUE(comes_to_say(url));
  start();
  ASSERT_TRUE(looks_until([&] { return shared->condition().problem.empty(); }));
  EXPECT_FALSE(shared->condition().is_whole);
}

}  // namespace
}  // namespace relaymesh::node
