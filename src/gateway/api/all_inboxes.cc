// `GET /v1/inbox`. The control loop has the request and waits with it, and each worker looks at its own inboxes.

#include <sstream>

#include "custody/context.h"
#include "gateway/api/handlers.h"
#include "gateway/api/views.h"

namespace relaymesh::gateway {
namespace {

using Code = custody::Refusal::Code;
using Positions = std::map<ChannelId, uint64_t>;

/// JSON takes up to six bytes for one of these, and a member's page must fit one message to the member that gathers it.
constexpr size_t kPageDetailsBytes = 1024 * 1024;

struct InboxQuery {
  std::string channel;
  Positions positions;
  bool accepts_stale = false;
  size_t workers = 1;

  [[nodiscard]] bool leaves_out(const ChannelId& from) const {
    return positions.contains(from) && positions.at(from) >= custody::kMaxSeq;
  }
};

/// What some workers have found.
struct InboxFindings {
  InboxReport report;
  /// Why it cannot be said that there is nothing new.
  std::optional<custody::Refusal> doubt;
  bool has_inboxes = false;
  Shards shards;

  void add(InboxFindings other) {
    report.add(std::move(other.report));
    if (!doubt) doubt = std::move(other.doubt);
    has_inboxes |= other.has_inboxes;
    shards |= other.shards;
  }
};

std::vector<ChannelId> inboxes_of(const Gateway& gateway, const std::string& wanted) {
  std::vector<ChannelId> inboxes;
  for (const NodeId from : gateway.stores().inbox_peers()) {
    if (wanted.empty() || wanted == kEveryChannel) inboxes.emplace_back(from);
    for (const std::string& name : gateway.custody(from).named_channels(from, custody::Side::kInbox)) {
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

std::optional<custody::Refusal> doubt_of_departed(const Gateway& gateway, const InboxQuery& query) {
  for (const ChannelId& from : gateway.stores().inboxes_left_in_doubt()) {
    if (query.leaves_out(from) || (query.channel != kEveryChannel && query.channel != from.name)) continue;
    return custody::Refusal{Code::kCatchingUp, gateway.custody(from).inbox_stats(from).problem};
  }
  return std::nullopt;
}

/// A disk from before an inbox began knows nothing of it, once its session has left the map.
std::optional<custody::Refusal> doubt_of_unknown(const Gateway& gateway, const InboxQuery& query,
                                                 const std::vector<ChannelId>& inboxes) {
  const std::string& wanted = query.channel;
  for (const auto& [from, after] : query.positions) {
    const bool is_asked_for = after < custody::kMaxSeq && (wanted == kEveryChannel || wanted == from.name);
    if (!is_asked_for || !gateway.stores().serves(from.peer) || std::ranges::count(inboxes, from) > 0) continue;
    // This run has compared it with its sender, and then seen it leave.
    if (!gateway.custody(from).inbox_stats(from).catching_up) continue;
    return custody::Refusal{Code::kCatchingUp, fmt::format("the map has no session from {}, so this gateway cannot "
                                                           "learn whether it ever had batches. Take it out of after",
                                                           gateway.names_of(from).label())};
  }
  return std::nullopt;
}

InboxFindings find_new_batches(const Gateway& gateway, const InboxQuery& query, const std::vector<ChannelId>& inboxes) {
  const Positions& positions = query.positions;
  std::vector<InboxReport::Batch> batches;
  std::optional<custody::Refusal> doubt;
  if (!query.accepts_stale) {
    doubt = doubt_of_departed(gateway, query);
    if (!doubt && gateway.is_lone()) doubt = doubt_of_unknown(gateway, query, inboxes);
  }
  // A group's answer is gathered from its members, and judged there.
  if (gateway.is_lone() && !gateway.knows_all_sessions()) doubt = old_map_refusal();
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
    const size_t shares = inboxes.size() * query.workers;
    std::vector<custody::BatchInfo>& page = *listed;
    page.resize(std::min(page.size(), 1 + (custody::kMaxPageBatches - 1) / shares));
    size_t details_bytes = 0;
    for (const custody::BatchInfo& batch : page) {
      batches.push_back(InboxReport::batch(gateway.name_of(from.peer), batch, from.name));
      details_bytes += batch.details.more.size();
      if (details_bytes > kPageDetailsBytes / shares) break;
    }
  }
  return {{std::move(batches)}, std::move(doubt), !inboxes.empty(), gateway.stores().served()};
}

/// On a worker. If it `confirms`, it asks the senders before it says that it has nothing.
void look_at_inboxes(const InboxQuery& query, bool confirms, Duration patience, Gateway& gateway,
                     const Workers::Reply<InboxFindings>& reply) {
  if (gateway.is_displaced()) return reply({.doubt = {{Code::kCatchingUp, Rejection::displaced().message}}});
  gateway.api->is_polled = true;
  const std::vector<ChannelId> inboxes = inboxes_of(gateway, query.channel);
  InboxFindings found = find_new_batches(gateway, query, inboxes);
  std::vector<Session> denied;
  for (const ChannelId& from : inboxes) {
    // Its disk may be an old one, and there is nobody left to ask.
    if (!gateway.receives_from(from) && gateway.custody(from).inbox_stats(from).catching_up) {
      found.report.unconfirmed.push_back(gateway.names_of(from).label());
      continue;
    }
    found.report.peers.push_back(gateway.names_of(from).label());
    if (!query.leaves_out(from)) denied.push_back(session_from(from));
  }
  if (!confirms || found.doubt || !found.report.batches.empty()) return reply(std::move(found));
  confirm_sessions(gateway, denied, patience,
                   [reply, found = std::move(found)](const custody::Outcome<void>& confirmed) mutable {
                     if (!confirmed) found.doubt = confirmed.error();
                     reply(std::move(found));
                   });
}

/// If no store has it. A misspelt channel must not pass for an empty one. A group's answer is judged where it is
/// gathered.
bool may_have_channel(const Call& call) {
  const std::string wanted = channel_of(call.request());
  const auto has_it = [&](const network::Session& session) {
    return session.to == call.gateway().self() && session.has_channel(wanted);
  };
  return wanted.empty() || wanted == kEveryChannel || !call.gateway().is_lone() ||
         std::ranges::any_of(call.gateway().map().network.sessions(), has_it);
}

/// Only a poll that has found nothing, and can wait no longer, troubles the senders.
void poll_all(const Call& call, const std::shared_ptr<const InboxQuery>& query, const custody::Deadline& deadline,
              bool confirms = false) {
  const auto conclude = [=, news = call.api().inbox_news](const InboxFindings& found) {
    if (call.gateway().is_displaced()) return call.refuse_as_displaced();
    if (!found.has_inboxes && !may_have_channel(call)) {
      return call.refuse(call.gateway().knows_all_sessions()
                             ? custody::Refusal{Code::kUnknownChannel, std::string(kNoSuchInbox)}
                             : old_map_refusal());
    }
    if (found.report.batches.empty()) {
      custody::Waiters& waiters = call.api().inbox_polls;
      if (!confirms && waiters.may_wait(deadline)) {
        const Task again = [=] { poll_all(call, query, deadline); };
        return news == call.api().inbox_news ? waiters.add(0, deadline, again) : again();
      }
      if (found.doubt && found.doubt->coming_seq) return poll_all(call, query, deadline);
      if (found.doubt) return call.refuse(*found.doubt);
      if (!confirms && !query->accepts_stale) return poll_all(call, query, deadline, true);
    }
    call.answer_for(found.shards, found.report.view());
  };
  // The question may take that long too.
  const Duration patience =
      std::min<Duration>(custody::kConfirmationPatience,
                         deadline.at + 2 * custody::kConfirmationPatience - call.gateway().runtime().now());
  call.api().control.workers().ask_all<InboxFindings>(
      [query, confirms, patience](Gateway& gateway, const auto& reply) {
        look_at_inboxes(*query, confirms, patience, gateway, reply);
      },
      conclude);
}

}  // namespace

void list_all_batches(const Call& call) {
  const auto wait = call.wait(0s);
  if (!wait) return call.refuse(wait.error());
  const auto positions = parse_positions(call);
  if (!positions) return call.refuse(positions.error());
  if (*wait > 0s && !call.reserve(call.gateway().self(), custody::Side::kInbox, RequestBudget::kRequestBytes))
    return call.refuse(busy_refusal());
  const auto query = std::make_shared<InboxQuery>(
      InboxQuery{channel_of(call.request()), *positions, call.accepts_stale(), call.api().control.workers().count()});
  poll_all(call, query, call.while_here(*wait).from(call.gateway().runtime().now()));
}

}  // namespace relaymesh::gateway
