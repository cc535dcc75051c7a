#include "gateway/api/call.h"

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <charconv>

#include "base/codec.h"
#include "custody/context.h"

namespace relaymesh::gateway {
namespace {

namespace json = boost::json;
using Code = custody::Refusal::Code;

constexpr double kMaxWaitSeconds = 3600;
/// Writing about so few costs less than handing them to another thread.
constexpr size_t kMostBatchesInline = 16;
constexpr size_t kMaxJsonBodyBytes = 16 * 1024 * 1024;

template <typename Number>
std::optional<Number> parse_number(std::string_view text) {
  Number number{};
  const char* end = text.data() + text.size();
  const auto [rest, error] = std::from_chars(text.data(), end, number);
  return error == std::errc() && rest == end ? std::optional(number) : std::nullopt;
}

std::pair<int, std::string_view> status_and_name(Code code) {
  switch (code) {
    case Code::kInvalid:
      return {400, "bad_request"};
    case Code::kUnknownPeer:
      return {404, "unknown_peer"};
    case Code::kUnknownChannel:
      return {404, "unknown_channel"};
    case Code::kUnknownBatch:
      return {404, "unknown_batch"};
    case Code::kIdConflict:
      return {409, "id_conflict"};
    case Code::kForked:
      return {409, "forked"};
    case Code::kClosing:
      return {409, "session_closing"};
    case Code::kExpired:
      return {410, "expired"};
    case Code::kStopped:
      return {410, "void"};
    case Code::kPredecessorStopped:
      return {412, "predecessor_stopped"};
    case Code::kPredecessorMissing:
      return {412, "predecessor_missing"};
    case Code::kTooLarge:
      return {413, "too_large"};
    case Code::kSpoolFull:
      return {429, "spool_full"};
    case Code::kCatchingUp:
      return {503, "catching_up"};
    case Code::kInDoubt:
      return {504, "in_doubt"};
    case Code::kDiskFailed:
      break;
  }
  return {507, "disk_failed"};
}

io::HttpResponse json_response(int status, std::string_view body, const io::HttpHeaders& headers) {
  io::HttpResponse response = io::HttpResponse::json(status, body);
  for (const auto& [name, value] : headers.fields) response.headers.add(name, value);
  return response;
}

/// Replies with the refusal, which keeps its `coming_seq` only if that batch has come in time.
void await_coming_batch(const Gateway& gateway, const ChannelId& from, custody::Refusal refusal, Duration patience,
                        const custody::Reply<void>& reply) {
  const std::optional<uint64_t> seq = std::exchange(refusal.coming_seq, std::nullopt);
  if (!seq || patience <= 0s) return reply(tl::unexpected(refusal));
  custody::Custody& custody = gateway.custody(from);
  custody.read(from, *seq, std::nullopt, patience, [=, &custody](const auto& /*download*/) mutable {
    if (custody.inbox_stats(from).last_seq >= *seq) refusal.coming_seq = seq;
    reply(tl::unexpected(refusal));
  });
}

}  // namespace

Rejection Rejection::stopped(const custody::Receipt& proof) {
  return {410,
          proof.fate() == custody::Fate::kVoid ? "void" : "stopped_in_doubt",
          fmt::format("batch {} is {}", proof.seq, custody::describe_stop(proof.fate(), proof.to)),
          {{"outcome", name_of(proof.fate())},
           {"id", proof.id},
           {"seq", proof.seq},
           {"chain", to_hex(proof.chain)},
           {"proof", json::parse(custody::to_json(proof))}}};
}

Rejection Rejection::of(const custody::Refusal& refusal) {
  const auto [status, name] = status_and_name(refusal.code);
  return {status, name, refusal.message};
}

Rejection Rejection::displaced() {
  return {503, "displaced",
          "a newer process or a group has taken this gateway's place: use that one, and stop this one"};
}

custody::Refusal old_map_refusal() {
  return {
      Code::kCatchingUp,
      "this gateway's map may lack sessions: its relays have a later one, or have yet to answer. If this lasts, let "
      "it reach a coordinator, or give it the newest map"};
}

custody::Refusal busy_refusal() {
  return {Code::kCatchingUp,
          "too many requests wait here, or leave their answers unread. This one has had no effect: repeat it, with "
          "fewer at once"};
}

custody::Outcome<uint64_t> parse_seq(std::string_view text, std::string_view what) {
  if (const auto seq = parse_number<uint64_t>(text)) return *seq;
  return custody::refuse(Code::kInvalid, "{} must be a whole number", what);
}

custody::Outcome<crypto::Digest> parse_chain(std::string_view text, std::string_view what) {
  const Bytes bytes = from_hex(text).value_or(Bytes());
  Reader reader(bytes);
  const crypto::Digest chain = reader.array<sizeof(crypto::Digest)>();
  if (reader.finished()) return chain;
  return custody::refuse(Code::kInvalid, "{} must be the 64 hexadecimal digits of a Chain header", what);
}

custody::Outcome<Duration> parse_wait(const io::HttpRequest& request, Duration fallback) {
  const std::optional<std::string_view> given = request.parameter("wait");
  if (!given) return fallback;
  const std::optional<double> seconds = parse_number<double>(*given);
  if (seconds && *seconds >= 0) return from_seconds(std::min(*seconds, kMaxWaitSeconds));
  return custody::refuse(Code::kInvalid, "wait must be a number of seconds, 0 or more");
}

bool Call::reserve(NodeId peer, custody::Side side, uint64_t bytes) const {
  std::shared_ptr<const void> hold = api_->budget.take(peer, side, bytes);
  if (!hold) return false;
  exchange_->keep(std::move(hold));
  return true;
}

custody::Wait Call::while_here(Duration most) const {
  custody::Wait wait(most);
  if (most == 0s) return wait;
  wait.caller = std::make_shared<custody::Caller>();
  exchange_->on_gone([caller = wait.caller] { caller->leave(); });
  return wait;
}

void Call::read_object(std::function<void(const Call&, const json::object&)> then) const {
  exchange_->read_whole_body(kMaxJsonBodyBytes, [call = *this, then = std::move(then)](const Buffer& body) {
    json::error_code error;
    const json::value value = json::parse(as_text(body.view()), error);
    if (!value.is_object()) return call.refuse_as_invalid("the body must be one JSON object");
    then(call, value.get_object());
  });
}

void Call::answer(int status, const json::value& body, const io::HttpHeaders& headers) const {
  exchange_->respond(json_response(status, json::serialize(body) + "\n", headers));
}

void Call::answer_for(Shards shards, const json::value& body) const {
  io::HttpResponse response = io::HttpResponse::json(200, json::serialize(body) + "\n");
  if (!gateway().is_lone()) response.headers.add(std::string(kShardsHeader), std::to_string(shards.to_ulong()));
  exchange_->respond(std::move(response));
}

void Call::answer_with(const custody::Receipt& receipt, const io::HttpHeaders& headers) const {
  if (!is_stopped(receipt.fate()))
    return exchange_->respond(json_response(200, custody::to_json(receipt) + "\n", headers));
  Rejection stopped = Rejection::stopped(receipt);
  refuse(stopped.status, stopped.code, stopped.message, std::move(stopped.details), headers);
}

void Call::answer_with_text(int status, size_t batches, std::function<std::string()> write,
                            const io::HttpHeaders& headers) const {
  if (batches <= kMostBatchesInline) return exchange_->respond(json_response(status, write(), headers));
  const auto response = std::make_shared<io::HttpResponse>();
  gateway().runtime().offload(
      Work::kCompute,
      [status, response, headers, write = std::move(write)]() mutable {
        *response = json_response(status, std::exchange(write, nullptr)(), headers);
      },
      [call = *this, response] { call.exchange().respond(std::move(*response)); });
}

void Call::refuse(int status, std::string_view code, std::string_view message, json::object details,
                  const io::HttpHeaders& headers) const {
  ++api_->refusals[code];
  note(std::string(code));
  json::object body{{"error", code}, {"message", message}};
  body.insert(details.begin(), details.end());
  io::HttpResponse response = json_response(status, json::serialize(body) + "\n", headers);
  if (status == 429 || status == 503) response.headers.add("Retry-After", "1");
  exchange_->respond(std::move(response));
}

void Call::refuse(const Session& session, const custody::Refusal& refusal) const {
  refusal.denies ? once_confirmed({session}, [call = *this, refusal] { call.refuse(refusal); }) : refuse(refusal);
}

void Call::confirm(const std::vector<Session>& sessions, custody::Reply<void> reply) const {
  if (accepts_stale()) return reply({});
  const bool only_reads = request().method == "GET" || request().method == "HEAD";
  const Duration patience = looks_until_ ? *looks_until_ - gateway().runtime().now() : custody::kConfirmationPatience;
  confirm_sessions(gateway(), sessions, only_reads ? patience : 0s,
                   [next = *this, reply = std::move(reply)](const custody::Outcome<void>& confirmed) mutable {
                     if (confirmed || !confirmed.error().coming_seq) return reply(confirmed);
                     if (!next.looks_until_)
                       next.looks_until_ = next.gateway().runtime().now() + custody::kConfirmationPatience;
                     serve_call(next);
                   });
}

void confirm_sessions(const Gateway& gateway, const std::vector<Session>& sessions, Duration patience,
                      custody::Reply<void> reply) {
  if (sessions.empty()) return reply({});
  for (const auto& [channel, side] : sessions) {
    if (gateway.may_have_returned(channel, side)) return reply(tl::unexpected(old_map_refusal()));
  }
  const auto open = std::make_shared<size_t>(sessions.size());
  for (const Session& session : sessions) {
    const auto take = [=, &gateway](const custody::Outcome<void>& confirmed) {
      if (*open == 0) return;
      *open = confirmed ? *open - 1 : 0;
      if (*open > 0) return;
      confirmed ? reply({}) : await_coming_batch(gateway, session.channel, confirmed.error(), patience, reply);
    };
    gateway.custody(session.channel).confirm(session.channel, session.side, take);
  }
}

void Call::once_confirmed(const std::vector<Session>& sessions, Task answer) const {
  confirm(sessions, [call = *this, answer = std::move(answer)](const custody::Outcome<void>& confirmed) {
    confirmed ? answer() : call.refuse(confirmed.error());
  });
}

void Call::answer_with_page(const Session& session, json::object page, std::string_view last) const {
  const bool is_empty = page.at("batches").as_array().empty();
  auto conclude = [call = *this, session, page = std::move(page), last,
                   is_empty](const custody::Outcome<void>& confirmed) mutable {
    if (!confirmed && is_empty) return call.refuse(confirmed.error());
    if (!confirmed) page.erase(last);
    // Unless the peer has just answered, a clone of this gateway may have delivered what is pending here.
    if (const auto& [to, side] = session;
        side == custody::Side::kOutbox &&
        (!page.contains(last) || call.accepts_stale() || !call.gateway().sends_to(to))) {
      for (json::value& batch : page.at("batches").as_array()) {
        if (batch.at("state") == "pending") batch.as_object()["delivery"] = "unknown";
      }
    }
    call.answer(200, std::move(page));
  };
  // One that has batches is worth more now than it would be with the next.
  is_empty || accepts_stale() ? confirm({session}, std::move(conclude))
                              : confirm_sessions(gateway(), {session}, 0s, std::move(conclude));
}

void Call::refuse_as_invalid(std::string message) const {
  refuse(custody::Refusal{Code::kInvalid, std::move(message)});
}

}  // namespace relaymesh::gateway
