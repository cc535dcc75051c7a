#include "gateway/api/handlers.h"
#include "gateway/api/views.h"
#include "gateway/causes.h"

namespace relaymesh::gateway {
namespace {

namespace json = boost::json;

json::object traced(json::object batch, std::string_view direction, const Cause& cause) {
  batch["direction"] = direction;
  batch["cause"] = cause.code;
  batch["explanation"] = cause.what;
  batch["next_step"] = cause.next_step;
  return batch;
}

/// The latest batches whose file has some name, and whose id is another, as when the name was used before.
struct Namesakes {
  /// Every batch that is not collected is searched, and so many before those.
  static constexpr uint64_t kCollectedBatches = 100'000;
  static constexpr size_t kMostShown = 100;

  Namesakes(uint64_t collected, uint64_t last)
      : after(collected - std::min(collected, kCollectedBatches)), last(last) {}

  void look_at(const custody::BatchInfo& batch, const std::string& name) {
    after = batch.seq;
    if (batch.name == name && batch.id != name) ids.push_back(batch.id);
    if (ids.size() > kMostShown) ids.pop_front();
  }

  uint64_t after;
  uint64_t last;
  std::deque<std::string> ids;
};

struct Search {
  ChannelId channel;
  std::string id;
  Namesakes sent;
  Namesakes received;
};

bool is_unsure(const custody::Refusal& refusal) {
  using enum custody::Refusal::Code;
  return refusal.code == kCatchingUp || refusal.code == kForked || refusal.code == kDiskFailed;
}

/// What the hot folders have said that may be about this file.
std::vector<std::string> in_hot_folders(const Call& call, const Search& search, bool knows_a_batch) {
  const std::string peer = call.gateway().names_of(search.channel).label();
  const std::optional<FolderReport>& folders = call.api().folders;
  std::vector<std::string> warnings;
  if (!folders) return warnings;
  if (const Duration age = call.gateway().runtime().now() - folders->time; age > FolderReport::kLife) {
    warnings.push_back(
        fmt::format("the hot folders last reported {:.0f} s ago, and may have stopped: look in outbox/{} "
                    "and sending/{} for a later file",
                    to_seconds(age), peer, peer));
  }
  if (!folders->peers.contains(peer)) return warnings;
  const std::string prefix = fmt::format("{}/{} waits: ", peer, search.id);
  for (const FolderReport::Problem& problem : folders->problems) {
    if (problem.text.starts_with(prefix)) warnings.push_back("in the hot folders, " + problem.text);
  }
  // The report names only some of them.
  const auto [waiting, sending, failed, unread, vanished] = folders->peers.at(peer).counts;
  if (waiting + failed > 0) {
    warnings.push_back(fmt::format(
        "of the hot folders' files for {0}, {1} wait and {2} have failed: see whether reasons/{0} has this name", peer,
        waiting, failed));
  }
  if (sending > 0 && !knows_a_batch)
    warnings.push_back(fmt::format("it may be among the {} in sending/{}", sending, peer));
  return warnings;
}

/// What holds up a later file of the same name, which is no batch here yet. Yesterday's must not pass for it.
std::vector<std::string> hold_ups(const Call& call, const Search& search, const json::array& found) {
  const Gateway& gateway = call.gateway();
  const std::string peer = gateway.names_of(search.channel).label();
  std::vector<std::string> warnings;
  const auto add = [&](std::string_view way, const std::optional<Cause>& cause) {
    const auto says_it = [&](const json::value& batch) { return batch.at("explanation").as_string() == cause->what; };
    if (cause && std::ranges::none_of(found, says_it))
      warnings.push_back(fmt::format("a later file {} {} may be held up, since {}", way, peer, cause->text()));
  };
  add("to", outbound_cause(gateway, gateway.session(search.channel.peer), search.channel.name));
  add("from", inbound_cause(gateway, gateway.inbound(search.channel.peer), search.channel.name));

  std::ranges::move(in_hot_folders(call, search, true), std::back_inserter(warnings));
  return warnings;
}

void answer(const Call& call, const Search& search) {
  const ChannelId& channel = search.channel;
  const std::string& id = search.id;
  const Gateway& gateway = call.gateway();
  custody::Custody& custody = gateway.custody(channel);
  json::array found;
  const auto add_sent = [&](const custody::SentBatch& sent) {
    json::object view = sent_view(sent);
    view["sent_bytes"] = sent_bytes(custody.outbox_stats(channel), sent);
    found.push_back(traced(std::move(view), "sent", sent_batch_cause(gateway, channel, sent)));
  };
  const uint64_t collected_here = custody.inbox_stats(channel).collected_seq;
  const auto add_received = [&](const custody::BatchInfo& batch) {
    json::object view = batch_view(batch);
    view["state"] = batch.seq <= collected_here ? "collected" : "receipted";
    found.push_back(traced(std::move(view), "received", received_batch_cause(gateway, channel, batch)));
  };
  const auto sent = custody.find_sent(channel, id);
  if (sent) add_sent(*sent);
  const auto received = custody.find_received(channel, id);
  if (received) add_received(*received);

  for (const std::string& other : search.sent.ids) {
    if (const auto batch = custody.find_sent(channel, other)) add_sent(*batch);
  }
  for (const std::string& other : search.received.ids) {
    if (const auto batch = custody.find_received(channel, other)) add_received(*batch);
  }
  // The peer's file of the same name must not stand in for one that is in doubt.
  const auto is_named = [&](const custody::Doubt& doubt) { return doubt.batch.id == id || doubt.batch.name == id; };
  const std::optional<custody::Fork> fork = sent && gateway.sends_to(channel) ? std::nullopt : custody.fork(channel);
  const bool is_in_doubt = fork && std::ranges::any_of(fork->in_doubt, is_named);
  if (!found.empty() && !is_in_doubt) {
    std::vector<std::string> warnings = gateway_problems(gateway);
    std::ranges::move(hold_ups(call, search, found), std::back_inserter(warnings));
    if (!sent && is_unsure(sent.error()))
      warnings.push_back("this gateway cannot tell whether it sent one: " + sent.error().message);
    if (!received && is_unsure(received.error()))
      warnings.push_back("this gateway cannot tell whether it received one: " + received.error().message);
    if (const auto clock = peer_clock_warning(gateway, channel.peer)) warnings.push_back(clock->text());
    return call.answer(200, {{"peer", gateway.name_of(channel.peer)},
                             {"batches", std::move(found)},
                             {"warnings", json::array(warnings.begin(), warnings.end())}});
  }

  std::string causes;
  if (const auto cause = outbound_cause(gateway, gateway.session(channel.peer), channel.name))
    causes += ". On the way out, " + cause->text();
  if (const auto cause = inbound_cause(gateway, gateway.inbound(channel.peer), channel.name))
    causes += ". On the way in, " + cause->text();
  if (const auto clock = peer_clock_warning(gateway, channel.peer)) causes += ". Also, " + clock->text();
  if (channel.name.empty() && gateway.channels(channel.peer, custody::Side::kOutbox).size() +
                                      gateway.channels(channel.peer, custody::Side::kInbox).size() >
                                  2)
    causes += ". Only the unnamed channel was searched: name another with --channel";
  for (const std::string& warning : in_hot_folders(call, search, false)) causes += ". Also, " + warning;
  const std::string batch = fmt::format("batch {:?} to or from {}", id, gateway.names_of(channel).label());
  const std::string message = "this gateway knows no " + batch + causes;
  if (is_in_doubt) return call.refuse({custody::Refusal::Code::kForked, batch + " is in doubt" + causes});
  for (const custody::Outcome<void>& sought : {sent.map([](const auto&) {}), received.map([](const auto&) {})}) {
    if (sought || !is_unsure(sought.error())) continue;
    const custody::Refusal::Code code = sought.error().code;
    // Until the chains have been compared, the disk may be an old one.
    if (code == custody::Refusal::Code::kCatchingUp)
      return call.refuse(503, "catching_up", message + ". It has yet to compare chains with that bank");
    return call.refuse({code, fmt::format("this gateway cannot tell whether there is a {}{}", batch, causes)});
  }
  call.confirm({session_to(channel), session_from(channel)}, [call, message](const custody::Outcome<void>& confirmed) {
    if (!confirmed) return call.refuse(503, "catching_up", message + ". But " + confirmed.error().message);
    call.refuse(404, "unknown_batch", message + ". If that bank is the sender, ask it to trace the batch");
  });
}

/// A page in each turn of the loop, since there may be millions.
void search_on(const Call& call, Search search) {
  const Gateway& gateway = call.gateway();
  if (gateway.transport() == nullptr) return call.refuse_as_displaced();
  if (!gateway.stores().serves(search.channel.peer))
    return call.refuse(503, "catching_up", "another member has taken over");
  custody::Custody& custody = gateway.custody(search.channel);
  if (Namesakes& sent = search.sent; sent.after < sent.last) {
    const auto page = custody.list_sent(search.channel, std::exchange(sent.after, sent.last));
    for (const auto& [batch, state] : page.value_or(std::vector<custody::SentBatch>())) sent.look_at(batch, search.id);
  } else if (Namesakes& received = search.received; received.after < received.last) {
    const auto page = custody.list_received(search.channel, std::exchange(received.after, received.last));
    for (const auto& batch : page.value_or(std::vector<custody::BatchInfo>())) received.look_at(batch, search.id);
  } else {
    return answer(call, search);
  }
  const bool is_sent = search.sent.after < search.sent.last;
  const custody::Lookup next{
      is_sent, !is_sent, {}, (is_sent ? search.sent : search.received).after, custody::kMaxPageBatches};
  custody.prefetch(search.channel, next, [call, search] {
    call.api().traces.add(0, call.gateway().runtime().now(), [call, search] { search_on(call, search); });
  });
}

}  // namespace

void trace_batch(const Call& call, const ChannelId& channel, const std::string& id) {
  const custody::OutboxStats outbox = call.gateway().custody(channel).outbox_stats(channel);
  const custody::InboxStats inbox = call.gateway().custody(channel).inbox_stats(channel);
  search_on(call, {channel, id, {outbox.collected_seq, outbox.last_seq}, {inbox.collected_seq, inbox.last_seq}});
}

}  // namespace relaymesh::gateway
