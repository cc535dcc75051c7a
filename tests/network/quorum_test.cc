#include <gmock/gmock.h>

#include "admin/approval.h"
#include "admin/map_changes.h"
#include "base/random.h"
#include "network/session_entry.h"
#include "network/signed_map.h"
#include "network/view_delta.h"
#include "node/map_files.h"
#include "node/membership.h"
#include "node/operator_keys_file.h"
#include "support/enrolled_network.h"

namespace relaymesh::network {
namespace {

using ::testing::Contains;
using testing::fault_of;
using ::testing::HasSubstr;

/// A signer is a letter. The mesh starts with a alone, and has passed through three quorums by version 6.
struct QuorumTest : ::testing::Test, testing::EnrolledNetwork {
  static crypto::Identity person(char letter) { return crypto::Identity({static_cast<uint8_t>(letter)}); }
  static Quorum quorum(std::string_view letters, size_t threshold) {
    Quorum made{.threshold = threshold};
    for (const char letter : letters) made.keys.push_back(person(letter).public_key());
    return made;
  }
  static Bytes signed_by(const Map& map, std::string_view letters) {
    Bytes bytes = sign_map(map, person(letters[0]));
    for (const char letter : letters.substr(1)) bytes = countersign_map(bytes, crypto::Signer(person(letter))).value();
    return bytes;
  }
  static MapViews views(const Bytes& bytes) {
    return {std::make_shared<const Map>(inspect_map(bytes).value()), Buffer::copy_of(bytes)};
  }
  [[nodiscard]] Map after(const Bytes& previous, std::optional<Quorum> next = {}, uint64_t version = 0) const {
    const Map before = inspect_map(previous).value();
    Map made = map(version != 0 ? version : before.version + 1);
    made.lineage = before.lineage;
    made.entries = inherit_entries(before, made.network);
    if (next) made.lineage.handovers.push_back({made.version, *next});
    if (next && before.lineage.empty()) made.lineage.founders = quorum("a", 1);
    return made;
  }

  void trust(const Quorum& keys) const { std::ignore = write("operator.pub", node::to_text(OperatorKeys{keys})); }
  void start(const Bytes& bytes) {
    member.reset();
    settings.map_file = write("first.map", as_text(bytes));
    member = node::Membership::open(loop, settings, NodeKind::kRelay).value_or(nullptr);
  }
  /// The version in use afterwards.
  uint64_t offer(const Bytes& bytes) {
    std::ignore = write("first.map", as_text(bytes));
    member->reload();
    return member->map()->version;
  }

  const OperatorKeys first{quorum("a", 1)};
  const Bytes v1 = signed_by(map(1), "a");
  const Bytes v2 = signed_by(after(v1, quorum("abc", 2)), "ab");
  const Bytes v3 = signed_by(after(v2), "bc");
  const Bytes v4 = signed_by(after(v3, quorum("abd", 2)), "ab");
  const Bytes v5 = signed_by(after(v4, quorum("def", 2)), "bde");
  const Bytes v6 = signed_by(after(v5), "ef");
  io::EventLoop loop;
  node::NodeSettings settings = settings_of(kOak);
  std::unique_ptr<node::Membership> member;
};

TEST_F(QuorumTest, TooFewSignaturesAreRefusedAndNoKeyCountsTwice) {
  const OperatorKeys two{quorum("abc", 2)};
  EXPECT_TRUE(verify_map(signed_by(map(1), "ca"), two));
  EXPECT_THAT(fault_of(verify_map(v1, two)), HasSubstr("too few signatures: 1 of the 2"));
  EXPECT_THAT(fault_of(verify_map(signed_by(map(1), "ax"), two)), HasSubstr("not the operator's key"));
  EXPECT_THAT(fault_of(countersign_map(v1, crypto::Signer(person('a')))), HasSubstr("already signed"));
  Bytes doubled = signed_by(map(1), "ab");
  std::copy_n(doubled.begin() + 7, sizeof(Approval), doubled.begin() + 7 + sizeof(Approval));
  EXPECT_FALSE(verify_map(doubled, two));
}

TEST_F(QuorumTest, TheFileOfKeysIsReadStrictly) {
  const std::string a = to_hex(person('a').public_key()) + "  # Ann\r\n";
  const std::string b = to_hex(person('b').public_key()) + "\r\n";
  const auto read = [&](const std::string& text) { return node::read_operator_keys(write("keys", text)); };
  EXPECT_EQ(read("threshold 2\r\n" + a + b + a)->present, quorum("ab", 2));
  EXPECT_THAT(fault_of(read(a + a + "threshold 2")), HasSubstr("different keys is 1"));
  for (const char* line : {"threshold 0", "threshold", "threshold -1", "threshold 2x", "Threshold 2", "threshold 3",
                           "threshold 2\nthreshold 1", "until 4", "threshold 99999999999999999999999"}) {
    EXPECT_FALSE(read(a + b + line)) << line;
  }
}

TEST_F(QuorumTest, TheKeysOfAnyTimeLeadToTheNewestMapItsViewsAndItsDeltas) {
  const Buffer held = views(v5).joined(kOak);
  const Buffer delta = ViewDeltas(views(v5), views(v6)).of(kOak, view_name(held.view())).value();
  for (const Quorum& keys : {quorum("a", 1), quorum("xa", 1), quorum("abc", 2), quorum("abd", 2), quorum("def", 2)}) {
    EXPECT_EQ(fault_of(verify_map(v6, {keys})), "no error");
    EXPECT_TRUE(verify_map(views(v6).joined(kOutsider).view(), {keys}));
    EXPECT_TRUE(verify_map(apply_view_delta(held.view(), delta.view())->view(), {keys}));
  }
  for (const Quorum& keys : {quorum("x", 1), quorum("abc", 3), quorum("abx", 2)}) EXPECT_FALSE(verify_map(v6, {keys}));
}

TEST_F(QuorumTest, AHandoverNeedsBothQuorums) {
  const Map seizing = after(v3, quorum("cxy", 2));
  EXPECT_THAT(fault_of(verify_map(signed_by(seizing, "cxy"), first)), HasSubstr("the old quorum"));
  EXPECT_THAT(fault_of(verify_map(signed_by(seizing, "abc"), first)), HasSubstr("the new quorum"));
  EXPECT_FALSE(verify_map(signed_by(after(signed_by(seizing, "cxy")), "xy"), first));

  Map borrowed = after(v4);
  borrowed.lineage.handovers.back().quorum = quorum("abxy", 2);
  EXPECT_FALSE(verify_map(signed_by(borrowed, "xy"), first));
  Map of_another_mesh = after(v5);
  of_another_mesh.mesh = "live";
  EXPECT_FALSE(verify_map(signed_by(of_another_mesh, "ef"), first));
  EXPECT_FALSE(verify_map(signed_by(after(v1, quorum("axy", 2)), "ax"), {quorum("abc", 2)}));
}

TEST_F(QuorumTest, RefusesEveryChangedByteAndEveryCut) {
  const Buffer intact = views(v4).joined(kOak);
  for (size_t at = 0; at < intact.size(); ++at) {
    Bytes changed = to_bytes(intact.view());
    changed[at] ^= 1;
    EXPECT_FALSE(verify_map(changed, first)) << at;
    EXPECT_FALSE(verify_map(intact.view().first(at), first)) << at;
  }
}

TEST_F(QuorumTest, ARetiredKeyCountsOnlyForEarlierMaps) {
  EXPECT_THAT(fault_of(verify_map(signed_by(after(v4), "ac"), first)), HasSubstr("replaced after version 3"));
  const Map newest = verify_map(v6, first).value();
  const auto printed = node::read_operator_keys(write("keys", node::to_text(newest.lineage.as_keys()))).value();
  for (const OperatorKeys& keys : {keys_for_earlier_maps(newest), printed}) {
    for (const Bytes& earlier : {v1, v2, v3, v4, v5}) EXPECT_TRUE(verify_map(earlier, keys));
    EXPECT_FALSE(verify_map(signed_by(map(3), "a"), keys));
    EXPECT_FALSE(verify_map(signed_by(after(v3), "bc"), keys));
  }
}

TEST_F(QuorumTest, ANodeThatWasAwayFollowsEveryHandoverAndNeverGoesBack) {
  trust(first.present);
  start(v1);
  EXPECT_EQ(offer(v6), 6);
  for (const Bytes& old :
       {signed_by(map(9), "a"), signed_by(after(v3, {}, 9), "abc"), signed_by(after(v3, quorum("abx", 2), 9), "ab")}) {
    EXPECT_THAT(fault_of(node::accept_map(settings, member->map(), Buffer::copy_of(old))),
                HasSubstr("an older quorum"));
    EXPECT_EQ(offer(old), 6);
    start(old);
    EXPECT_EQ(member->map()->version, 6);
  }
}

TEST_F(QuorumTest, AHandoverThatOnlyANeighbourShowedBindsToo) {
  trust(first.present);
  start(v1);
  member->take_keys(kEast, views(v3).joined(kOutsider));
  const Bytes alone = signed_by(map(9), "a");
  member->take_keys(kEast, views(alone).joined(kOutsider));
  EXPECT_EQ(offer(alone), 1);
  EXPECT_EQ(member->keys_version(), 3);
  const Map forged = inspect_map(alone).value();
  EXPECT_FALSE(check_session_entry(*member->map(), session_entry(forged, forged.network.sessions()[0])));
}

TEST_F(QuorumTest, AHandoverThatANeighbourShowedOutlastsARestart) {
  trust(first.present);
  start(v1);
  member->take_keys(kEast, views(v3).joined(kOutsider));
  start(signed_by(map(9), "a"));
  EXPECT_EQ(member->map()->version, 1);
  EXPECT_EQ(member->keys_version(), 3);
  EXPECT_EQ(offer(v2), 2);
}

TEST_F(QuorumTest, NoEarlierMapUndoesAHandoverThatANeighbourShowed) {
  trust(first.present);
  start(v1);
  member->take_keys(kEast, views(signed_by(after(v1, quorum("bc", 2), 5), "abc")).joined(kOutsider));
  EXPECT_EQ(offer(signed_by(after(v1, quorum("x", 1)), "ax")), 1);
  EXPECT_EQ(member->keys_version(), 5);
}

TEST_F(QuorumTest, AFileOfKeysThatCannotBeReadUndoesNoHandover) {
  trust(first.present);
  start(v1);
  member->take_keys(kEast, views(v3).joined(kOutsider));
  std::ignore = write("operator.pub", "");
  member->reload();
  trust(first.present);
  EXPECT_EQ(offer(signed_by(map(9), "a")), 1);
}

TEST_F(QuorumTest, ARetiredKeyCannotStripTheHandoversFromTheMapInUse) {
  const Bytes whole = signed_by(after(v2), "ab");
  Map bare = after(v2);
  bare.lineage = {};
  const Bytes stripped = signed_by(bare, "a");
  ASSERT_EQ(inspect_map(stripped)->root, inspect_map(whole)->root);
  trust(first.present);
  start(whole);
  start(stripped);
  EXPECT_EQ(offer(signed_by(map(9), "a")), 3);
  const MapPtr outsiders =
      node::accept_map(settings, nullptr, views(whole).joined(kOutsider), settings.name).value().map;
  EXPECT_FALSE(node::accept_map(settings, outsiders, Buffer::copy_of(stripped)));
}

TEST_F(QuorumTest, ARetiredKeyCannotHandTheMapBackToItself) {
  Map seizing = after(v2, {}, 4);
  seizing.lineage.handovers.push_back({3, first.present, {}, {{person('a').public_key()}}});
  const Bytes forged = signed_by(seizing, "a");
  EXPECT_THAT(fault_of(verify_map(forged, first)), HasSubstr("forged"));
  EXPECT_FALSE(admin::Signatory{first.present}.check_vouched_for(inspect_map(forged).value()));
  trust(first.present);
  start(v2);
  EXPECT_EQ(offer(forged), 2);
}

TEST_F(QuorumTest, ThePresentFileStopsAReplacedKeyThoughItCoversTheFounders) {
  const Bytes with_deputy = signed_by(after(v1, quorum("ab", 1)), "a");
  const Bytes replaced = signed_by(after(with_deputy, quorum("ad", 1), 5), "a");
  const OperatorKeys present = keys_for_earlier_maps(verify_map(replaced, first).value());
  std::ignore = write("operator.pub", node::to_text(present));
  const auto role_takes = [&](const Bytes& map) { return node::accept_map(settings, nullptr, Buffer::copy_of(map)); };
  const Bytes in_its_time = signed_by(after(with_deputy), "b");
  const Bytes handed_on = signed_by(after(with_deputy, quorum("x", 1)), "bx");
  for (const Bytes& late : {signed_by(after(with_deputy, {}, 5), "b"), signed_by(after(handed_on, {}, 9), "x")}) {
    EXPECT_FALSE(verify_map(late, present));
    EXPECT_FALSE(role_takes(late));
    EXPECT_FALSE((admin::Signatory{first.present, present}.check_vouched_for(inspect_map(late).value())));
  }
  EXPECT_TRUE(verify_map(in_its_time, present));
  EXPECT_FALSE(role_takes(in_its_time));
  const Bytes brought_back = signed_by(after(signed_by(after(replaced, quorum("b", 1)), "db")), "b");
  EXPECT_TRUE(verify_map(brought_back, present));
  EXPECT_TRUE(role_takes(brought_back));
}

TEST_F(QuorumTest, ARoleCanCheckTheMapsFromBeforeAStartOverAndTakesNone) {
  std::ignore = write("operator.pub", node::to_text(OperatorKeys{quorum("x", 1), {{1, first.present}}}));
  const MapPtr held = node::accept_map(settings, nullptr, Buffer::copy_of(signed_by(map(2), "x"))).value().map;
  EXPECT_TRUE(verify_map(v1, keys_for_earlier_maps(*held)));
  EXPECT_FALSE(node::accept_map(settings, nullptr, Buffer::copy_of(v1)));
}

TEST_F(QuorumTest, UndoingAThiefsMapMovesNoNode) {
  const auto with = [&](const std::vector<Node>& nodes) {
    Map undone = map(2);
    undone.network = Network(nodes, undone.network.links(), undone.network.sessions());
    return check_takeover(map(2), undone);
  };
  std::vector<Node> nodes = map(2).network.nodes();
  nodes.back().name = "newcomer";
  EXPECT_TRUE(with(nodes));
  std::swap(nodes[index(kEast)], nodes[index(kWest)]);
  EXPECT_THAT(fault_of(with(nodes)), HasSubstr("in its place"));
}

TEST_F(QuorumTest, ANodeThatMissedAHandoverStartsOnItsOwnMapWithThePresentFile) {
  trust(first.present);
  start(v3);
  std::ignore = write("operator.pub", node::to_text(keys_for_earlier_maps(verify_map(v6, first).value())));
  start(v3);
  ASSERT_TRUE(member);
  EXPECT_TRUE(verify_map(v1, member->map()->operator_keys));
  EXPECT_EQ(offer(v4), 3);
  EXPECT_EQ(offer(v6), 6);
}

TEST_F(QuorumTest, ANodeThatMissedAHandoverKeepsTheKeysThatItWasShown) {
  trust(first.present);
  start(v2);
  member->take_keys(kEast, views(v3).joined(kOutsider));
  std::ignore = write("operator.pub", node::to_text(keys_for_earlier_maps(verify_map(v6, first).value())));
  start(v2);
  ASSERT_TRUE(member);
  EXPECT_EQ(member->keys_version(), 3);
}

TEST_F(QuorumTest, ANodeThatStartsOnAThiefsMapLetsANewKeyUndoIt) {
  trust(first.present);
  const Bytes thiefs = signed_by(map(5), "a");
  start(thiefs);
  std::ignore = write("operator.pub", node::to_text(OperatorKeys{quorum("x", 1), {{5, first.present}}}));
  start(thiefs);
  ASSERT_TRUE(member);
  EXPECT_EQ(offer(signed_by(map(2), "x")), 2);
}

/// Random chains of maps, judged by a model that knows only who really signed what.
struct QuorumModelTest : QuorumTest {
  struct People {
    std::string letters;
    size_t threshold = 1;

    [[nodiscard]] Quorum keys() const { return quorum(letters, threshold); }
    [[nodiscard]] size_t among(const std::string& others) const {
      return std::ranges::count_if(letters, [&](char letter) { return others.find(letter) != std::string::npos; });
    }
    [[nodiscard]] bool agree(const std::string& signers) const { return among(signers) >= threshold; }
  };
  struct Chain {
    Bytes newest;
    std::string signers = "a";
    std::vector<People> quorums{{"a"}};
    /// A number for each handover that was ever made.
    std::vector<int> handovers;
    bool is_unbroken = true;

    [[nodiscard]] bool convinces(const People& reader) const {
      // With no handover, a map names no quorum of its own.
      if (handovers.empty()) return reader.agree(signers);
      const auto is_trusted = [&](const People& one) {
        return one.threshold >= reader.threshold && one.among(reader.letters) == one.letters.size();
      };
      return is_unbroken && quorums.back().agree(signers) &&
             (reader.agree(signers) || std::ranges::any_of(quorums, is_trusted));
    }
    [[nodiscard]] bool leads_on_from(const Chain& held) const {
      return std::ranges::mismatch(held.handovers, handovers).in1 == held.handovers.end();
    }
  };

  std::string some_people(uint64_t in_ten) {
    std::string letters;
    while (letters.empty())
      std::ranges::copy_if(std::string("abcd"), std::back_inserter(letters),
                           [&](char) { return random.below(10) < in_ten; });
    return letters;
  }

  Chain extended(Chain chain, int version) {
    Map next = after(chain.newest, {}, version);
    if (!next.lineage.empty() && !chain.is_unbroken && random.below(2) == 0) {
      std::vector<Approval>& claimed = next.lineage.handovers.back().approvals;
      for (const crypto::PublicKey& key : quorum("abcd", 1).keys) {
        if (std::ranges::count(claimed, key, &Approval::key) == 0) claimed.push_back({key});
      }
    }
    chain.signers = some_people(7);
    if (random.below(3) != 0) {
      People heirs{some_people(4)};
      heirs.threshold = 1 + random.below(heirs.letters.size());
      chain.is_unbroken = chain.is_unbroken && chain.quorums.back().agree(chain.signers) && heirs.agree(chain.signers);
      chain.quorums.push_back(heirs);
      chain.handovers.push_back(version);
      next.lineage.founders = first.present;
      next.lineage.handovers.push_back({next.version, heirs.keys()});
    }
    chain.newest = signed_by(next, chain.signers);
    return chain;
  }

  Random random = Random::from_seed(1);
};

TEST_F(QuorumModelTest, ReadersOfEveryAgeTakeJustWhatEachQuorumInTurnHasSigned) {
  std::array<int, 2> verdicts{};
  for (int round = 0; round < 60; ++round) {
    std::vector<Chain> chains{{v1}};
    for (int version = 2; version < 9; ++version) {
      const Chain next = extended(random.below(3) == 0 ? chains[random.below(chains.size())] : chains.back(), version);
      std::vector<People> readers = next.quorums;
      readers.push_back({some_people(4)});
      for (const People& reader : readers) {
        SCOPED_TRACE(fmt::format("round {}, version {}, reader {}", round, version, reader.letters));
        const Result<Map> read = verify_map(next.newest, {reader.keys()});
        ASSERT_EQ(read.has_value(), next.convinces(reader)) << fault_of(read);
        const Chain& held = chains[random.below(chains.size())];
        if (!read || !held.convinces(reader)) continue;
        ASSERT_EQ(check_succession(inspect_map(held.newest).value(), *read).has_value(), next.leads_on_from(held));
        ++verdicts.at(next.leads_on_from(held) ? 1 : 0);
      }
      chains.push_back(next);
    }
  }
  EXPECT_THAT(verdicts, ::testing::Each(::testing::Gt(20)));
}

TEST_F(QuorumTest, NoChangeToTheFileLetsAnOldMapBePlayedAgain) {
  struct Case {
    Quorum before, after;
    std::string_view newer_by, older_by;
  };
  for (const Case& one :
       {Case{quorum("abc", 2), quorum("abd", 2), "ac", "ab"}, Case{quorum("ab", 1), quorum("a", 1), "b", "a"},
        Case{quorum("ab", 2), quorum("x", 1), "ab", "x"}, Case{quorum("a", 1), quorum("xy", 2), "a", "xy"}}) {
    member.reset();
    std::filesystem::remove_all(settings.data_dir);
    trust(one.before);
    start(signed_by(map(7), one.newer_by));
    trust(one.after);
    EXPECT_EQ(offer(signed_by(map(3), one.older_by)), 7);
    start(signed_by(map(3), one.older_by));
    EXPECT_FALSE(member);
    start(signed_by(map(8), one.older_by));
    EXPECT_TRUE(member);
  }
}

TEST_F(QuorumTest, AfterALostQuorumANewFileStartsOver) {
  trust(first.present);
  start(v6);
  const Bytes fresh = signed_by(map(7), "fx");
  EXPECT_EQ(offer(fresh), 6);
  trust(quorum("fxy", 2));
  EXPECT_EQ(offer(fresh), 7);
}

TEST_F(QuorumTest, OneKeyCannotGiveASessionTheUseOfARelay) {
  trust(quorum("abc", 2));
  start(signed_by(map(1), "ab"));
  const Map next = inspect_map(signed_by(map(2), "a")).value();
  const Bytes entry = session_entry(next, next.network.sessions()[0]);
  EXPECT_FALSE(check_session_entry(*member->map(), entry));
  member->take_keys(kEast, views(signed_by(map(2), "ab")).joined(kOutsider));
  EXPECT_TRUE(check_session_entry(*member->map(), entry));
}

TEST_F(QuorumTest, TheFirstSignerCanHideNothingFromTheSecond) {
  const Map previous = inspect_map(v3).value();
  const auto read = [](const Map& draft) { return inspect_map(signed_by(draft, "a")).value(); };
  EXPECT_EQ(fault_of(admin::check_follows_directly(previous, read(after(v3)))), "no error");
  Map draft = after(v3);
  draft.entries.accepted.push_back({1});
  EXPECT_THAT(fault_of(admin::check_follows_directly(previous, read(draft))), HasSubstr("forged"));
  draft = after(v3);
  draft.lineage.handovers.push_back({3, quorum("abx", 1), {}, previous.approvals});
  EXPECT_THAT(fault_of(admin::check_follows_directly(previous, read(draft))), HasSubstr("forged"));
  draft = after(v3);
  draft.enrolments[0].former_keys.push_back(stranger.public_key());
  EXPECT_THAT(admin::list_changes(previous, read(draft)), Contains(HasSubstr(to_hex(stranger.public_key()))));

  // The last relay's part gains an extension, which the whole map does not show, and the root is signed again.
  EXPECT_TRUE(check_nothing_is_hidden(v1));
  const std::vector<Buffer> pieces = views(v1).pieces(kFir);
  const Bytes part = Writer().raw(Reader(pieces[2].view()).blob(v1.size())).varint(99).text("x").take();
  Bytes root = to_bytes(Reader(pieces[0].view().subspan(102)).blob(v1.size()));
  std::ranges::copy(crypto::sha256(part), root.end() - 32);
  Writer forged;
  forged.raw(ByteView(v1).first(38)).raw(person('a').sign("relaymesh map root", crypto::sha256(root))).blob(root);
  forged.raw(ByteView(v1).first(v1.size() - pieces[2].size()).subspan(pieces[0].size())).blob(part);
  EXPECT_TRUE(verify_map(forged.view(), first));
  EXPECT_THAT(fault_of(check_nothing_is_hidden(forged.view())), HasSubstr("more than can be shown"));
}

}  // namespace
}  // namespace relaymesh::network
