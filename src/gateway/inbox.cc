#include <sstream>

#include "gateway/handlers.h"
#include "gateway/views.h"

namespace relaymesh::gateway {
namespace {

namespace json = boost::json;
using Code = custody::Refusal::Code;
using Positions = std::map<NodeId, uint64_t>;

/// From `PEER:SEQ,PEER:SEQ`.
custody::Outcome<Positions> parse_positions(const Call& call) {
  Positions positions;
  std::istringstream items{std::string(call.request().parameter("after").value_or(""))};
  for (std::string item; std::getline(items, item, ',');) {
    const size_t colon = item.rfind(':');
    const auto peer = call.gateway().map().network.find_node(io::percent_decode(item.substr(0, colon)).value_or(""));
    if (colon == std::string::npos || !peer) {
      return custody::refuse(Code::kInvalid, "after must be PEER:SEQ,PEER:SEQ and so on, with banks that the map has");
    }
    RM_ASSIGN(positions[*peer], parse_seq(item.substr(colon + 1), "each SEQ in after"));
  }
  return positions;
}

json::array new_batches(const Gateway& gateway, const Positions& positions) {
  json::array batches;
  const std::vector<NodeId> peers = gateway.stores().inbox_peers();
  for (const NodeId from : peers) {
    custody::Custody& custody = gateway.custody(from);
    const custody::InboxStats inbox = custody.inbox_stats(from);
    const uint64_t after = positions.contains(from) ? positions.at(from) : inbox.collected_seq;
    if (inbox.last_seq <= after) continue;
    // Each peer has its share of the page, so that a busy one hides no other.
    auto page = custody.list(from, after).value_or(std::vector<custody::BatchInfo>());
    page.resize(std::min(page.size(), 1 + (custody::kMaxPageBatches - 1) / peers.size()));
    for (const custody::BatchInfo& batch : page) {
      batches.emplace_back(batch_view(batch)).get_object()["from"] = gateway.name_of(from);
    }
  }
  return batches;
}

void poll_all(const Call& call, const Positions& positions, Instant deadline) {
  json::array batches = new_batches(call.gateway(), positions);
  custody::Waiters& waiters = call.api().inbox_polls;
  if (!batches.empty() || !waiters.may_wait(deadline)) return call.answer(200, {{"batches", std::move(batches)}});
  waiters.add(0, deadline, [=] { poll_all(call, positions, deadline); });
}

}  // namespace

void list_all_batches(const Call& call) {
  const auto wait = call.wait(0s);
  if (!wait) return call.refuse(wait.error());
  const auto positions = parse_positions(call);
  if (!positions) return call.refuse(positions.error());
  poll_all(call, *positions, call.gateway().runtime().now() + *wait);
}

void list_batches(const Call& call, NodeId from) {
  custody::Custody& custody = call.gateway().custody(from);
  const auto page = call.page<custody::BatchInfo>([&](uint64_t after) { return custody.list(from, after); },
                                                  [&](std::string_view id) { return custody.find_received(from, id); });
  if (!page) return call.refuse(page.error());

  json::array batches;
  for (const custody::BatchInfo& batch : *page) batches.push_back(batch_view(batch));
  const custody::InboxStats inbox = custody.inbox_stats(from);
  json::object answer{{"batches", std::move(batches)}, {"collected_through", inbox.collected_seq}};
  // It says "nothing newer", which an old disk cannot know. The page is still served, so that a full inbox can drain.
  if (!inbox.catching_up) answer["stored_through"] = inbox.last_seq;
  call.answer(200, std::move(answer));
}

void get_proof(const Call& call, NodeId from, const std::string& seq_text) {
  const auto receipt = parse_seq(seq_text, "the sequence number in the path").and_then([&](uint64_t seq) {
    return call.gateway().custody(from).proof(from, seq);
  });
  receipt ? call.answer_with(*receipt) : call.refuse(receipt.error());
}

void mark_collected(const Call& request, NodeId from) {
  request.read_object([from](const Call& call, const json::object& body) {
    const json::value* given = body.if_contains("through");
    json::error_code error;
    const auto through = given != nullptr ? given->to_number<uint64_t>(error) : 0;
    if (given == nullptr || error || body.size() != 1) {
      return call.refuse_as_invalid(R"(the body must be {"through": SEQ})");
    }
    call.note(fmt::format("through {}", through));
    call.gateway().custody(from).collect(from, through, [call](const custody::Outcome<void>& done) {
      done ? call.answer_no_content() : call.refuse(done.error());
    });
  });
}

}  // namespace relaymesh::gateway
