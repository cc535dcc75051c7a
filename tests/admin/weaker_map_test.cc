#include <gmock/gmock.h>

#include <boost/algorithm/string.hpp>
#include <fstream>
#include <regex>

#include "base/files.h"
#include "cli/map_signing.h"
#include "cli/run.h"
#include "network/signed_map.h"
#include "node/key_file.h"
#include "support/enrolled_network.h"

namespace relaymesh::admin {
namespace {

using ::testing::AllOf;
using ::testing::HasSubstr;
using ::testing::Not;

/// `map sign` and `map countersign` on two banks and five relays, of which the first two are one carrier's.
class WeakerMap : public ::testing::Test, protected testing::EnrolledNetwork {
 protected:
  struct Answer {
    int status = 0;
    std::string said;
  };

  void SetUp() override {
    for (const char* bank : {"a", "b"}) enrol(bank, "site,,,1000,");
    for (const auto& [name, rest] : {std::pair("r1", "Trans-Net,paris,1000,eu"),
                                     {"r2", "Trans-Net,rome,1000,eu"},
                                     {"r3", "elm,paris,1000,eu"},
                                     {"r4", "fir,bonn,1000,eu"},
                                     {"r5", "yew,ohio,1000,"}}) {
      add_relay(name, rest);
    }
    for (const std::string signer : {"ann", "ben", "cas"}) {
      public_keys_[signer] = relaymesh({"key", "new", path(signer)}).said.substr(0, 64);
      quorum_ += public_keys_[signer] + "\n";
    }
    take();
  }

  void enrol(const std::string& name, std::string_view rest) {
    public_keys_[name] = to_hex(crypto::Identity::generate(random).public_key());
    nodes_ += fmt::format("{},{}\n", name, rest);
    enrolments_ += fmt::format("{0},{0}.example:7000,{1},active\n", name, public_keys_[name]);
  }
  void add_relay(const std::string& name, const std::string& rest) {
    enrol(name, "relay," + rest);
    links_ += fmt::format("a,{0},0.01,100,1\n{0},b,0.01,100,1\nb,{0},0.01,100,1\n{0},a,0.01,100,1\n", name);
  }
  /// In every file.
  void edit(const std::string& from, const std::string& to) {
    ASSERT_THAT(nodes_ + links_ + sessions_ + enrolments_, HasSubstr(from));
    for (std::string* file : {&nodes_, &links_, &sessions_, &enrolments_}) boost::replace_all(*file, from, to);
  }

  [[nodiscard]] std::string path(const std::string& name) const { return folder.path() / name; }
  static Answer relaymesh(std::vector<std::string> words) {
    words.insert(words.begin(), "relaymesh");
    std::vector<char*> argv(words.size());
    std::ranges::transform(words, argv.begin(), [](std::string& word) { return word.data(); });
    ::testing::internal::CaptureStdout();
    ::testing::internal::CaptureStderr();
    const int status = cli::run(static_cast<int>(argv.size()), argv.data());
    const std::string printed = ::testing::internal::GetCapturedStdout();
    return {status, printed + ::testing::internal::GetCapturedStderr()};
  }
  Answer sign_next(std::vector<std::string> words = {}) {
    std::ofstream(path("nodes.csv")) << "id,kind,carrier,region,capacity_mbps,tags\n" << nodes_;
    std::ofstream(path("links.csv")) << "from,to,price_per_gb,capacity_mbps,latency_ms\n" << links_;
    std::ofstream(path("sessions.csv")) << "from,to,mbps,z,unit,surplus,only,avoid\n" << sessions_;
    std::ofstream(path("enrolments.csv")) << "id,address,public_keys,state\n" << enrolments_;
    std::filesystem::remove(path("next"));
    words.insert(words.begin(), {"map", "sign", folder.path(), "--key", path("ann"), "-o", path("next")});
    if (std::filesystem::exists(path("map"))) words.insert(words.end(), {"--previous", path("map")});
    return relaymesh(std::move(words));
  }
  Answer countersign(const std::string& signer, std::vector<std::string> words = {}) {
    words.insert(words.begin(), {"map", "countersign", path("next"), "--key", path(signer), "--yes"});
    return relaymesh(std::move(words));
  }
  /// Signs with no leave, and makes that the map in use.
  std::string take() {
    const Answer answer = sign_next();
    EXPECT_EQ(answer.status, 0) << answer.said;
    EXPECT_THAT(answer.said, Not(HasSubstr("WEAKE")));
    if (answer.status == 0) std::filesystem::rename(path("next"), path("map"));
    return answer.said;
  }
  /// The first list of a signing that stops.
  std::string weaker(const std::vector<std::string>& words = {}) {
    const Answer answer = sign_next(words);
    EXPECT_EQ(answer.status, 1);
    EXPECT_THAT(answer.said, HasSubstr("add --accept-weaker"));
    EXPECT_FALSE(std::filesystem::exists(path("next")));
    const size_t start = answer.said.find("\n\n");
    std::string first = answer.said.substr(start, answer.said.find("\n\n", start + 1) - start);
    EXPECT_THAT(first, HasSubstr("WEAKER PROTECTION")) << answer.said;
    return first;
  }
  void resign(const std::string& name, const std::function<void(network::Map&)>& change) {
    network::Map map = cli::inspect_map_file(path(name)).value();
    change(map);
    const Bytes bytes = network::sign_map(map, node::open_signers(path("ann")).value().back(), {}).value();
    ASSERT_TRUE(replace_file(path(name), bytes));
  }
  void move_to_a_quorum() {
    ASSERT_EQ(sign_next({"--hand-over-to", write("two.pub", quorum_ + "threshold 2\n")}).status, 0);
    ASSERT_EQ(countersign("ben").status, 0);
    std::filesystem::rename(path("next"), path("map"));
  }

  std::string nodes_;
  std::string links_;
  std::string enrolments_;
  std::string sessions_ = "a,b,10,1,carrier,full,eu,\nb,a,10,2,relay,full,,region:ohio\n";
  std::map<std::string, std::string> public_keys_;
  std::string quorum_;
};

TEST_F(WeakerMap, ALoweredZComesFirstBehindAnyNumberOfNewRelays) {
  for (int relay = 0; relay < 50; ++relay) add_relay(fmt::format("new{}", relay), "ash,bonn,1000,eu");
  edit("b,a,10,2", "b,a,10,1");
  EXPECT_THAT(weaker(), HasSubstr("session b>a: z 2 -> 1"));
  const Answer accepted = sign_next({"--accept-weaker"});
  EXPECT_EQ(accepted.status, 0);
  EXPECT_THAT(accepted.said, AllOf(HasSubstr("z 2 -> 1"), HasSubstr("carrier ash: 200 links added, 50 relays added")));
  EXPECT_LT(std::ranges::count(accepted.said, '\n'), 30);
  EXPECT_THAT(sign_next({"--accept-weaker", "--all"}).said, HasSubstr("relay new49 joins"));
}

TEST_F(WeakerMap, NoWeakerSessionIsLeftOutOfALongList) {
  for (int bank = 0; bank < 60; ++bank) {
    enrol(fmt::format("c{}", bank), "site,,,1000,");
    links_ += fmt::format("c{0},r1,0.01,100,1\nc{0},r3,0.01,100,1\n", bank);
    sessions_ += fmt::format("c{},b,0.5,1,,,,\n", bank);
  }
  take();
  edit("0.5,1,", "0.5,0,");
  const std::string listed = weaker();
  for (int bank = 0; bank < 60; ++bank) EXPECT_THAT(listed, HasSubstr(fmt::format("c{}>b: z 1 -> 0", bank)));
}

TEST_F(WeakerMap, EachWeakerTermOrRelabelledRelayStopsTheSigning) {
  for (const auto& [from, to, shown] : std::vector<std::array<std::string, 3>>{
           {"1,carrier", "1,relay", "a>b: unit carrier -> relay"},
           {"1,carrier", "2,relay", "a>b: unit carrier -> relay"},
           {"relay,full", "relay,standby", "b>a: surplus full -> standby"},
           {"full,eu", "full,", "a>b: only [eu] -> []"},
           {"full,eu", "full,eu carrier:yew", "session a>b may use relays that the policy ruled out: r5"},
           {"region:ohio", "region:rome", "session b>a may use relays that the policy ruled out: r5"},
           {"ohio,1000,", "ohio,1000,eu", "session a>b may use relays that the policy ruled out: r5"},
           {"r2,relay,Trans-Net", "r2,relay,ash", "one carrier becomes 'Trans-Net' and 'ash', by r2"},
           {"r2,relay,Trans-Net", "r2,relay,elm", "one carrier becomes 'Trans-Net' and 'elm', by r2"},
           {"relay,Trans-Net", "relay,", "one carrier becomes r1 alone and r2 alone"},
       }) {
    const auto kept = std::tuple(nodes_, sessions_);
    edit(from, to);
    EXPECT_THAT(weaker(), HasSubstr(shown));
    std::tie(nodes_, sessions_) = kept;
  }
}

TEST_F(WeakerMap, ANewIdHidesNoRelabelledRelay) {
  edit("r5,", "r6,");
  edit("ohio,1000,", "ohio,1000,eu");
  EXPECT_THAT(weaker(), HasSubstr("ruled out: r6"));
}

TEST_F(WeakerMap, StrongerOrEqualProtectionNeedsNoLeave) {
  edit("a,b,10,1", "a,b,20,2");
  edit("Trans-Net", "Transit");
  edit(",eu", ",europe");
  EXPECT_THAT(take(), HasSubstr("z 1 -> 2"));
  add_relay("r6", "ash,bonn,1000,europe");
  edit("relay,fir", "relay,elm");
  edit("r3,", "r7,");
  take();
}

TEST_F(WeakerMap, AKeyThatWasWithdrawnStopsTheSigningOnItsReturn) {
  const std::string fresh = to_hex(stranger.public_key());
  edit(public_keys_["a"], public_keys_["a"] + " " + fresh);
  EXPECT_THAT(take(), HasSubstr("Changes to read:\n  bank a: key " + fresh + " is added"));
  edit(public_keys_["a"] + " ", "");
  edit(public_keys_["r5"] + ",active", public_keys_["r5"] + ",revoked");
  take();
  edit(fresh, fresh + " " + public_keys_["a"]);
  edit(",revoked", ",active");
  EXPECT_THAT(weaker(), AllOf(HasSubstr("bank a: key " + public_keys_["a"] + " was withdrawn, and is BACK"),
                              HasSubstr("relay r5: key " + public_keys_["r5"] + " was withdrawn, and is BACK")));
  edit("r5,", "r6,");
  EXPECT_THAT(weaker(), HasSubstr("relay r6: key " + public_keys_["r5"] + " is added, and was REVOKED as r5's"));
}

TEST_F(WeakerMap, ANewIdHidesNoRetiredKey) {
  const std::string lost = public_keys_["r5"];
  const std::string fresh = to_hex(stranger.public_key());
  edit(lost, lost + " " + fresh);
  take();
  edit(lost + " ", "");
  take();
  edit("r5,", "r6,");
  edit(fresh, lost);
  EXPECT_THAT(weaker(), HasSubstr("relay r6: key " + lost + " is added, and was r5's"));
  edit(lost, fresh);
  take();
}

TEST_F(WeakerMap, ANodeThatLeftReturnsWithoutLeaveOnlyWithTheKeysThatItHeldThen) {
  for (const std::string name : {"c", "r6"}) {
    const auto before = std::tuple(nodes_, enrolments_);
    enrol(name, name == "c" ? "site,,,1000," : "relay,ash,bonn,1000,");
    const std::string lost = public_keys_[name];
    const std::string kept = to_hex(crypto::Identity::generate(random).public_key());
    edit(lost, fmt::format("{} {}", kept, lost));
    take();
    edit(" " + lost, "");
    take();
    const auto enrolled = std::tuple(nodes_, enrolments_);
    std::tie(nodes_, enrolments_) = before;
    take();
    std::tie(nodes_, enrolments_) = enrolled;
    edit(kept, fmt::format("{} {}", kept, lost));
    EXPECT_THAT(weaker(), AllOf(HasSubstr(lost + " was withdrawn, and is BACK"), Not(HasSubstr(kept))));
    edit(" " + lost, "");
    take();
  }
}

TEST_F(WeakerMap, ASignersKeyThatWasReplacedStopsTheSigningOnItsReturn) {
  move_to_a_quorum();
  const std::string others = boost::replace_all_copy(quorum_, public_keys_["cas"], to_hex(stranger.public_key()));
  ASSERT_EQ(sign_next({"--hand-over-to", write("next.pub", others + "threshold 2\n")}).status, 0);
  ASSERT_EQ(countersign("ben").status, 0);
  std::filesystem::rename(path("next"), path("map"));
  const std::string back = public_keys_["cas"] + " was retired, and is BACK";
  EXPECT_THAT(weaker({"--hand-over-to", path("two.pub")}), HasSubstr(back));
  EXPECT_THAT(weaker({"--start-over", "--operator-key", path("two.pub")}), HasSubstr(back));
  ASSERT_EQ(sign_next({"--hand-over-to", path("two.pub"), "--accept-weaker"}).status, 0);
  EXPECT_THAT(countersign("ben").said, AllOf(HasSubstr(back), HasSubstr("add --accept-weaker")));
}

TEST_F(WeakerMap, StartingOverWithFewerSignersStopsTheSigning) {
  move_to_a_quorum();
  const std::string alone = write("one.pub", public_keys_["ann"] + "\n");
  EXPECT_THAT(weaker({"--start-over", "--operator-key", alone}), HasSubstr("2 of 3 keys must sign -> 1 of 1"));
  EXPECT_THAT(weaker({"--start-over", "--hand-over-to", alone, "--operator-key", path("two.pub")}),
              HasSubstr("2 of 3 keys must sign -> 1 of 1"));
}

TEST_F(WeakerMap, SoDoesStartingOverFromTheQuorumThatFoundedTheMesh) {
  const std::string founders = quorum_ + "threshold 2\n";
  std::filesystem::remove(path("map"));
  ASSERT_EQ(sign_next({"--operator-key", write("two.pub", founders)}).status, 0);
  ASSERT_EQ(countersign("ben", {"--operator-key", path("two.pub")}).status, 0);
  std::filesystem::rename(path("next"), path("map"));
  const std::string alone = write("one.pub", public_keys_["ann"] + "\nuntil 1\n" + founders);
  EXPECT_THAT(weaker({"--start-over", "--operator-key", alone}), HasSubstr("2 of 3 keys must sign -> 1 of 1"));
  ASSERT_THAT(sign_next({"--start-over", "--operator-key", alone, "--accept-weaker"}).said, HasSubstr("STARTS OVER"));
  std::filesystem::rename(path("next"), path("map"));
  EXPECT_THAT(sign_next({"--operator-key", alone}).said, HasSubstr("would make 0 changes"));
}

TEST_F(WeakerMap, ASessionThatReturnsIsHeldToTheTermsThatItLastHad) {
  edit("a,b,10,1,carrier,full,eu,\n", "");
  take();
  take();
  const std::string others = sessions_;
  for (const auto& [row, change] : {std::pair("a,b,10,0,carrier,full,eu,\n", "z 1 -> 0"),
                                    {"a,b,10,1,relay,full,eu,\n", "unit carrier -> relay"},
                                    {"a,b,10,1,carrier,standby,eu,\n", "surplus full -> standby"},
                                    {"a,b,10,1,carrier,full,,\n", "may use relays that the policy ruled out: r5"}}) {
    sessions_ = others + row;
    EXPECT_THAT(weaker(), AllOf(HasSubstr("session a>b"), HasSubstr(change)));
  }
  sessions_ = others + "a,b,10,1,carrier,full,eu,\n";
  EXPECT_THAT(take(), HasSubstr("Changes to read:\n  session a>b is added: 10 Mbit/s, z=1. It returns"));
}

TEST_F(WeakerMap, ASessionThatReturnsUnderItsBanksNewIdIsHeldToItsLastTerms) {
  edit("a,b,10,1,carrier,full,eu,\n", "");
  take();
  for (std::string* file : {&nodes_, &links_, &sessions_, &enrolments_})
    *file = std::regex_replace(*file, std::regex("(^|[\\n,])a,"), "$1second,");
  take();
  sessions_ += "second,b,10,0,carrier,full,eu,\n";
  EXPECT_THAT(weaker(), HasSubstr("session second>b: z 1 -> 0"));
}

TEST_F(WeakerMap, AReturnStopsTheSigningWhileItsLastTermsAreNotKnown) {
  const std::string first = path("first");
  std::filesystem::copy(path("map"), first);
  edit("a,b,10,1,carrier,full,eu,\n", "");
  take();
  // As release 0.5.0 signed it.
  resign("map", [](network::Map& map) { map.tombstones.front().terms.reset(); });
  sessions_ += "a,b,10,1,carrier,full,eu,\n";
  EXPECT_THAT(weaker(), HasSubstr("session a>b returns, and its last terms are not known"));
  std::filesystem::create_directory(path("ends"));
  std::filesystem::copy(first, path("ends/1.map"));
  EXPECT_THAT(take(), HasSubstr("session a>b: its tombstone gets its last terms"));
}

TEST_F(WeakerMap, ACosignerSeesATombstoneThatMisstatesItsSessionsTerms) {
  move_to_a_quorum();
  edit("a,b,10,1,carrier,full,eu,\n", "");
  ASSERT_EQ(sign_next().status, 0);
  resign("next", [](network::Map& map) { map.tombstones.front().terms->z = 0; });
  const Answer answer = countersign("ben", {"--previous", path("map")});
  EXPECT_EQ(answer.status, 1);
  EXPECT_THAT(answer.said, HasSubstr("WEAKER PROTECTION:\n  session a>b: its tombstone misstates its last terms"));
}

TEST_F(WeakerMap, ABankThatTakesANewIdIsHeldToTheTermsOfItsOldOne) {
  const auto rename = [&](const std::string& from, const std::string& to) {
    for (std::string* file : {&nodes_, &links_, &sessions_, &enrolments_})
      *file = std::regex_replace(*file, std::regex("(^|[\\n,])" + from + ","), "$1" + to + ",");
  };
  rename("a", "second");
  EXPECT_THAT(take(), HasSubstr("session second>b is added"));
  rename("second", "third");
  edit("third,b,10,1", "third,b,10,0");
  edit("region:ohio", "");
  EXPECT_THAT(weaker(), AllOf(HasSubstr("session third>b: z 1 -> 0"), HasSubstr("b>third may use relays")));
}

TEST_F(WeakerMap, ACommitWithNoVolumeToSpendItIsWarnedOf) {
  EXPECT_THAT(take(), Not(HasSubstr("gb_per_month")));
  std::ofstream(path("contracts.csv")) << "carrier,commit_dollars_per_month\nelm,100\n";
  EXPECT_THAT(take(), HasSubstr("gb_per_month is not given for 2 of the sessions"));
}

TEST_F(WeakerMap, EachCosignerMustAcceptItToo) {
  move_to_a_quorum();
  edit("b,a,10,2", "b,a,10,0");
  ASSERT_EQ(sign_next({"--accept-weaker"}).status, 0);
  const Bytes draft = read_file(path("next"), network::kMaxSignedMapBytes).value();
  const Answer refused = countersign("cas");
  EXPECT_EQ(refused.status, 1);
  EXPECT_THAT(refused.said,
              AllOf(HasSubstr("WEAKER PROTECTION:\n  session b>a: z 2 -> 0"), HasSubstr("--accept-weaker")));
  EXPECT_EQ(read_file(path("next"), network::kMaxSignedMapBytes).value(), draft);
  EXPECT_EQ(countersign("cas", {"--accept-weaker"}).status, 0);
}

TEST_F(WeakerMap, ALowerThresholdStopsTheSigning) {
  move_to_a_quorum();
  EXPECT_THAT(weaker({"--hand-over-to", write("one.pub", quorum_)}), HasSubstr("2 of 3 keys must sign -> 1 of 3"));
}

TEST_F(WeakerMap, ASignedMapWithTwoSpellingsOfACarrierOpensAndCanBeMended) {
  network::Map old = network::inspect_map(read_file(path("map"), network::kMaxSignedMapBytes).value()).value();
  std::vector<network::Node> nodes = old.network.nodes();
  nodes[3].carrier = "Trans\u2013Net";
  old.network = network::Network(nodes, old.network.links(), old.network.sessions());
  ASSERT_TRUE(replace_file(path("map"), sign(old).view()));
  EXPECT_EQ(relaymesh({"map", "export", path("map"), path("copy")}).status, 0);
  EXPECT_THAT(relaymesh({"plan", path("copy")}).said, HasSubstr("line 5: carrier is 'Trans\u2013Net'"));
  const Answer mended = sign_next({"--operator-key", write("old.pub", to_hex(operator_key.public_key()))});
  EXPECT_EQ(mended.status, 0) << mended.said;
}

}  // namespace
}  // namespace relaymesh::admin
