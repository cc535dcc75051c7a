// Binary formats that need no state. What a decoder accepts must survive being encoded and decoded again.

#include "custody/messages.h"
#include "fuzz/fixture.h"
#include "fuzz/target.h"
#include "network/view_delta.h"
#include "node/messages.h"
#include "node/probe_order.h"
#include "planner/advice_codec.h"
#include "planner/billing.h"
#include "planner/certifier.h"
#include "planner/stripes.h"
#include "protocol/plans/layout.h"
#include "wire/link_state.h"
#include "wire/messages.h"
#include "wire/trace.h"

namespace relaymesh::fuzz {
namespace {

template <typename Decode, typename Encode>
void check_round_trip(ByteView input, Decode decode, Encode encode) {
  const auto value = decode(input);
  if (!value) return;
  const Bytes bytes = encode(*value);
  const auto again = decode(bytes);
  RM_CHECK(again && encode(*again) == bytes);
}

constexpr auto kEncode = [](const auto& value) -> Bytes { return encode(value); };

void run_frame(ByteView input) {
  (void)wire::summarise(input);
  check_round_trip(
      input, [](ByteView bytes) { return wire::parse_frame(Buffer::copy_of(bytes)); },
      [](const wire::ParsedFrame& frame) {
        return std::visit([](const auto& kind) { return copy_of(wire::join(wire::encode(kind)).view()); }, frame);
      });
}

void run_message(ByteView input) {
  check_round_trip(input, wire::parse_message, kEncode);
  check_round_trip(input, wire::parse_note, kEncode);
  check_round_trip(input, wire::parse_layer, kEncode);
  check_round_trip(input, wire::parse_watch, kEncode);
  check_round_trip(input, wire::parse_link_state, kEncode);
  check_round_trip(
      input, [](ByteView bytes) { return wire::parse_trace_query(bytes, 2); }, kEncode);
  (void)wire::parse_segment(Buffer::copy_of(input));
  check_round_trip(
      input, [](ByteView bytes) { return custody::decode_progress(bytes); }, kEncode);
  check_round_trip(input, custody::decode_question, kEncode);
  check_round_trip(input, custody::decode_head_answer, kEncode);
  check_round_trip(input, custody::decode_names_answer, kEncode);
}

std::vector<Bytes> message_seeds() {
  return {encode(wire::Message(wire::Hello{})),
          encode(wire::Message(wire::Sealed{.bytes = Bytes(20)})),
          encode(wire::Note(wire::Poll{{{kSender, NodeId{2}, kReceiver}}})),
          encode(wire::Note(wire::Ack{1, 2, 3, {{5, 9}}, {{}}, Bytes(3)})),
          encode(wire::Layer{.inner = encode(wire::Layer{})}),
          encode(wire::TraceQuery{{100, 50}, {0, 1}}),
          encode(custody::Question(custody::NamesQuestion{1, 2})),
          encode(custody::HeadAnswer{}),
          encode(custody::NamesAnswer{.labels = {{.id = "batch"}}, .heads = {{.seq = 1}}})};
}

/// A plan that the certifier passes is used as a gateway would use it.
void run_advice(ByteView input) {
  check_round_trip(input, planner::decode_advice, planner::encode_advice);
  check_round_trip(input, planner::decode_allocation, planner::encode_allocation);
  check_round_trip(input, node::decode_advice_message, kEncode);
  const network::Network& network = small_network();
  const network::Session& session = network.sessions().front();
  for (const planner::Advice& advice : planner::decode_advice(input).value_or(std::vector<planner::Advice>())) {
    for (const planner::Plan& plan : advice.plans) {
      if (!planner::certify(network, session, plan)) continue;
      RM_CHECK(planner::Tariff(network, plan).dollars(1000) > 0);
      const wire::SignedPlan laid{protocol::lay_out(network, session, plan, 100'000).plan};
      RM_CHECK(wire::parse_frame(wire::join(wire::encode(laid))));
    }
  }
}

std::vector<Bytes> advice_seeds() {
  std::vector<Bytes> seeds{encode(node::AdviceMessage{.advice = {small_advice()}}),
                           planner::encode_allocation({{{small_advice()}, {tl::unexpected(planner::Refusal{})}}})};
  for (const planner::Plan& plan : small_advice().plans) {
    planner::Advice advice = small_advice();
    advice.plans = {plan};
    seeds.push_back(planner::encode_advice({&advice, 1}));
  }
  return seeds;
}

void run_report(ByteView input) {
  check_round_trip(
      input, [](ByteView bytes) { return node::decode_status(bytes, small_network()); }, kEncode);
  check_round_trip(input, node::decode_ledger_page, kEncode);
  check_round_trip(input, node::decode_probe_order, kEncode);
  (void)node::open_report(node::ReportKind::kStatus, input);
}

std::vector<Bytes> report_seeds() {
  const Bytes status = encode(node::NodeStatus{
      .sessions = {{.backlog = {kReceiver}, .cut = {NodeId{2}}, .plan = small_advice().plans.front()}}});
  return {status, encode(node::LedgerPage{.lines = {{{kSender, NodeId{2}, 0.01, "oak"}, {5, 1}}}}),
          node::sign_report(node::ReportKind::kStatus, status, kSender, crypto::Identity({}))};
}

/// The input as if the operator had signed it, which anyone can do for a tool that only inspects it. It is a map
/// from its format on, less the signer and the signature.
Bytes signed_as_map(ByteView input) {
  const crypto::Identity key({});
  Reader in(input);
  const auto format = in.fixed<uint8_t>();
  const ByteView body = in.rest();
  const crypto::Digest root = crypto::sha256(format == 1 ? body : Reader(body).blob(body.size()));
  Writer out;
  out.raw(as_bytes("RMMAP")).fixed(format).raw(key.public_key());
  return out.raw(key.sign(format == 1 ? "relaymesh map" : "relaymesh map root", root)).raw(body).take();
}

void run_map(ByteView input) {
  (void)network::inspect_map(input);
  (void)network::apply_view_delta(input, input);
  const Result<network::Map> map = network::inspect_map(signed_as_map(input));
  if (!map) return;
  RM_CHECK(network::inspect_map(network::sign_map(*map, crypto::Identity({}))));
  for (const network::Session& session : map->network.sessions()) {
    const auto stripes = planner::plan_stripes(map->network, session);
    RM_CHECK(!stripes || planner::certify(map->network, session, *stripes));
  }
}

std::vector<Bytes> map_seeds() {
  const network::Map map{1, small_network(), std::vector(small_network().nodes().size(), network::Enrolment{"h:1"})};
  const Bytes whole = network::sign_map(map, crypto::Identity({}));
  constexpr size_t kEnvelopeBytes = 102;
  const Bytes format_1_of_one_node{1, 1, 1, 1, 'a', 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 0, 0, 0, 0};
  return {Writer().fixed(uint8_t{2}).raw(ByteView(whole).subspan(kEnvelopeBytes)).take(), format_1_of_one_node, whole};
}

}  // namespace

std::vector<Target> codec_targets() {
  return {{"frame", run_frame, honest_frames},
          {"message", run_message, message_seeds},
          {"advice", run_advice, advice_seeds},
          {"report", run_report, report_seeds},
          {"map", run_map, map_seeds, 10'000}};
}

}  // namespace relaymesh::fuzz
