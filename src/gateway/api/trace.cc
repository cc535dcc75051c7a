// `GET /v1/trace`: searches both directions of every channel with a peer that the token opens, and makes one answer of
// what they say.

#include "gateway/api/handlers.h"
#include "gateway/api/trace_findings.h"
#include "gateway/api/views.h"
#include "gateway/causes.h"

namespace relaymesh::gateway {
namespace {

namespace json = boost::json;

/// For a name that is nowhere to be found, in a vault of many gigabytes.
constexpr Duration kLongestSearch = 15s;

struct Trace {
  Call call;
  /// With no name, it stands for every channel.
  ChannelId asked;
  custody::Sought sought;
  std::vector<TraceFindings> sides;

  [[nodiscard]] bool covers(const TraceFindings& side) const {
    return asked.name.empty() || side.session.channel.name == asked.name;
  }
  /// Whether that side has lost a file, and none of its name has been sent since.
  [[nodiscard]] bool has_lost_latest(const TraceFindings& side) const {
    return side.lost && covers(side) && std::ranges::none_of(sides, [&](const TraceFindings& other) {
             return &other != &side && covers(other) && other.session.side == custody::Side::kOutbox &&
                    !other.batches.empty() && other.batches.front().time > side.lost_at;
           });
  }
};

void add_new(std::vector<std::string>& texts, const std::vector<std::string>& more) {
  for (const std::string& text : more) {
    if (std::ranges::count(texts, text) == 0) texts.push_back(text);
  }
}

/// What the hot folders have said that may be about this file.
std::vector<std::string> in_hot_folders(const Call& call, const ChannelId& channel, const std::string& name,
                                        bool knows_a_batch) {
  const std::string peer = call.gateway().names_of(channel).label();
  const std::optional<FolderReport>& folders = call.api().folders;
  std::vector<std::string> warnings;
  if (!folders) return warnings;
  if (const Duration age = call.gateway().runtime().now() - folders->time;
      age > FolderReport::kLife && (channel.name.empty() || folders->peers.contains(peer))) {
    warnings.push_back(
        fmt::format("the hot folders last reported {:.0f} s ago, and may have stopped: look in outbox/{} "
                    "and sending/{} for a later file",
                    to_seconds(age), peer, peer));
  }
  if (!folders->peers.contains(peer)) return warnings;
  const std::string prefix = fmt::format("{}/{} waits: ", peer, name);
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

/// What would keep a new file from becoming a batch on that side.
std::optional<Cause> hold_up(const ApiState& api, const Session& session) {
  const Gateway& gateway = api.gateway;
  const auto& [peer, channel] = session.channel;
  if (session.side == custody::Side::kInbox) return inbound_cause(gateway, gateway.inbound(peer), channel);
  if (auto cause = outbound_cause(gateway, gateway.session(peer), channel)) return cause;
  if (!gateway.spool_is_full(session.channel)) return std::nullopt;
  return Cause{"spool_full", "the spool is full",
               "ask that bank to collect its batches, or raise batches.max_spool_bytes"};
}

/// All that bears on a later file of that name, which an earlier one must not pass for.
std::vector<std::string> remarks_on(const Trace& trace, const json::array& shown) {
  const Gateway& gateway = trace.call.gateway();
  std::vector<std::string> remarks;
  for (const TraceFindings& side : trace.sides) {
    const ChannelId& channel = side.session.channel;
    const bool is_sent = side.session.side == custody::Side::kOutbox;
    if (side.lost && !trace.has_lost_latest(side)) remarks.push_back(side.lost->message);
    if (!trace.covers(side) && !side.batches.empty())
      remarks.push_back("another channel has " + side.batches.front().summary);
    add_new(remarks, side.warnings);
    if (side.unsure && (!shown.empty() || !trace.covers(side))) {
      add_new(remarks, {fmt::format("this gateway cannot tell whether it {} one: {}", is_sent ? "sent" : "received",
                                    side.unsure->message)});
    }
    const std::optional<Cause> cause = hold_up(trace.call.api(), side.session);
    const auto says_it = [&](const json::value& batch) { return batch.at("explanation").as_string() == cause->what; };
    if (cause && std::ranges::none_of(shown, says_it)) {
      add_new(remarks, {fmt::format("a {}file {} {} may be held up, since {}", shown.empty() ? "" : "later ",
                                    is_sent ? "to" : "from", gateway.name_of(channel.peer), cause->text())});
    }
    if (is_sent) add_new(remarks, in_hot_folders(trace.call, channel, trace.sought.text, !shown.empty()));
  }
  if (const auto clock = peer_clock_warning(gateway, trace.asked.peer)) remarks.push_back(clock->text());
  return remarks;
}

/// Whether the batch may be pending, and have come from hot folders that have stopped while others run.
bool may_be_of_silent_folders(const Call& call, const ChannelId& to, const std::string& id, Instant last_report) {
  const custody::Outcome<custody::SentBatch> sent = call.gateway().custody(to).find_sent(to, id);
  if (!sent) return sent.error().code != custody::Refusal::Code::kUnknownBatch;
  const Runtime& runtime = call.gateway().runtime();
  const WallTime silent_by = runtime.wall_time() - (runtime.now() - last_report) + FolderReport::kLife;
  return sent->state == custody::SentBatch::State::kPending && sent->batch.details.accepted_at <= silent_by;
}

std::string file_name_of(const Call& call, const ChannelId& to, const std::string& id) {
  const custody::Outcome<custody::SentBatch> sent = call.gateway().custody(to).find_sent(to, id);
  // While the gateway catches up, it goes by how the hot folders make an id.
  return sent ? sent->batch.name : id.substr(0, id.rfind('~'));
}

/// Whether a file of that name follows the first on its way to the channel that was asked about, perhaps as no batch.
json::object later_files(const Trace& trace) {
  const auto has_upload = [&](const TraceFindings& side) {
    return side.session.channel == trace.asked && side.has_later_upload;
  };
  json::object view;
  add_later_files(trace.call, trace.asked, trace.sought.text, view);
  if (std::ranges::any_of(trace.sides, has_upload)) view["later_file_waits"] = true;
  return view;
}

/// What the disk has under that name in the outbox that was asked about, while the gateway catches up.
json::object unconfirmed_sending(const Trace& trace) {
  json::object known = later_files(trace);
  for (const TraceFindings& side : trace.sides) {
    if (side.session.channel == trace.asked && side.session.side == custody::Side::kOutbox && !side.latest_id.empty())
      known["latest_id"] = side.latest_id;
  }
  return known;
}

/// For when no batch can be shown as the one that was asked for.
void refuse_trace(const Trace& trace, const std::vector<const TraceFindings::Batch*>& others) {
  const Call& call = trace.call;
  std::string remarks;
  if (!others.empty()) remarks = ". Another of that name is " + others.front()->summary;
  for (const std::string& remark : remarks_on(trace, {})) remarks += ". Also, " + remark;
  // A member's leftovers are not searched.
  for (const std::string& problem : call.gateway().ties().group_problems()) remarks += ". Also, " + problem;
  std::vector<Session> sessions;
  for (const TraceFindings& side : trace.sides) {
    if (!trace.covers(side)) continue;
    if (trace.has_lost_latest(side)) return call.refuse({side.lost->code, side.lost->message + remarks});
    sessions.push_back(side.session);
  }
  const std::string batch = fmt::format("batch {}{:?} to or from {}",
                                        trace.sought.property.empty() ? "" : "whose " + trace.sought.property + " is ",
                                        trace.sought.text, call.gateway().names_of(trace.asked).label());
  const std::string message = "this gateway knows no " + batch + remarks;
  for (const TraceFindings& side : trace.sides) {
    if (!side.unsure || !trace.covers(side)) continue;
    // Until the chains have been compared, the disk may be an old one.
    if (side.unsure->code == custody::Refusal::Code::kCatchingUp)
      return call.refuse(503, "catching_up", message + ". It has yet to compare chains with that bank",
                         unconfirmed_sending(trace));
    return call.refuse(
        {side.unsure->code, fmt::format("this gateway cannot tell whether there is a {}{}", batch, remarks)});
  }
  call.confirm(sessions, [call, message](const custody::Outcome<void>& confirmed) {
    if (!confirmed) return call.refuse(503, "catching_up", message + ". But " + confirmed.error().message);
    call.refuse(404, "unknown_batch", message + ". If that bank is the sender, ask it to trace the batch");
  });
}

void answer_trace(const Trace& trace) {
  const Gateway& gateway = trace.call.gateway();
  std::vector<const TraceFindings::Batch*> batches;
  bool is_lost = false;
  for (const TraceFindings& side : trace.sides) {
    if (!trace.covers(side)) continue;
    for (const TraceFindings::Batch& batch : side.batches) batches.push_back(&batch);
    is_lost |= trace.has_lost_latest(side);
  }
  std::ranges::stable_sort(batches, std::greater(), &TraceFindings::Batch::time);
  if (batches.empty() || is_lost) return refuse_trace(trace, batches);
  json::array shown;
  for (const TraceFindings::Batch* batch : batches) shown.push_back(batch->view);
  std::vector<std::string> warnings = gateway_problems(gateway);
  add_new(warnings, remarks_on(trace, shown));
  json::object view{{"peer", gateway.name_of(trace.asked.peer)},
                    {"batches", std::move(shown)},
                    {"warnings", json::array(warnings.begin(), warnings.end())}};
  for (const auto& [key, value] : later_files(trace)) view[key] = value;
  trace.call.answer(200, std::move(view));
}

/// One side of one channel, as it is searched.
struct SideSearch {
  Session session;
  std::optional<custody::Refusal> doubt;
  custody::Namesakes found;
};

void finish_trace(Trace trace, std::vector<SideSearch> searches) {
  const Gateway& gateway = trace.call.gateway();
  if (gateway.is_displaced()) return trace.call.refuse_as_displaced();
  if (!gateway.stores().serves(trace.asked.peer))
    return trace.call.refuse(503, "catching_up", "another member has taken over");
  for (auto& [session, doubt, found] : searches) {
    // So that the next `202` does not contradict what the peer has just said.
    if (found.peer_answered) trace.call.api().recent_problems.erase(session.channel);
    trace.sides.push_back(interpret(gateway, session, trace.sought, std::move(found), std::move(doubt)));
  }
  answer_trace(trace);
}

}  // namespace

void add_later_files(const Call& call, const ChannelId& to, const std::string& name, json::object& view) {
  const std::optional<FolderReport>& folders = call.api().folders;
  const std::string peer = call.gateway().names_of(to).label();
  view["later_file_waits"] = folders && folders->has_later_file(peer, name, file_name_of(call, to, name));
  if (!folders && !call.api().folder_mark.is_set()) return;
  std::optional<Instant> as_of = folders ? folders->knows_names_as_of(peer) : std::nullopt;
  if (as_of && folders->last_of_silent && may_be_of_silent_folders(call, to, name, *folders->last_of_silent))
    as_of.reset();
  view["folders_seen_ms_ago"] = as_of ? json::value(to_ms(call.gateway().runtime().now() - *as_of)) : json::value();
}

void trace_batch(const Call& call, const ChannelId& channel, const std::string& id) {
  const std::optional<std::string_view> property = call.request().parameter("property");
  const custody::Sought sought(id, std::string(property.value_or("")));
  if (const Status sound = property ? custody::check_properties({{sought.property, id}}) : Status(); !sound)
    return call.refuse_as_invalid(sound.error().message);
  custody::Custody& custody = call.gateway().custody(channel);
  const auto searches = std::make_shared<std::vector<SideSearch>>();
  for (const custody::Side side : {custody::Side::kOutbox, custody::Side::kInbox}) {
    std::vector<std::string> names;
    if (!call.keeps_to_its_channel()) {
      names = custody.named_channels(channel.peer, side);
      names.insert(names.begin(), "");
    }
    add_new(names, {channel.name});
    for (std::string& name : names) {
      const Session session{{channel.peer, std::move(name)}, side};
      searches->push_back({session, doubt_about(call.gateway(), session, sought)});
    }
  }
  const auto deadline = std::make_shared<Instant>(call.gateway().runtime().now() + kLongestSearch);
  const auto open = std::make_shared<size_t>(searches->size());
  for (size_t i = 0, count = searches->size(); i < count; ++i) {
    const Session session = (*searches)[i].session;
    custody.search(session.channel, session.side, sought, deadline, [=](custody::Namesakes found) {
      (*searches)[i].found = std::move(found);
      if (--*open == 0) finish_trace({call, channel, sought}, std::move(*searches));
    });
  }
}

}  // namespace relaymesh::gateway
