#include <gmock/gmock.h>

#include "base/codec.h"
#include "wire/fields.h"
#include "wire/link_state.h"
#include "wire/messages.h"
#include "wire/trace.h"

namespace relaymesh::wire {
namespace {

const Route kRoute{NodeId{1}, NodeId{300}, NodeId{2}};

Bytes bytes_of(const Frame& frame) { return to_bytes(join(frame).view()); }

std::optional<Bytes> frame_again(ByteView bytes) {
  const auto parsed = parse_frame(Buffer::copy_of(bytes));
  if (!parsed) return std::nullopt;
  return std::visit([](const auto& frame) { return bytes_of(encode(frame)); }, *parsed);
}

template <typename Parse>
auto again(Parse parse) {
  return [parse](ByteView bytes) -> std::optional<Bytes> {
    const auto parsed = parse(bytes);
    return parsed ? std::optional(encode(*parsed)) : std::nullopt;
  };
}

/// `open_bytes` is the size of a last field that runs to the end, and so may have any length.
template <typename Again>
void expect_exact(Again parse_and_encode, Bytes bytes, std::optional<size_t> open_bytes = std::nullopt) {
  EXPECT_EQ(parse_and_encode(bytes), bytes);
  for (size_t size = 0; size < bytes.size() - open_bytes.value_or(0); ++size)
    EXPECT_EQ(parse_and_encode(ByteView(bytes).first(size)), std::nullopt) << "cut to " << size;
  bytes.push_back(0);
  EXPECT_EQ(parse_and_encode(bytes).has_value(), open_bytes.has_value());
}

SignedPlan a_plan() {
  return {
      {{1}, {2}, {7, 1'800'000'000}, 60s, {3, 4}, 3, true, kRoute, {{0, 1, 4, 200}, {1, 2, 5, 9}}}, {7}, {{1}, {2}}};
}

SymbolsFrame some_symbols(coding::Geometry geometry = {3, 200}) {
  const auto filled = [](size_t size, uint8_t value) { return Buffer::copy_of(Bytes(size, value)); };
  return {kMarkShort,
          PlanId{9},
          300,
          {70'000, geometry, 6, true, 1234},
          {geometry, 2, 5, filled(2 * size_t{geometry.source_symbols}, 1), filled(10 * coding::kTagBytes, 2),
           filled(2 * size_t{geometry.symbol_bytes}, 3)}};
}

Envelope an_envelope(Cargo cargo = Cargo::kMessage) {
  return {cargo, kRoute, {{5, 6}, 1000}, {{1}, {2}}, Bytes(10, 4)};
}

TEST(Frames, ComeBackAsTheyWereAndAreRefusedWhenCutShort) {
  expect_exact(frame_again, bytes_of(encode(a_plan())));
  expect_exact(frame_again, bytes_of(encode(PlanWanted{PlanId{77}})));
  expect_exact(frame_again, bytes_of(encode(some_symbols())));
  expect_exact(frame_again, bytes_of(encode(Claims{3, {{NodeId{1}, 300}, {NodeId{300}, 1}}})));
  for (const Cargo cargo : {Cargo::kMessage, Cargo::kTrace, Cargo{200}})
    expect_exact(frame_again, bytes_of(encode(an_envelope(cargo))), 10);
  expect_exact(frame_again, bytes_of(encode(TraceReply{NodeId{3}, {{5, 6}, 1000}, Bytes(6, 1)})));
}

TEST(Frames, HaveTheDocumentedLayout) {
  EXPECT_THAT(
      bytes_of(encode(Envelope{Cargo::kTrace, {NodeId{1}, NodeId{258}}, {{5, 6}, 300}, {{9}}, {42}})),
      ::testing::ElementsAre(4, 1, 2, 1, 0, 2, 1, 5, 0, 0, 0, 6, 0, 0, 0, 0xac, 2, 0, 1, 9, 0, 0, 0, 0, 0, 0, 0, 42));
}

TEST(Frames, OfALaterKindAreToldFromMalformedOnes) {
  Bytes bytes = bytes_of(encode(PlanWanted{}));
  EXPECT_FALSE(is_of_unknown_kind(bytes));
  for (const uint8_t first : {0, 0x22, 0x42, 0xff}) {
    bytes[0] = first;
    EXPECT_FALSE(frame_again(bytes));
    EXPECT_EQ(is_of_unknown_kind(bytes), first != 0);
  }
}

TEST(Frames, KeepTheFieldsThatTheyDoNotKnowUnderWhatAuthenticatesThem) {
  const Bytes later{9, 2, 0xab, 0xcd};
  SignedPlan plan = a_plan();
  plan.plan.extensions = later;
  expect_exact(frame_again, bytes_of(encode(plan)));
  EXPECT_NE(hash_of(plan.plan), hash_of(a_plan().plan));

  SymbolsFrame symbols = some_symbols();
  symbols.marks = 0xff;
  symbols.generation.extensions = later;
  expect_exact(frame_again, bytes_of(encode(symbols)));
  EXPECT_NE(tagged_bytes(symbols.generation), tagged_bytes(some_symbols().generation));

  Envelope envelope = an_envelope();
  envelope.extensions = later;
  expect_exact(frame_again, bytes_of(encode(envelope)), 10);
  EXPECT_NE(authenticated_bytes(envelope, 0), authenticated_bytes(an_envelope(), 0));

  const Layer layer{.extensions = later};
  expect_exact(again(parse_layer), encode(layer), 0);
  EXPECT_NE(authenticated_bytes({}, layer), authenticated_bytes({}, Layer{}));
}

TEST(Frames, SkipFieldsThatAreForOneLink) {
  for (const Frame& frame : {encode(a_plan()), encode(PlanWanted{}), encode(some_symbols()), encode(TraceReply{})}) {
    Bytes bytes = bytes_of(frame);
    bytes.insert(bytes.end(), {9, 1, 0xab});
    EXPECT_EQ(frame_again(bytes), bytes_of(frame));
  }
}

TEST(Frames, PlansPastALimitAreRefused) {
  for (const auto& spoil : std::initializer_list<void (*)(Plan&)>{
           [](Plan& plan) { plan.source_symbols = 0; },
           [](Plan& plan) { plan.source_symbols = coding::kMaxSourceSymbols + 1; },
           [](Plan& plan) { plan.vertices.resize(kMaxVertices + 1); },
           [](Plan& plan) {
             plan.edges.resize(kMaxEdges + 1, {0, 1, 1});
           },
           [](Plan& plan) {
             plan.edges[0] = {1, 1, 1};
           },
           [](Plan& plan) {
             plan.edges[0] = {1, 3, 1};
           },
           [](Plan& plan) { plan.edges[0].symbols = 0; },
           [](Plan& plan) { plan.lifetime = kPlanLifetime + 1s; },
           [](Plan& plan) { plan.extensions = {1}; },
           [](Plan& plan) { plan.edges[0].wait_ms = kMaxWait / 1ms + 1; },
       }) {
    SignedPlan spoilt = a_plan();
    spoil(spoilt.plan);
    EXPECT_FALSE(frame_again(bytes_of(encode(spoilt))));
  }
}

TEST(Frames, SymbolsAndEnvelopesPastALimitAreRefused) {
  for (const coding::Geometry geometry : {coding::Geometry{0, 10}, {3, 0}, {129, 10}, {1, 262'145}, {128, 40'000}})
    EXPECT_FALSE(frame_again(bytes_of(encode(some_symbols(geometry)))));
  for (const size_t macs : {0, 3}) {
    Envelope envelope = an_envelope();
    envelope.macs.resize(macs);
    EXPECT_FALSE(frame_again(bytes_of(encode(envelope))));
  }
  Envelope large = an_envelope();
  large.body.resize(kMaxControlBytes + 1);
  EXPECT_FALSE(frame_again(bytes_of(encode(large))));
}

TEST(Frames, AMarkCanBeRaisedInPlaceAndTheHeadSummarised) {
  Frame frame = encode(some_symbols());
  add_mark(frame, kMarkCongested);
  EXPECT_EQ(std::get<SymbolsFrame>(parse_frame(join(frame)).value()).marks, kMarkShort | kMarkCongested);
  EXPECT_EQ(summarise(frame.head).value().generation, some_symbols().generation);
  EXPECT_FALSE(summarise(encode(a_plan()).head));
}

TEST(Messages, ComeBackAsTheyWereAndAreRefusedWhenCutShort) {
  const Incarnation who{0x1122334455667788};
  for (const Message& message :
       std::vector<Message>{Hello{who, {1}, {2}}, Welcome{who, {3}, {4}}, Wake{who, 99}, Displaced{who, {5}},
                            Welcome{who, {3}, {4}, who, {{6}}}, Sealed{true, 7, 300, Bytes(20, 1)},
                            Confirm{{who}, {false, 7, 1, Bytes(20, 1)}}}) {
    expect_exact(again(parse_message), encode(message));
  }
}

TEST(Messages, OfALaterReleaseAreSkippedButWhatIsSignedIsKept) {
  EXPECT_TRUE(std::holds_alternative<Unknown>(parse_message(Bytes(20, 99)).value()));
  EXPECT_TRUE(std::holds_alternative<Unknown>(parse_note(Bytes(20, 99)).value()));
  const auto extended = [](const Bytes& bytes) { return Writer().raw(bytes).varint(99).text("new").take(); };
  const Bytes ack = encode(Note(Ack{1000, 5000}));
  EXPECT_EQ(again(parse_note)(extended(ack)), ack);
  const Bytes hello = extended(encode(Message(Hello{})));
  EXPECT_EQ(again(parse_message)(hello), hello);
}

TEST(Notes, ComeBackAsTheyWereAndAreRefusedWhenCutShort) {
  expect_exact(again(parse_note), encode(Note(Poll{{kRoute, kRoute}})));
  Ack ack{1000, 5000, 3, {{6000, 7000}, {9000, 9001}}, {{PlanId{4}, 200, true}}, {}, 70'000, 2};
  expect_exact(again(parse_note), encode(Note(ack)));
  ack.status = Bytes(4, 9);
  ack.clock = WallTime(1'800'000'000s);
  ack.aborted = "why";
  ack.partials = {{PlanId{4}, 200, 3}, {PlanId{5}, 0, 127}};
  Bytes extended = encode(Note(ack));
  EXPECT_EQ(again(parse_note)(extended), extended);
  extended.pop_back();
  EXPECT_FALSE(parse_note(extended));
  expect_exact(again(parse_note), encode(Note(Question{300, Bytes(3, 1)})));
  expect_exact(again(parse_note), encode(Note(Answer{300, Bytes(3, 1)})));
  ack.troubles.resize(kMaxTroubles + 1);
  EXPECT_FALSE(parse_note(encode(Note(ack))));
}

TEST(Notes, SayWhenOneRouteMayServeAndWhichInputsWereSound) {
  const auto through = [](const auto& note) {
    return std::get<std::decay_t<decltype(note)>>(parse_note(encode(Note(note))).value());
  };
  EXPECT_EQ(through(Poll{{kRoute}}).alone_after, std::nullopt);
  EXPECT_EQ(through(Poll{.alone_after = 3s}).alone_after, 3s);
  const Ack ack = through(Ack{.troubles = {{PlanId{4}, 1, false, 0}, {PlanId{4}, 2, true, 0b101}}, .alone = true});
  EXPECT_TRUE(ack.alone && !ack.cut_off);
  EXPECT_EQ(ack.needed_resends, std::nullopt);
  EXPECT_EQ(through(Ack{.troubles = ack.troubles, .needed_resends = 0}).needed_resends, 0U);
  EXPECT_EQ(ack.troubles.at(1).sound_inputs, 0b101U);
}

TEST(Traces, ComeBackAsTheyWereAndAreRefusedWhenCutShort) {
  const auto query_again = again([](ByteView bytes) { return parse_trace_query(bytes, 2); });
  expect_exact(query_again, encode(TraceQuery{{300, 40}}));
  Bytes named = encode(TraceQuery{{300, 40}, {0, 511}, PlanId{8}, 70'000});
  EXPECT_EQ(query_again(named), named);
  named.pop_back();
  EXPECT_FALSE(query_again(named));

  Layer layer{{Input::kCorrupt, 255, 3, Output::kDown, 255, 3, true, NextLink::kSilent, UINT32_MAX}, {1}};
  EXPECT_LE(encode(layer).size(), kMaxLayerBytes);
  layer.inner = Bytes(5, 2);
  expect_exact(again(parse_layer), encode(layer), 5);
}

TEST(Traces, AReportSaysThatItsLinkIsCatchingUpInAnExtension) {
  const Layer layer = layer_of({.held_ms = UINT32_MAX, .next_is_catching_up = true}, {});
  EXPECT_EQ(layer.extensions, (Bytes{2, 0}));
  EXPECT_LE(encode(layer).size(), kMaxLayerBytes);
  EXPECT_TRUE(parse_layer(encode(layer)).value().report.next_is_catching_up);
  EXPECT_TRUE(layer_of({}, {}).extensions.empty());
}

TEST(Traces, AReportKeepsItsMacThoughItHasAnExtensionThatIsSkipped) {
  Writer extensions;
  write_extension(extensions, 1, [](Writer&) {});
  const Layer layer{.report = {.next = NextLink::kOverdue, .held_ms = UINT32_MAX}, .extensions = extensions.take()};
  EXPECT_LE(encode(layer).size(), kMaxLayerBytes);
  const Layer read = parse_layer(encode(layer)).value();
  EXPECT_EQ(read.report.next, NextLink::kOverdue);
  EXPECT_EQ(authenticated_bytes({}, read), authenticated_bytes({}, layer));
}

TEST(LinkStates, ComeBackAsTheyWereAndAreRefusedWhenCutShortOrOutOfOrder) {
  expect_exact(again(parse_watch), encode(Watch{70'000, true, {kRoute, kRoute}}));
  SignedLinkState news{{{{5, 6}, 7}, true, {NodeId{1}, NodeId{300}}, {{NodeId{2}, 250}}, {9, 1, 0xab}}, {3}, 70'000};
  expect_exact(again(parse_link_state), encode(news));
  SignedLinkState topped_up = news;
  topped_up.top_ups_serial = 300;
  topped_up.top_ups = {{NodeId{4}, NodeId{300}, 2, 70'000}};
  EXPECT_EQ(parse_link_state(encode(topped_up))->top_ups.at(0).bytes, 70'000U);
  EXPECT_EQ(again(parse_link_state)(encode(topped_up)), encode(topped_up));
  std::ranges::reverse(news.state.down);
  EXPECT_FALSE(parse_link_state(encode(news)));
}

TEST(Segments, HoldTheirBytesAndNoMorePaddingThanAGenerationNeeds) {
  const auto parse = [](size_t bytes_after_header) {
    Bytes plain = encode_segment_header({1'000'000, 1'000'300});
    plain.resize(plain.size() + bytes_after_header);
    return parse_segment(Buffer::copy_of(plain));
  };
  EXPECT_FALSE(parse(299));
  EXPECT_EQ(parse(300).value().offset, 1'000'000U);
  EXPECT_EQ(parse(300 + coding::kMaxSourceSymbols - 1).value().bytes.size(), 300U);
  EXPECT_FALSE(parse(300 + coding::kMaxSourceSymbols));
  EXPECT_FALSE(parse(300).value().fills_in);
}

TEST(Segments, ThatFillInAGenerationNameIt) {
  Bytes plain = encode_fill_in_header(PlanId{9}, 70'000, 300);
  plain.resize(plain.size() + 301);
  const Segment segment = parse_segment(Buffer::copy_of(plain)).value();
  EXPECT_EQ(segment.fills_in, std::pair(PlanId{9}, uint64_t{70'000}));
  EXPECT_EQ(segment.bytes.size(), 300U);
}

}  // namespace
}  // namespace relaymesh::wire
