#include "gateway/api/body_reader.h"
#include "gateway/api/handlers.h"
#include "gateway/api/views.h"
#include "gateway/causes.h"

namespace relaymesh::gateway {
namespace {

namespace json = boost::json;
using Code = custody::Refusal::Code;
using protocol::Intake;

constexpr Duration kProblemLife = 100ms;

/// By the header `Peer-Keys`.
bool is_for_another_firm(const Call& call, NodeId to) {
  const std::optional<std::string_view> stated = call.request().headers.find("Peer-Keys");
  if (!stated) return false;
  const network::Enrolment& peer = call.gateway().map().enrolment(to);
  const auto is_stated = [&](const crypto::PublicKey& key) { return stated->find(to_hex(key)) != std::string::npos; };
  return std::ranges::none_of(peer.keys, is_stated) && std::ranges::none_of(peer.former_keys, is_stated) &&
         std::ranges::none_of(peer.revocations, is_stated, &network::Revocation::key);
}

/// Refuses any batch once the gateway is displaced or if it is for another firm, and a new one while its session is
/// infeasible or in doubt. One that was accepted before is then held, and may be repeated.
bool refuse_if_unsendable(const Call& call, NodeId to, std::string_view id, Intake intake) {
  const Gateway& gateway = call.gateway();
  if (gateway.transport() == nullptr) {
    call.refuse_as_displaced();
    return true;
  }
  if (is_for_another_firm(call, to)) {
    call.refuse(409, "session_closing",
                fmt::format("the map knows none of the keys that {} had when this batch was made, so another firm may "
                            "have that id now: ask the operator. `relaymesh files release` sends the "
                            "hot folders' files to that firm",
                            gateway.name_of(to)));
    return true;
  }
  const bool is_infeasible = intake == Intake::kRefusing;
  if ((!is_infeasible && intake != Intake::kChecking) || gateway.custody(to).knows(to, id)) return false;
  const protocol::SessionReport report = gateway.session(to);
  const Cause cause = outbound_cause(gateway, report).value_or(cut_cause(gateway, report));
  call.refuse(is_infeasible ? 422 : 503, is_infeasible ? "infeasible" : "checking_routes",
              fmt::format("{}. Nothing was sent: try again later, or {}", cause.what, cause.next_step),
              cut_view(gateway, report));
  return true;
}

void refuse_batch(const Call& call, NodeId to, std::string_view id, const custody::Refusal& refusal) {
  if (refusal.code == Code::kSpoolFull) call.gateway().note_spool(to, true);
  const bool passing = refusal.code == Code::kSpoolFull || refusal.code == Code::kCatchingUp;
  if (!passing || !refuse_if_unsendable(call, to, id, call.gateway().intake(to))) call.refuse(session_to(to), refusal);
}

const std::string& recent_problem(const Call& call, NodeId to) {
  const Gateway& gateway = call.gateway();
  auto& [found_at, problem] = call.api().recent_problems[to];
  if (gateway.runtime().now() >= found_at + kProblemLife) {
    found_at = gateway.runtime().now();
    const std::optional<Cause> cause = outbound_cause(gateway, gateway.session(to));
    problem = cause ? cause->text() : "";
  }
  return problem;
}

void answer_with_receipt(const Call& call, NodeId to, const std::string& id,
                         const std::optional<custody::Receipt>& receipt) {
  if (receipt) return call.answer_with(*receipt);
  const Gateway& gateway = call.gateway();
  json::object body{{"id", id}};
  if (const auto sent = gateway.custody(to).find_sent(to, id)) {
    const custody::OutboxStats outbox = gateway.custody(to).outbox_stats(to);
    body = batch_view(sent->batch);
    body["sent_bytes"] = sent_bytes(outbox, *sent);
    body["batches_ahead"] = sent->batch.seq - std::min(sent->batch.seq, outbox.receipted_seq + 1);
  } else if (const auto stated = StatedDigests::parse(call.request().headers);
             call.request().method == "PUT" && stated) {
    // A gateway that is no longer sure of its chain tells no number, only what the request stated and it has checked.
    if (const auto& sha256 = stated->sha256()) body["sha256"] = to_hex(*sha256);
    if (const auto& bytes = call.request().content_length) body["bytes"] = *bytes;
  }
  body["to"] = gateway.name_of(to);
  body["state"] = "displaced";
  if (gateway.transport() != nullptr) {
    // A session that has left the map holds its batches as an infeasible one does.
    body["state"] = gateway.sends_to(to) ? gateway.state_name(to) : "infeasible";
    if (const std::string& problem = recent_problem(call, to); !problem.empty()) body["problem"] = problem;
  }
  call.answer(202, std::move(body));
}

/// An upload that is being read, or waits in the lobby. The API owns it until it is submitted.
struct Arrival : Transfer {
  std::unique_ptr<custody::Upload> upload;
  std::optional<BodyReader> reader;
};

void submit(const Call& call, NodeId to, const std::string& id, std::unique_ptr<custody::Upload> upload, Intake intake,
            Duration wait) {
  if (refuse_if_unsendable(call, to, id, intake)) return;
  if (!call.gateway().custody(to).knows(to, id)) call.gateway().note_spool(to, false);
  call.gateway().custody(to).submit(std::move(upload), call.while_here(wait), [call, to, id](const auto& receipt) {
    receipt ? answer_with_receipt(call, to, id, *receipt) : refuse_batch(call, to, id, receipt.error());
  });
}

/// A new batch is neither accepted nor refused on a state that tests may be about to change. The time that this takes
/// comes out of its `wait`.
void submit_once_sure(const Call& call, NodeId to, const std::string& id, const std::weak_ptr<Arrival>& arrival,
                      Duration wait) {
  Runtime& runtime = call.gateway().runtime();
  const auto until = std::make_shared<Instant>(runtime.now() + wait);
  const auto go_on = [=, &runtime](Intake intake) {
    const std::shared_ptr<Arrival> whole = arrival.lock();
    if (whole == nullptr) return;
    call.api().transfers.remove(*whole);
    submit(call, to, id, std::move(whole->upload), intake, std::max<Duration>(*until - runtime.now(), 0s));
  };
  if (call.gateway().custody(to).knows(to, id)) return go_on(Intake::kOpen);
  call.exchange().on_gone([until] { *until = {}; });
  call.api().lobby.enter(to, {[until, &runtime] { return runtime.now() >= *until; }, go_on});
}

}  // namespace

void put_batch(const Call& call, NodeId to, const std::string& id) {
  const custody::Outcome<Duration> wait = call.wait(kDefaultPutWait);
  if (!wait) return call.refuse(wait.error());
  auto digests = StatedDigests::parse(call.request().headers);
  if (!digests) return call.refuse(digests.error());
  custody::Submission submission{.id = id, .bytes = call.request().content_length, .sha256 = digests->sha256()};
  if (const auto after = call.request().headers.find("After")) {
    submission.after = io::percent_decode(*after);
    if (!submission.after) return call.refuse_as_invalid("After must be an id as a path has it: write a % as %25");
  }
  if (const auto header = call.request().headers.find("Batch-Name")) {
    submission.name = io::percent_decode(*header).value_or("");
    if (submission.name.empty()) return call.refuse_as_invalid("Batch-Name must be percent-encoded, and not empty");
  }

  auto upload = call.gateway().custody(to).begin_upload(to, std::move(submission));
  if (!upload) return refuse_batch(call, to, id, upload.error());
  const Intake intake = call.gateway().intake(to);
  if (refuse_if_unsendable(call, to, id, intake == Intake::kChecking && *wait > 0s ? Intake::kWaiting : intake)) return;
  if (call.request().content_length && !call.request().headers.find("Content-Length")) {
    return call.refuse_as_invalid("no batch came with this request: give a Content-Length, even of 0, or send chunks");
  }
  const auto arrival = std::make_shared<Arrival>();
  arrival->upload = std::move(*upload);
  call.api().transfers.add(to, arrival);
  const auto on_end = [=, wait = *wait, weak = std::weak_ptr(arrival)](const custody::Outcome<void>& read) {
    if (read) return submit_once_sure(call, to, id, weak, wait);
    const std::shared_ptr<Arrival> ended = weak.lock();
    call.api().transfers.remove(*ended);
    refuse_batch(call, to, id, read.error());
  };
  // A batch with no room is refused before its client is asked for the body.
  arrival->upload->write({}, [=, &begun = *arrival, stated = std::make_shared<StatedDigests>(std::move(*digests))](
                                 const custody::Outcome<void>& has_room) {
    if (!has_room) return on_end(has_room);
    begun.reader.emplace(call, to, *begun.upload, std::move(*stated), on_end);
  });
}

void get_receipt(const Call& call, NodeId to, const std::string& id) {
  const custody::Outcome<Duration> wait = call.wait(0s);
  if (!wait) return call.refuse(wait.error());
  call.gateway().custody(to).receipt(to, id, call.while_here(*wait), [call, to, id](const auto& receipt) {
    receipt ? answer_with_receipt(call, to, id, *receipt) : call.refuse(session_to(to), receipt.error());
  });
}

void list_sent(const Call& call, NodeId to) {
  const custody::Custody& custody = call.gateway().custody(to);
  const auto page = call.page<custody::SentBatch>([&](uint64_t after) { return custody.list_sent(to, after); },
                                                  [&](std::string_view id) { return custody.find_sent(to, id); });
  if (!page) return call.refuse(page.error());
  json::array batches;
  for (const custody::SentBatch& sent : *page) batches.push_back(sent_view(sent));
  const custody::OutboxStats outbox = custody.outbox_stats(to);
  json::array dropped;
  if (const auto id = call.request().query.find("id"); id != call.request().query.end()) {
    for (const crypto::Digest& sha256 : custody.dropped(to, id->second)) dropped.emplace_back(to_hex(sha256));
  }
  json::object answer{{"to", call.gateway().name_of(to)},
                      {"batches", std::move(batches)},
                      {"epoch", outbox.epoch},
                      {"previous_epoch", outbox.previous_epoch},
                      {"peer_epoch", outbox.peer_epoch},
                      {"dropped", std::move(dropped)},
                      {"accepted_through", outbox.last_seq},
                      {"collected_through", outbox.collected_seq},
                      {"forgotten_through", outbox.forgotten_seq}};
  call.answer_with_page(session_to(to), std::move(answer), "accepted_through");
}

}  // namespace relaymesh::gateway
