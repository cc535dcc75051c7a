#include <gmock/gmock.h>

#include "node/key_file.h"
#include "node/operator_keys_file.h"
#include "support/enrolled_network.h"

namespace relaymesh::node {
namespace {

using ::testing::AllOf;
using testing::fault_of;
using ::testing::HasSubstr;
using ::testing::Not;

constexpr std::string_view kLeast = "name = 'oak-1'\ndata_dir = 'data'\nkey_file = 'k'\noperator_key_file = 'o'\n";

struct SettingsTest : ::testing::Test, testing::EnrolledNetwork {
  [[nodiscard]] Result<NodeSettings> read(std::string_view text) const {
    RM_ASSIGN(auto file, SettingsFile::load(write("relay.toml", text)));
    NodeSettings settings = read_node_settings(file, "127.0.0.1:1");
    file.integer("limits.threads", 1, 1, 8);
    file.number("limits.seconds", 1, 0, 10);
    RM_TRY(file.finish());
    return settings;
  }
  [[nodiscard]] std::string fault_with(std::string_view more) const {
    return fault_of(read(fmt::format("{}{}", kLeast, more)));
  }
};

TEST_F(SettingsTest, ReadsAFileThatWindowsSaved) {
  std::ignore = write("token", "secret\r\n");
  const auto settings = read(
      "\xef\xbb\xbfname = \"oak-1\"\r\ndata_dir = 'data'\r\nkey_file = '/k'\r\noperator_key_file = 'o'\r\n\r\n"
      "[api]\r\ntoken_file = 'token'\r\n[limits]\r\nseconds = 2");
  ASSERT_TRUE(settings) << fault_of(settings);
  EXPECT_EQ(settings->name, "oak-1");
  EXPECT_EQ(settings->data_dir, folder.path() / "data");
  EXPECT_EQ(settings->key_file, "/k");
  EXPECT_EQ(settings->api.token, "secret");
}

TEST_F(SettingsTest, NamesWhatEditorsGetWrong) {
  EXPECT_THAT(fault_of(read(std::string("\xff\xfen\0a\0", 6))), HasSubstr("UTF-16"));
  EXPECT_THAT(fault_with("# Z\xfcrich\n"), HasSubstr("save the file as UTF-8"));
  EXPECT_THAT(fault_with("map_file = \"C:\\maps\"\n"), AllOf(HasSubstr("relay.toml:5"), HasSubstr("single quotes")));
  EXPECT_THAT(fault_with("map_file = \u201cm\u201d\n"), HasSubstr("curly"));
}

TEST_F(SettingsTest, NamesEachFaultWithItsLine) {
  EXPECT_THAT(fault_with("[api]\nlisen = 'x'\n"), AllOf(HasSubstr("relay.toml:6: `api.lisen`"), HasSubstr("listen,")));
  EXPECT_THAT(fault_with("[API]\n"), HasSubstr("relay.toml:5: `API` is not a setting"));
  EXPECT_THAT(fault_with("api = 3\n"), HasSubstr("must be a table"));
  EXPECT_THAT(fault_with("map_file = 3\n"), HasSubstr("relay.toml:5: `map_file` must be text"));
  EXPECT_THAT(
      fault_with("[limits]\nthreads = 9\nseconds = '1'\n"),
      AllOf(HasSubstr(":6: `limits.threads` must be from 1 to 8"), HasSubstr(":7: `limits.seconds` must be a number")));
  EXPECT_THAT(fault_with("[limits]\nseconds = nan\n"), HasSubstr("must be from"));
  EXPECT_THAT(fault_of(read("")), HasSubstr("`name` is missing"));
}

TEST_F(SettingsTest, AnApiBeyondLoopbackNeedsTlsAndAToken) {
  const std::string open = "[api]\nlisten = '0.0.0.0:1'\n";
  const std::string tls = "tls_certificate_file = 'c'\ntls_key_file = 'k'\n";
  const std::string token = "token = '0123456789abcdef'\n";
  EXPECT_THAT(fault_with(open + token), AllOf(HasSubstr("tls_key_file"), Not(HasSubstr("0123456789"))));
  EXPECT_THAT(fault_with(open + tls), HasSubstr("`api.token`"));
  EXPECT_THAT(fault_with(open + tls + "token = 'short'\n"), HasSubstr("16 characters"));
  EXPECT_EQ(fault_with(open + tls + token), "no error");
}

TEST_F(SettingsTest, TheNodesTokenLeavesTheMachineOnlyOverTls) {
  EXPECT_THAT(fault_with("[coordinator]\nurl = 'http://ops.example:7700'\n"), HasSubstr("must be https://"));
  EXPECT_EQ(fault_with("[coordinator]\nurl = 'http://localhost:7700/'\n"), "no error");
  EXPECT_EQ(fault_with("[coordinator]\nurl = 'https://ops.example:7700'\n"), "no error");
}

TEST_F(SettingsTest, AProxySeesOnlyTls) {
  const std::string secure = "[coordinator]\nurl = 'https://ops.example:7700'\n";
  const std::string proxy = "proxy = 'http://proxy.example:3128'\n";
  EXPECT_EQ(fault_with(secure + proxy + "proxy_login = 'gateway:secret'\n"), "no error");
  EXPECT_THAT(fault_with("[coordinator]\nurl = 'http://localhost:7700'\n" + proxy), HasSubstr("needs an https://"));
  for (const std::string wrong : {"proxy:3128", "http://proxy", "socks5://proxy:1080", "http://a:b@proxy:3128"})
    EXPECT_THAT(fault_with(fmt::format("{}proxy = '{}'\n", secure, wrong)), HasSubstr("must be http://host:port"));
  EXPECT_THAT(fault_with(secure + proxy + "proxy_login = 'secret'\n"), HasSubstr("must be user:password"));
  EXPECT_THAT(fault_with(secure + "proxy_login = 'gateway:secret'\n"), HasSubstr("needs `coordinator.proxy`"));
}

TEST_F(SettingsTest, PrivateKeysStayPrivate) {
  using std::filesystem::perms;
  const std::filesystem::path path = folder.path() / "node.key";
  ASSERT_TRUE(write_private_keys(path, keys));
  EXPECT_EQ(std::filesystem::status(path).permissions(), perms::owner_read | perms::owner_write);
  EXPECT_EQ(read_private_keys(path)->back().public_key(), keys.back().public_key());
  EXPECT_THAT(fault_of(read_operator_keys(path)),
              AllOf(HasSubstr("not a public key"), Not(HasSubstr(to_hex(keys[0].seed())))));
  std::filesystem::permissions(path, perms::group_read, std::filesystem::perm_options::add);
  EXPECT_THAT(fault_of(read_private_keys(path)), HasSubstr("chmod 600"));
}

}  // namespace
}  // namespace relaymesh::node
