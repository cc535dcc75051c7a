#include "network/signed_map.h"

#include <gmock/gmock.h>

#include "network/session_entry.h"
#include "support/enrolled_network.h"

namespace relaymesh::network {
namespace {

using testing::fault_of;
using ::testing::HasSubstr;

/// Written by 0.2.0: version 2, after bank c left and relay s was revoked.
constexpr std::string_view kMapOfFormat1 =
    "524d4d415001f6aa11fe4dfe9ac10c9c3f2d0afe9c1b2a3da0af96d0429f59d0f256e0b75dc56b27caf546d5ee62a7f0f40cc57d31af7844"
    "77abac02ac3f1c2ad81f536ba564663aa85abc746dcb03727d55a68f1cd88148ca8ef69043deeb950e321297380602050161000001780000"
    "00000000244001620000017800000000000024400163000001780000000000002440017201036f616b017800000000000024400173010365"
    "6c6d01780000000000002440020003000000000000d03f0000000000001440000000000000f03f0301000000000000e03f00000000000014"
    "40000000000000f03f01000100000000000000400000000503683a31017fbf29e684435d0d5fb503bf7eadf213782355692eeacc5e873ca3"
    "52484547db000003683a3201bbcfb254c5613df8c05705afd4750eb0b7b38463ef957981e37f06f91d911c5b0000000001cba5bd8c17b29d"
    "4b9d108c1e1d1adf8c395e45255a45a01381c2324f8b7c0fea0003683a340105352108cf1dbcf42a9505c1d9de54cd18d881113b4030773c"
    "a79c26a650e0c5000003683a350001a00067f0e1549b35f5f67f08fd16a8db56f43f40ab83464de6ae5e537416c3da00";

bool holds(ByteView bytes, ByteView part) { return as_text(bytes).find(as_text(part)) != std::string_view::npos; }
bool holds(const Buffer& bytes, double number) { return holds(bytes.view(), Writer().real(number).view()); }

struct SignedMapTest : ::testing::Test, testing::EnrolledNetwork {
  [[nodiscard]] Result<Map> verify(ByteView bytes) const {
    return verify_map(bytes, OperatorKeys::only(operator_key.public_key()));
  }

  [[nodiscard]] Buffer view(const Map& whole, NodeId node) const {
    const Buffer bytes = sign(whole);
    return MapViews(std::make_shared<const Map>(verify(bytes.view()).value()), bytes).joined(node);
  }

  [[nodiscard]] Map with(std::vector<Link> links, std::vector<Session> sessions) const {
    Map changed = map(1);
    changed.network = Network(changed.network.nodes(), std::move(links), std::move(sessions));
    return changed;
  }
};

TEST_F(SignedMapTest, KeepsEveryField) {
  Map original =
      with({{kEast, kOak, 0.25, 50, 3.5}}, {{kWest, kEast, 2.5, 2, FailureUnit::kCarrier, Surplus::kStandby}});
  original.enrolments[2] = {"[::1]:9", {key(kOak).public_key(), stranger.public_key()}, {key(kElm).public_key()}, true};
  original.enrolments[0].closing = true;
  original.enrolments[0].revocations = {{stranger.public_key(), 1, WallTime(5s)}};
  original.enrolments[1].parting_keys = {stranger.public_key()};
  std::tie(original.mesh, original.signed_at, original.wire_version) = std::tuple("live", WallTime(9s), 7);
  std::vector<Node> nodes = original.network.nodes();
  nodes[2].tags = {"eu"};
  std::vector<Session> sessions = original.network.sessions();
  sessions[0].closing = true;
  sessions[0].policy = {{"eu"}, {"carrier:elm"}};
  original.network = Network(nodes, original.network.links(), sessions, {{"oak", 40}});
  const Result<Map> read = verify(sign(original).view());
  ASSERT_TRUE(read) << fault_of(read);
  EXPECT_EQ(sign_map(*read, operator_key), sign_map(original, operator_key));
  EXPECT_EQ(read->network.links()[0].latency_ms, 3.5);
  EXPECT_EQ(read->network.sessions()[0].surplus, Surplus::kStandby);
  EXPECT_EQ(read->enrolment(kOak).former_keys, original.enrolments[2].former_keys);
  EXPECT_TRUE(read->enrolment(kOak).draining);
  EXPECT_EQ(read->network.nodes(), nodes);
  EXPECT_EQ(read->network.sessions(), sessions);
  EXPECT_EQ(read->network.contracts().at(0).commit_dollars_per_month, 40);
  EXPECT_TRUE(read->enrolment(kEast).closing);
  EXPECT_EQ(read->enrolment(kEast).revocations.at(0).time, WallTime(5s));
  EXPECT_EQ(read->enrolment(kWest).parting_keys, original.enrolments[1].parting_keys);
  EXPECT_EQ(std::tuple(read->mesh, read->signed_at, read->wire_version), std::tuple("live", WallTime(9s), 7));
}

TEST_F(SignedMapTest, OpensFormat1) {
  const Map old = inspect_map(from_hex(kMapOfFormat1).value()).value();
  EXPECT_EQ(old.version, 2);
  EXPECT_EQ(old.network.links().at(1).price_per_gb, 0.5);
  EXPECT_EQ(old.network.sessions().at(0).mbps, 2);
  EXPECT_EQ(old.enrolments.at(2).parting_keys.size(), 1);
  const Enrolment& revoked = old.enrolments.at(4);
  EXPECT_EQ(revoked.standing(revoked.former_keys.at(0)), KeyStanding::kRevoked);

  // A gateway that is still on it keeps sending through relays that have only their views of the next.
  Map next = old;
  next.version = 3;
  next.entries = inherit_entries(old, next.network);
  EXPECT_TRUE(
      check_session_entry(verify(view(next, NodeId{3}).view()).value(), session_entry(old, old.network.sessions()[0])));
}

TEST_F(SignedMapTest, AViewShowsOnlyWhatItsNodeNeeds) {
  constexpr double kPrice = 0.0123;
  constexpr double kRate = 45.6;
  Map whole = map(1, kPrice);
  std::vector<Node> nodes = whole.network.nodes();
  nodes[index(kFir)].kind = NodeKind::kSite;
  whole.network = Network(nodes, whole.network.links(), {{kEast, kWest, kRate}, {kFir, kEast, 7}}, {{"oak", 99.5}});
  const Map read = verify(sign(whole).view()).value();

  for (const NodeId node : {kOak, kFir, kWest, kOutsider}) {
    const Buffer bytes = view(whole, node);
    const Map seen = verify(bytes.view()).value();
    EXPECT_EQ(seen.view_of, node);
    EXPECT_EQ(seen.root, read.root);
    EXPECT_EQ(advice_digest(seen), advice_digest(read));
    EXPECT_EQ(seen.enrolment(kElm).keys, whole.enrolment(kElm).keys);
    const bool is_bank = node == kFir || node == kWest;
    EXPECT_EQ(holds(bytes, kPrice), is_bank);
    EXPECT_EQ(holds(bytes, kRate), node == kWest);
    EXPECT_FALSE(holds(bytes, 99.5));
    EXPECT_EQ(seen.network.links().size(), is_bank ? 6 : (node == kOak ? 2 : 0));
    EXPECT_EQ(seen.network.sessions().size(), is_bank ? 1 : 0);
  }
}

TEST_F(SignedMapTest, NoHashInAViewCanBeRecomputedFromAGuess) {
  const Buffer own = view(map(1), kOutsider);
  const Bytes guessed = sign_map(map(1), stranger);
  const size_t hashes_end = own.size() - 3;
  for (size_t part = 1; part <= 7; ++part) {
    EXPECT_FALSE(holds(guessed, own.view().subspan(hashes_end - 32 * part, 32))) << part;
  }
  EXPECT_NE(advice_digest(inspect_map(own.view()).value()), advice_digest(inspect_map(guessed).value()));
}

TEST_F(SignedMapTest, ARelayChecksASessionsEntryAcrossVersions) {
  std::vector<Map> wholes;
  std::vector<Map> relays;
  for (const double mbps : {8, 8, 4, 4, 0}) {
    Map next =
        with(map(1).network.links(), mbps > 0 ? std::vector<Session>{{kEast, kWest, mbps, 1}} : std::vector<Session>());
    next.version = wholes.size() + 1;
    if (!wholes.empty()) next.entries = inherit_entries(wholes.back(), next.network);
    wholes.push_back(verify(sign(next).view()).value());
    relays.push_back(verify(view(next, kOak).view()).value());
  }
  const auto entry = [&](size_t place) { return session_entry(wholes[place], wholes[place].network.sessions()[0]); };
  const auto rates = [&](const Bytes& bytes) {
    std::vector<double> seen;
    seen.reserve(relays.size());
    for (const Map& relay : relays) seen.push_back(check_session_entry(relay, bytes).value_or(Session()).mbps);
    return seen;
  };
  EXPECT_EQ(entry(0), entry(1));
  EXPECT_THAT(rates(entry(0)), ::testing::ElementsAre(8, 8, 8, 0, 0));
  EXPECT_THAT(rates(entry(2)), ::testing::ElementsAre(4, 4, 4, 4, 0));

  for (size_t at = 0; at < entry(2).size(); ++at) {
    Bytes changed = entry(2);
    changed[at] ^= 1;
    EXPECT_THAT(rates(changed), ::testing::Each(0)) << at;
  }
  const Session& session = wholes[0].network.sessions()[0];
  EXPECT_THAT(rates(session_entry(map(9), session)), ::testing::Each(0));
  EXPECT_THAT(rates(session_entry(inspect_map(sign_map(map(9), stranger)).value(), session)), ::testing::Each(0));
}

TEST_F(SignedMapTest, RefusesEveryChangedByteAndEveryCut) {
  for (const Buffer& intact : {sign(map(1)), view(map(1), kEast), view(map(1), kOak)}) {
    for (size_t at = 0; at < intact.size(); ++at) {
      Bytes changed = to_bytes(intact.view());
      changed[at] ^= 1;
      EXPECT_FALSE(verify(changed)) << at;
      EXPECT_FALSE(verify(intact.view().first(at))) << at;
    }
  }
}

TEST_F(SignedMapTest, RefusesAnotherSignerAndAnotherFormat) {
  EXPECT_THAT(fault_of(verify(sign_map(map(1), stranger))), HasSubstr("not the operator's key"));
  Bytes later = sign_map(map(1), operator_key);
  later[5] = 4;
  EXPECT_THAT(fault_of(verify(later)), HasSubstr("format 4"));
}

TEST_F(SignedMapTest, RefusesNonsenseEvenFromTheOperator) {
  for (const Map& bad : {with({{kEast, kOak}, {kEast, kOak}}, {}), with({{kOak, kOak}}, {}),
                         with({{kEast, kOak, -1}}, {}), with({}, {{kEast, kOak}})}) {
    EXPECT_THAT(fault_of(verify(sign(bad).view())), HasSubstr("malformed"));
  }
}

TEST_F(SignedMapTest, OnlyANewerMapWithTheSameIdsMayFollow) {
  EXPECT_TRUE(check_succession(map(2), map(5)));
  EXPECT_THAT(fault_of(check_succession(map(2), map(2))), HasSubstr("stale"));
  EXPECT_THAT(fault_of(check_succession(map(2), map(1))), HasSubstr("stale"));
  Map swapped = map(3);
  std::vector<Node> nodes = swapped.network.nodes();
  std::swap(nodes[2], nodes[3]);
  swapped.network = Network(nodes, {}, {});
  EXPECT_THAT(fault_of(check_succession(map(2), swapped)), HasSubstr("oak-1"));
}

TEST_F(SignedMapTest, PlanningIgnoresKeysAndAddressesButNotPricesOrDraining) {
  Map rotated = map(2);
  rotated.enrolments[2] = {"elsewhere:1", {stranger.public_key()}};
  EXPECT_EQ(planning_digest(rotated), planning_digest(map(1)));
  EXPECT_NE(planning_digest(map(1, 0.02)), planning_digest(map(1)));
  rotated.enrolments[2].draining = true;
  EXPECT_NE(planning_digest(rotated), planning_digest(map(1)));
}

}  // namespace
}  // namespace relaymesh::network
