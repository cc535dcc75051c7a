#include "gateway/settings.h"

#include <gmock/gmock.h>

#include <regex>

#include "base/files.h"
#include "support/scratch_folder.h"

namespace relaymesh::gateway {
namespace {

using ::testing::HasSubstr;

class SettingsTest : public ::testing::Test {
 protected:
  /// The packaged example, with its tokens in line.
  static std::string example() {
    const Bytes text = read_file(RELAYMESH_SOURCE_DIR "/packaging/examples/gateway.toml", 1 << 20).value();
    return edit(edit(std::string(as_text(text)), "\ntokens_file.*", ""), "\ntoken_file", "\ntoken");
  }
  static std::string edit(const std::string& text, const char* pattern, const char* replacement) {
    return std::regex_replace(text, std::regex(pattern), replacement);
  }
  Result<Settings> load(const std::string& text) {
    RM_TRY(replace_file(folder_.path() / "gateway.toml", as_bytes(text)));
    return load_settings(folder_.path() / "gateway.toml");
  }

  ScratchFolder folder_;
};

TEST_F(SettingsTest, TheExamplesCommentsGiveTheDefaults) {
  const auto values = [](const Settings& settings) {
    const custody::Options& batches = settings.batches;
    return std::tuple(batches.retention, batches.name_retention, batches.max_batch_bytes, batches.spool_bytes,
                      batches.inbox_bytes, batches.max_names, batches.compression.usual,
                      batches.accepted_compression.usual, settings.planning.recoding, settings.planning.refining,
                      settings.planning.replanning, settings.planning.spill_share, settings.node.api.listen);
  };
  const std::string uncommented = edit(example(), "\n#(\\w+ = (\\d|true|false|\"127|\"none|\"markup|\"full))", "\n$1");
  ASSERT_THAT(uncommented, HasSubstr("\nmax_names"));
  EXPECT_EQ(values(load(uncommented).value()), values(load(example()).value()));
}

TEST_F(SettingsTest, RefusesAnApiThatIsOpenOrInTheClear) {
  EXPECT_THAT(load(edit(example(), "\ntoken = .*gateway.*", "")).error().message, HasSubstr("needs a token"));
  EXPECT_THAT(load(edit(example(), "#listen = \"127.0.0.1", "listen = \"0.0.0.0")).error().message,
              HasSubstr("tls_certificate_file"));
}

TEST_F(SettingsTest, SpillingCannotBreakThePromiseOnTheBill) {
  EXPECT_EQ(load(edit(example(), "#spill_percent = 3", "spill_percent = 0.5")).value().planning.spill_share, 0.005);
  EXPECT_THAT(load(edit(example(), "#spill_percent = 3", "spill_percent = 20")).error().message,
              HasSubstr("spill_percent"));
  EXPECT_EQ(load(edit(example(), "#linger_ms = 600", "linger_ms = 50")).value().planning.linger, 50ms);
}

TEST_F(SettingsTest, CompressionIsChosenForEachChannelAndTheOldFlagKeepsItsMeaning) {
  using enum custody::Compression;
  const auto with = [this](const char* lines) { return load(edit(example(), "#compression = .*", lines)); };
  EXPECT_EQ(with("").value().batches.compression.usual, kMarkup);
  EXPECT_EQ(with("compression = true").value().batches.compression.usual, kFull);
  EXPECT_EQ(with("compression = false").value().batches.compression.usual, kNone);
  EXPECT_THAT(with("compression = 'zip'").error().message, HasSubstr(R"(must be "none" or "markup" or "full")"));
  EXPECT_THAT(with("compression_to = 'none'").error().message, HasSubstr("must be a table"));
  EXPECT_THAT(with("compression_to = {b = 1}").error().message, HasSubstr("batches.compression_to.b"));

  const custody::Options batches =
      with(
          "compression = 'markup'\n"
          "compression_to = {'b.eu' = 'full', '@pay' = false, 'c@pay' = 'full', 'd@' = 'none'}\n"
          "accepted_compression_from = {c = 'none'}")
          .value()
          .batches;
  const std::map<PeerChannel, custody::Compression> wanted{
      {{"b.eu"}, kFull}, {{"b.eu", "news"}, kFull}, {{"b.eu", "pay"}, kNone}, {{"c"}, kMarkup}, {{"c", "pay"}, kFull},
      {{"d"}, kNone},    {{"d", "news"}, kMarkup}};
  for (const auto& [to, compression] : wanted) EXPECT_EQ(batches.compression.of(to), compression) << to.label();
  EXPECT_EQ(batches.accepted_compression.of("c"), kNone);
  EXPECT_EQ(batches.accepted_compression.of("d"), kFull);
}

TEST_F(SettingsTest, NamesAreNeverForgottenBeforeTheirBytes) {
  const std::string month = edit(example(), "#retention_seconds = \\d+", "retention_seconds = 2592000");
  EXPECT_EQ(load(month).value().batches.name_retention, 30 * 24h);
  EXPECT_THAT(load(edit(month, "#name_retention", "name_retention")).error().message, HasSubstr("must not be less"));
}

size_t workers_of_hub(size_t peers, double mbps, size_t processors, bool is_member = false) {
  std::vector<network::Node> nodes;
  std::vector<network::Session> sessions;
  for (size_t bank = 0; bank <= peers; ++bank) {
    nodes.push_back({std::to_string(bank), network::NodeKind::kSite, "", "london", 10'000});
    if (bank > 0) sessions.push_back({NodeId{0}, static_cast<NodeId>(bank), mbps / static_cast<double>(peers), 0});
  }
  return default_workers({std::move(nodes), {}, std::move(sessions)}, NodeId{0}, processors, is_member);
}

TEST(DefaultWorkers, FollowTheRateAndThePeersWithinHalfOfTheProcessors) {
  EXPECT_EQ(workers_of_hub(0, 0, 32), 1);
  EXPECT_EQ(workers_of_hub(39, 2400, 32), 1);
  EXPECT_EQ(workers_of_hub(1, 10'000, 32), 1);
  EXPECT_EQ(workers_of_hub(39, 6000, 32), 4);
  EXPECT_EQ(workers_of_hub(300, 100, 32), 4);
  EXPECT_EQ(workers_of_hub(1000, 100, 32), 6);
  EXPECT_EQ(workers_of_hub(1000, 100, 4), 2);
  EXPECT_EQ(workers_of_hub(1000, 100, 1), 1);
  EXPECT_EQ(workers_of_hub(39, 2400, 32, true), 1);
  EXPECT_EQ(workers_of_hub(1000, 100, 32, true), 2);
}

TEST(DefaultWorkers, AreNotAddedForPeersThatSeldomSend) {
  EXPECT_EQ(workers_of_hub(170, 3.4, 32), 1);
  EXPECT_EQ(workers_of_hub(1000, 20, 32), 3);
}

}  // namespace
}  // namespace relaymesh::gateway
