#include <gmock/gmock.h>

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
  return {{{1}, {2}, 1'800'000'000, 5000, 3, true, kRoute, {{0, 1, 4, 200}, {1, 2, 5, 9}}}, {7}, {{1}, {2}}};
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

Envelope an_envelope(bool trace = false) { return {trace, kRoute, {5, 1000}, {{1}, {2}}, Bytes(10, 4)}; }

TEST(Frames, ComeBackAsTheyWereAndAreRefusedWhenCutShort) {
  expect_exact(frame_again, bytes_of(encode(a_plan())));
  expect_exact(frame_again, bytes_of(encode(PlanWanted{PlanId{77}})));
  expect_exact(frame_again, bytes_of(encode(some_symbols())));
  for (const bool trace : {false, true}) expect_exact(frame_again, bytes_of(encode(an_envelope(trace))), 10);
  expect_exact(frame_again, bytes_of(encode(TraceReply{NodeId{3}, {5, 1000}, Bytes(6, 1)})), 6);
}

TEST(Frames, HaveTheDocumentedLayout) {
  EXPECT_THAT(bytes_of(encode(Envelope{false, {NodeId{1}, NodeId{258}}, {5, 300}, {{9}}, {42}})),
              ::testing::ElementsAre(0x34, 2, 1, 0, 2, 1, 5, 0, 0, 0, 0xac, 2, 1, 9, 0, 0, 0, 0, 0, 0, 0, 42));
}

TEST(Frames, OfAnotherVersionOrKindAreRefused) {
  Bytes bytes = bytes_of(encode(PlanWanted{}));
  for (const uint8_t first : {0x22, 0x42, 0x30, 0x37}) {
    bytes[0] = first;
    EXPECT_FALSE(frame_again(bytes));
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
       std::vector<Message>{Hello{who, {1}, {2}}, Welcome{who, {3}, {4}}, Wake{who, 99}, Displaced{who}}) {
    expect_exact(again(parse_message), encode(message));
  }
  expect_exact(again(parse_message), encode(Message(Sealed{true, 7, 300, Bytes(20, 1)})), 20);
  EXPECT_FALSE(parse_message(Bytes(20, 5)));
}

TEST(Notes, ComeBackAsTheyWereAndAreRefusedWhenCutShort) {
  expect_exact(again(parse_note), encode(Note(Poll{{kRoute, kRoute}})));
  Ack ack{1000, 5000, 3, {{6000, 7000}, {9000, 9001}}, {{PlanId{4}, 200, true}}, {}, 70'000, 2};
  expect_exact(again(parse_note), encode(Note(ack)));
  ack.status = Bytes(4, 9);
  expect_exact(again(parse_note), encode(Note(ack)), 4);
  expect_exact(again(parse_note), encode(Note(Question{300, Bytes(3, 1)})), 3);
  expect_exact(again(parse_note), encode(Note(Answer{300, Bytes(3, 1)})), 3);
  ack.troubles.resize(kMaxTroubles + 1);
  EXPECT_FALSE(parse_note(encode(Note(ack))));
}

TEST(Traces, ComeBackAsTheyWereAndAreRefusedWhenCutShort) {
  const auto query_again = again([](ByteView bytes) { return parse_trace_query(bytes, 2); });
  expect_exact(query_again, encode(TraceQuery{{300, 40}}));
  Bytes named = encode(TraceQuery{{300, 40}, {0, 511}, PlanId{8}, 70'000});
  EXPECT_EQ(query_again(named), named);
  named.pop_back();
  EXPECT_FALSE(query_again(named));

  Layer layer{{Input::kCorrupt, 255, 3, Output::kDown, 255, 3, true, true, UINT32_MAX}, {1}};
  EXPECT_LE(encode(layer).size(), kMaxLayerBytes);
  layer.inner = Bytes(5, 2);
  expect_exact(again(parse_layer), encode(layer), 5);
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
}

}  // namespace
}  // namespace relaymesh::wire
