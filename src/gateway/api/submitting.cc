#include "gateway/api/submitting.h"

#include "gateway/api/properties.h"
#include "gateway/api/views.h"
#include "gateway/causes.h"

namespace relaymesh::gateway {
namespace {

using Code = custody::Refusal::Code;
using protocol::Intake;

constexpr Duration kProblemLife = 100ms;

/// By the header `Peer-Keys`.
bool is_for_another_firm(const Call& call, const ChannelId& to) {
  const std::optional<std::string_view> stated = call.request().headers.find("Peer-Keys");
  if (!stated) return false;
  const network::Enrolment& peer = call.gateway().map().enrolment(to.peer);
  const auto is_stated = [&](const crypto::PublicKey& key) { return stated->find(to_hex(key)) != std::string::npos; };
  return std::ranges::none_of(peer.keys, is_stated) && std::ranges::none_of(peer.former_keys, is_stated) &&
         std::ranges::none_of(peer.revocations, is_stated, &network::Revocation::key);
}

const std::string& recent_problem(const Call& call, const ChannelId& to) {
  const Gateway& gateway = call.gateway();
  auto& [found_at, problem] = call.api().recent_problems[to];
  if (gateway.runtime().now() >= found_at + kProblemLife) {
    found_at = gateway.runtime().now();
    const std::optional<Cause> cause = outbound_cause(gateway, gateway.session(to.peer), to.name);
    problem = cause ? cause->text() : "";
  }
  return problem;
}

}  // namespace

custody::Outcome<custody::Submission> parse_submission(const io::HttpHeaders& headers, const StatedDigests& digests) {
  custody::Submission submission{.sha256 = digests.sha256()};
  if (const auto after = headers.find("After")) {
    submission.after = io::percent_decode(*after);
    if (!submission.after)
      return custody::refuse(Code::kInvalid, "After must be an id as a path has it: write a % as %25");
  }
  if (const auto name = headers.find("Batch-Name")) {
    submission.name = io::percent_decode(*name).value_or("");
    if (submission.name.empty())
      return custody::refuse(Code::kInvalid, "Batch-Name must be percent-encoded, and not empty");
  }
  if (const auto outcome = headers.find("After-Outcome")) {
    submission.follows_any_fate = outcome == "any";
    if (!submission.follows_any_fate && outcome != "stored")
      return custody::refuse(Code::kInvalid, "After-Outcome must be `stored` or `any`");
  }
  if (const auto sent = headers.find("Batch-Sent-Before")) {
    if (sent != "true") return custody::refuse(Code::kInvalid, "Batch-Sent-Before must be `true`, or be left out");
    submission.was_sent_before = true;
  }
  if (const auto time = headers.find("Batch-Expires")) {
    submission.expires_at = custody::parse_rfc3339(*time);
    if (!submission.expires_at)
      return custody::refuse(Code::kInvalid, "Batch-Expires must be a time of RFC 3339, such as 2027-01-06T09:30:05Z");
  }
  RM_ASSIGN(submission.properties, stated_properties(headers));
  submission.incidental = incidental_properties(headers);
  return submission;
}

std::optional<Rejection> find_obstacle(const Call& call, const ChannelId& to, std::string_view id, Intake intake) {
  const Gateway& gateway = call.gateway();
  if (gateway.is_displaced()) return Rejection::displaced();
  if (is_for_another_firm(call, to)) {
    return Rejection{
        409, "session_closing",
        fmt::format("the map knows none of the keys that {} had when this batch was made, so another firm may "
                    "have that id now: ask the operator. `relaymesh files release` sends the "
                    "hot folders' files to that firm",
                    gateway.name_of(to.peer))};
  }
  if (const auto lapse = lapse_cause(gateway, to.peer); lapse && !gateway.custody(to).knows(to, id))
    return Rejection{503, "catching_up", lapse->text()};
  const bool is_infeasible = intake == Intake::kRefusing;
  if ((!is_infeasible && intake != Intake::kChecking) || gateway.custody(to).knows(to, id)) return std::nullopt;
  const protocol::SessionReport report = gateway.session(to.peer);
  const Cause cause = outbound_cause(gateway, report, to.name).value_or(cut_cause(gateway, report));
  const custody::OutboxStats outbox = gateway.custody(to).outbox_stats(to);
  const std::string advice = fmt::format(
      "{}. {}: try again later, or {}", cause.what,
      outbox.catching_up ? "This request sent nothing, but this gateway has yet to learn whether an earlier one did"
                         : "Nothing was sent",
      cause.next_step);
  if (!is_infeasible) return Rejection{503, "checking_routes", advice, cut_view(gateway, report)};
  // A disk that has never met the peer may stand in for a lost one, and relays that have failed keep it from asking.
  const bool may_be_lost = outbox.catching_up && outbox.previous_epoch.empty() && outbox.last_seq == 0;
  if (may_be_lost && report.cut_has_failed) return Rejection{503, "catching_up", advice, cut_view(gateway, report)};
  return Rejection{422, "infeasible", advice, cut_view(gateway, report)};
}

void explain_refusal(const Call& call, const ChannelId& to, std::string_view id, const custody::Refusal& refusal,
                     const std::function<void(const Rejection&)>& tell) {
  if (refusal.code == Code::kSpoolFull) call.gateway().note_spool(to, true);
  if (refusal.code == Code::kSpoolFull || refusal.code == Code::kCatchingUp) {
    if (const auto obstacle = find_obstacle(call, to, id, call.gateway().intake(to.peer))) return tell(*obstacle);
  }
  if (!refusal.denies) return tell(Rejection::of(refusal));
  call.confirm({session_to(to)}, [refusal, tell](const custody::Outcome<void>& confirmed) {
    tell(Rejection::of(confirmed ? refusal : confirmed.error()));
  });
}

void once_sure_of_session(const Call& call, const ChannelId& to, Duration wait,
                          std::function<void(Intake, Duration)> go_on) {
  Gateway& gateway = call.gateway();
  const auto patience = std::make_shared<Patience>(gateway.runtime().now() + wait);
  call.exchange().on_gone([patience] { patience->on_gone(); });
  const auto gives_up = [patience, &gateway, peer = to.peer] {
    const Instant now = gateway.runtime().now();
    // A session's report is too dear to make for every upload that waits.
    if (patience->wait_left(now) > 0s) return patience->has_run_out(0s, now);
    // A gateway that lags itself has yet to read the late answers by which it would know that the mesh does.
    return patience->has_run_out(std::max(gateway.session(peer).lag, gateway.own_lag()), now);
  };
  call.api().lobby.enter(to.peer, {gives_up, [patience, &gateway, go_on = std::move(go_on)](Intake intake) {
                                     go_on(intake, patience->wait_left(gateway.runtime().now()));
                                   }});
}

bool submit_as_run(const Call& call, const ChannelId& to, std::span<const custody::WholeBatch> batches, Intake intake,
                   Duration wait, custody::VerdictsReply reply) {
  if (intake != Intake::kOpen || call.api().lobby.has_guests_for(to.peer) || batches.empty() ||
      find_obstacle(call, to, batches.front().submission.id, intake) ||
      !call.gateway().custody(to).submit_run(to, batches, call.while_here(wait), std::move(reply)))
    return false;
  call.gateway().note_spool(to, false);
  return true;
}

void describe_session(const Call& call, const ChannelId& to, boost::json::object& body) {
  const Gateway& gateway = call.gateway();
  body["to"] = gateway.name_of(to.peer);
  if (!to.name.empty()) body["channel"] = to.name;
  body["state"] = "displaced";
  if (!gateway.is_displaced()) {
    // A session that has left the map holds its batches as an infeasible one does.
    body["state"] = gateway.sends_to(to) ? gateway.state_name(to) : "infeasible";
    if (const std::string& problem = recent_problem(call, to); !problem.empty()) body["problem"] = problem;
  }
}

}  // namespace relaymesh::gateway
