#include <sstream>

#include "gateway/api/collector_lease.h"
#include "gateway/api/handlers.h"
#include "gateway/api/views.h"

namespace relaymesh::gateway {
namespace {

namespace json = boost::json;
using Code = custody::Refusal::Code;
using Positions = std::map<ChannelId, uint64_t>;

/// Those that a request about all peers asks for.
std::vector<ChannelId> inboxes_of(const Call& call) {
  const std::string wanted = channel_of(call.request());
  std::vector<ChannelId> inboxes;
  for (const NodeId from : call.gateway().stores().inbox_peers()) {
    if (wanted.empty() || wanted == kEveryChannel) inboxes.emplace_back(from);
    for (const std::string& name : call.gateway().custody(from).named_channels(from, custody::Side::kInbox)) {
      if (wanted == name || wanted == kEveryChannel) inboxes.emplace_back(from, name);
    }
  }
  return inboxes;
}

/// From `PEER:SEQ,PEER@CHANNEL:SEQ`. A peer alone means the request's channel, or with every channel the unnamed one.
custody::Outcome<Positions> parse_positions(const Call& call) {
  const network::Network& network = call.gateway().map().network;
  const std::string wanted = channel_of(call.request());
  Positions positions;
  std::istringstream items{std::string(call.request().parameter("after").value_or(""))};
  for (std::string item; std::getline(items, item, ',');) {
    const size_t colon = item.rfind(':');
    const std::string label = io::percent_decode(item.substr(0, colon)).value_or("");
    const PeerChannel named = network.find_node(label) ? PeerChannel(label, wanted == kEveryChannel ? "" : wanted)
                                                       : PeerChannel::from_label(label);
    const auto peer = network.find_node(named.peer);
    if (colon != std::string::npos && !peer && call.gateway().awaits_map()) return tl::unexpected(old_map_refusal());
    if (colon == std::string::npos || !peer) {
      return custody::refuse(Code::kInvalid, "after must be PEER:SEQ,PEER:SEQ and so on, with banks that the map has");
    }
    RM_ASSIGN(positions[ChannelId(*peer, named.channel)], parse_seq(item.substr(colon + 1), "each SEQ in after"));
  }
  return positions;
}

std::optional<custody::Refusal> doubt_of_departed(const Call& call, const Positions& positions) {
  const Gateway& gateway = call.gateway();
  const std::string wanted = channel_of(call.request());
  for (const ChannelId& from : gateway.stores().inboxes_left_in_doubt()) {
    const bool is_left_out = positions.contains(from) && positions.at(from) >= custody::kMaxSeq;
    if (is_left_out || (wanted != kEveryChannel && wanted != from.name)) continue;
    return custody::Refusal{Code::kCatchingUp, gateway.custody(from).inbox_stats(from).problem};
  }
  return std::nullopt;
}

/// A disk from before an inbox began knows nothing of it, once its session has left the map.
std::optional<custody::Refusal> doubt_of_unknown(const Call& call, const std::vector<ChannelId>& inboxes,
                                                 const Positions& positions) {
  const std::string wanted = channel_of(call.request());
  for (const auto& [from, after] : positions) {
    const bool is_asked_for = after < custody::kMaxSeq && (wanted == kEveryChannel || wanted == from.name);
    if (!is_asked_for || std::ranges::count(inboxes, from) > 0) continue;
    // This run has compared it with its sender, and then seen it leave.
    if (!call.gateway().custody(from).inbox_stats(from).catching_up) continue;
    return custody::Refusal{Code::kCatchingUp, fmt::format("the map has no session from {}, so this gateway cannot "
                                                           "learn whether it ever had batches. Take it out of after",
                                                           call.gateway().names_of(from).label())};
  }
  return std::nullopt;
}

/// It is refused if there are none, and an inbox cannot be sure of that.
custody::Outcome<std::vector<InboxReport::Batch>> new_batches(const Call& call, const std::vector<ChannelId>& inboxes,
                                                              const Positions& positions) {
  const Gateway& gateway = call.gateway();
  std::vector<InboxReport::Batch> batches;
  std::optional<custody::Refusal> doubt;
  if (!call.accepts_stale()) {
    doubt = doubt_of_departed(call, positions);
    if (!doubt && gateway.is_lone()) doubt = doubt_of_unknown(call, inboxes, positions);
  }
  // A group's answer is gathered from its members, and judged there.
  if (gateway.group() == nullptr && !gateway.knows_all_sessions()) doubt = old_map_refusal();
  for (const ChannelId& from : inboxes) {
    custody::Custody& custody = gateway.custody(from);
    const custody::InboxStats inbox = custody.inbox_stats(from);
    const uint64_t after = positions.contains(from) ? positions.at(from) : inbox.collected_seq;
    // No batch can have such a number.
    if (after >= custody::kMaxSeq) continue;
    if (inbox.last_seq <= after && !gateway.receives_from(from) && !positions.contains(from)) continue;
    // An old disk, or a machine that has been replaced, has batches as uncollected that the bank has dealt with.
    if (!positions.contains(from) && inbox.awaited_seq > after) {
      doubt = {
          Code::kCatchingUp,
          fmt::format(
              "this disk may be an old one, and this bank may have collected the batches from {} through {} since. "
              "Check that this bank has had them, and collect them again",
              gateway.names_of(from).label(), inbox.awaited_seq)};
      continue;
    }
    const auto list = [&](const custody::Cursor&) { return custody.list(from, after); };
    auto listed = positions.contains(from) ? list({}) : custody.collection(from).and_then(list);
    if (!listed) {
      doubt = listed.error();
      continue;
    }
    // Each inbox has its share of the page, so that a busy one hides no other.
    std::vector<custody::BatchInfo>& page = *listed;
    page.resize(std::min(page.size(), 1 + (custody::kMaxPageBatches - 1) / inboxes.size()));
    for (custody::BatchInfo& batch : page) batches.push_back({gateway.name_of(from.peer), std::move(batch), from.name});
  }
  if (batches.empty() && doubt) return tl::unexpected(*doubt);
  return batches;
}

void poll_all(const Call& call, const Positions& positions, const custody::Deadline& deadline) {
  if (call.gateway().transport() == nullptr) return call.refuse_as_displaced();
  const std::vector<ChannelId> inboxes = inboxes_of(call);
  auto batches = new_batches(call, inboxes, positions);
  custody::Waiters& waiters = call.api().inbox_polls;
  if ((!batches || batches->empty()) && waiters.may_wait(deadline)) {
    return waiters.add(0, deadline, [=] { poll_all(call, positions, deadline); });
  }
  if (!batches) return call.refuse(batches.error());
  InboxReport report{std::move(*batches)};
  std::vector<Session> denied;
  for (const ChannelId& from : inboxes) {
    // Its disk may be an old one, and there is nobody left to ask.
    if (!call.gateway().receives_from(from) && call.gateway().custody(from).inbox_stats(from).catching_up) {
      report.unconfirmed.push_back(call.gateway().names_of(from).label());
      continue;
    }
    report.peers.push_back(call.gateway().names_of(from).label());
    const bool is_left_out = positions.contains(from) && positions.at(from) >= custody::kMaxSeq;
    if (report.batches.empty() && !is_left_out) denied.push_back(session_from(from));
  }
  call.once_confirmed(denied, [call, answer = report.view(), shards = call.gateway().stores().served()] {
    call.answer_for(shards, answer);
  });
}

/// A misspelt channel must not pass for an empty one. A group's answer is judged where it is gathered.
bool may_have_channel(const Call& call) {
  const std::string wanted = channel_of(call.request());
  const auto has_it = [&](const network::Session& session) {
    return session.to == call.gateway().self() && session.has_channel(wanted);
  };
  return wanted.empty() || wanted == kEveryChannel || !call.gateway().is_lone() || !inboxes_of(call).empty() ||
         std::ranges::any_of(call.gateway().map().network.sessions(), has_it);
}

struct Collection {
  uint64_t through = 0;
  custody::Cursor read;
  std::optional<custody::LeaseId> lease;
};

custody::Outcome<Collection> parse_collection(json::object body) {
  RM_ASSIGN(std::optional<custody::LeaseId> lease, extract_lease_id(body));
  const auto seq_at = [&](std::string_view name) -> std::optional<uint64_t> {
    json::error_code error;
    const uint64_t seq = body.contains(name) ? body.at(name).to_number<uint64_t>(error) : 0;
    return body.contains(name) && !error ? std::optional(seq) : std::nullopt;
  };
  const std::optional<uint64_t> through = seq_at("through");
  const json::value* chain = body.if_contains("chain");
  const std::optional<uint64_t> read = body.size() == 2 ? through : seq_at("read_through");
  if (!through || !read || *read < *through || chain == nullptr || !chain->is_string() || body.size() > 3) {
    return custody::refuse(Code::kInvalid, "{}",
                           R"(the body must be {"through": SEQ, "chain": CHAIN}, where CHAIN is the Chain header )"
                           R"(of the last batch that you read. Add "read_through": SEQ if that is a later batch)");
  }
  RM_ASSIGN(const crypto::Digest link, parse_chain(chain->get_string(), "chain"));
  return Collection{*through, custody::Cursor{*read, link}, std::move(lease)};
}

}  // namespace

void list_all_batches(const Call& call) {
  const auto wait = call.wait(0s);
  if (!wait) return call.refuse(wait.error());
  const auto positions = parse_positions(call);
  if (!positions) return call.refuse(positions.error());
  if (!may_have_channel(call)) {
    return call.refuse(call.gateway().knows_all_sessions()
                           ? custody::Refusal{Code::kUnknownChannel, std::string(kNoSuchInbox)}
                           : old_map_refusal());
  }
  if (*wait > 0s && !call.reserve(call.gateway().self(), custody::Side::kInbox, RequestBudget::kRequestBytes))
    return call.refuse(busy_refusal());
  poll_all(call, *positions, call.while_here(*wait).from(call.gateway().runtime().now()));
}

void list_batches(const Call& call, const ChannelId& from) {
  custody::Custody& custody = call.gateway().custody(from);
  const auto page = call.page<custody::BatchInfo>([&](uint64_t after) { return custody.list(from, after); },
                                                  [&](std::string_view id) { return custody.find_received(from, id); });
  if (!page) return call.refuse(page.error());

  json::array batches;
  for (const custody::BatchInfo& batch : *page) batches.push_back(batch_view(batch));
  const custody::InboxStats inbox = custody.inbox_stats(from);
  json::object answer{{"batches", std::move(batches)}, {"collected_through", inbox.collected_seq}};
  // It says "nothing newer", which an old disk cannot know. The page is still served, so that a full inbox can drain.
  if (inbox.catching_up) return call.answer(200, std::move(answer));
  if (!inbox.isolated) answer["stored_through"] = inbox.last_seq;
  call.answer_with_page(session_from(from), std::move(answer), "stored_through");
}

void get_proof(const Call& call, const ChannelId& from, const std::string& seq_text) {
  const auto receipt = parse_seq(seq_text, "the sequence number in the path").and_then([&](uint64_t seq) {
    return call.gateway().custody(from).proof(from, seq);
  });
  receipt ? call.answer_with(*receipt) : call.refuse(session_from(from), receipt.error());
}

void get_collected(const Call& call, const ChannelId& from) {
  if (call.gateway().may_have_returned(from, custody::Side::kInbox)) return call.refuse(old_map_refusal());
  custody::Custody& custody = call.gateway().custody(from);
  const custody::Outcome<custody::Cursor> last = custody.collection(from);
  if (!last) return call.refuse(last.error());
  json::object answer{{"through", last->seq}, {"chain", to_hex(last->link)}};
  if (const uint64_t awaited = custody.inbox_stats(from).awaited_seq; awaited > last->seq)
    answer["awaited_through"] = awaited;
  call.answer(200, std::move(answer));
}

void mark_collected(const Call& request, const ChannelId& from) {
  request.read_object([from](const Call& call, const json::object& body) {
    const custody::Outcome<Collection> asked = parse_collection(body);
    if (!asked) return call.refuse(asked.error());
    const auto& [through, read, lease] = *asked;
    if (lease && !call.gateway().custody(from).collector_lease(from).stands(*lease))
      return refuse_lost_lease(call, from);
    const custody::Outcome<void> same = call.gateway().custody(from).check_read(from, read);
    if (!same) return call.refuse(session_from(from), same.error());
    call.note(fmt::format("through {}", through));
    call.gateway().custody(from).collect(from, through, [call](const custody::Outcome<void>& done) {
      done ? call.answer_no_content() : call.refuse(done.error());
    });
  });
}

}  // namespace relaymesh::gateway
