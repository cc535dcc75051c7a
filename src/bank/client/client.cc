#include "bank/client/client.h"

#include <boost/json/serialize.hpp>

#include "bank/client/fields.h"
#include "custody/receipts/receipt.h"

namespace relaymesh::bank {
namespace {

namespace json = boost::json;

constexpr size_t kMostLookups = 2000;

/// The gateway then answers without asking the peer, and so even while that is down.
io::HttpCall perhaps_stale(io::HttpCall call, bool accepts_stale = true) {
  if (accepts_stale) call.headers.add("Cache-Control", "max-stale");
  return call;
}

io::HttpCall with_body(std::string method, std::string target, const json::value& body) {
  return {.method = std::move(method),
          .target = std::move(target),
          .body = Buffer::copy_of(as_bytes(json::serialize(body)))};
}

/// Whether a request for fewer batches may fare better.
bool is_turned_down(const Result<io::HttpResponse>& response) {
  return response && std::ranges::count(std::array{400, 403, 404, 405, 413, 501}, response->status) > 0;
}

/// A gateway's own 503 has had no effect, but a proxy's may have.
bool may_hide_effect(const Result<io::HttpResponse>& response) {
  if (!response) return true;
  if (response->status != 503) return response->status / 100 == 5;
  return text_at(parse_json(response->body_text()), "/error").empty();
}

bool is_to(const PeerChannel& peer, const json::value& body) {
  return text_at(body, "/to") == peer.peer && text_at(body, "/channel") == peer.channel;
}

/// Whether it is a whole receipt, or word of a pending or stopped batch, for exactly this file.
bool is_about(const PeerChannel& peer, const Submission& file, const Answer& answer) {
  const json::value& body = answer.is_stopped() ? answer.body.at("proof") : answer.body;
  const bool is_whole = answer.status == 200 || answer.is_stopped() ? has(body, "/outcome") == answer.is_stopped() &&
                                                                          custody::parse_receipt(json::serialize(body))
                                                                    : answer.status == 202 && has(body, "/state");
  return is_whole && is_to(peer, body) && text_at(body, "/id") == file.id &&
         count_at(body, "/bytes") == file.content.stamp.bytes &&
         text_at(body, "/sha256") == to_hex(file.content.sha256);
}

/// A gateway of 0.6.0 or earlier ignores those headers, and a proxy may drop them and add its own.
bool lacks_details(const Submission& file, const json::value& batch) {
  const auto is_lacking = [&](const auto& property) {
    // The gateway itself compares a repeat's values. Each try may have a place of its own in a trace.
    const bool is_of_one_try = property.first == "traceparent" || property.first == "tracestate";
    return !has(batch, is_of_one_try ? "/properties" : "/properties/" + property.first);
  };
  return has(batch, "/sha256") && has(batch, "/seq") &&
         (std::ranges::any_of(file.properties, is_lacking) || (file.expires_at && !has(batch, "/expires_at")));
}

tl::unexpected<Error> not_a_receipt(const Submission& file) {
  return not_a_gateway(fmt::format("a receipt for the bytes of {}", file.id));
}

/// What one of a request's many batches would have been answered alone.
Answer answer_to_part(const Answer& whole, size_t place) {
  const json::array& parts = list_at(whole.body, "/batches");
  if (!whole.succeeded() || place >= parts.size() || !parts[place].is_object()) return whole;
  if (has(parts[place], "/receipt")) return {200, parts[place].at("receipt")};
  json::object body = parts[place].get_object();
  body.insert({{"to", text_at(whole.body, "/to")}, {"state", text_at(whole.body, "/state")}});
  if (has(whole.body, "/channel")) body["channel"] = text_at(whole.body, "/channel");
  return {static_cast<int>(count_at(parts[place], "/status")), std::move(body)};
}

}  // namespace

bool will_pass(std::string_view code) {
  return code == "catching_up" || code == "checking_routes" || code == "spool_full" || code == "no_owner" ||
         code == "in_doubt";
}

std::string Answer::code() const { return text_at(body, "/error"); }

bool Answer::is_stopped() const { return status == 410 && has(body, "/proof/outcome"); }

tl::unexpected<Error> Answer::refusal() const {
  if (code().empty()) return fail("the server answered {}: check that the URL is a gateway's", status);
  return fail("{} ({} {})", text_at(body, "/message"), status, code());
}

Result<Client> Client::create(io::HttpClientOptions options) {
  RM_ASSIGN(Members members, Members::create(std::move(options)));
  return Client(std::move(members));
}

Result<io::HttpResponse> Client::call(const io::HttpCall& same, std::optional<Duration> wait) {
  const auto make = [&](Duration allowed) {
    io::HttpCall call = same;
    if (!wait) return call;
    const size_t mark = std::min(call.target.find('?'), call.target.size());
    call.target.replace(mark, 1, fmt::format("?wait={}{}", to_seconds(allowed), mark < call.target.size() ? "&" : ""));
    return call;
  };
  return members_.call({make, wait.value_or(0s)});
}

Submitted Client::submit(const PeerChannel& peer, std::span<const Submission> files, const std::string& after,
                         const std::string& peer_keys, const Progress& progress) {
  files = files.first(Upload::most_together(files));
  Submitted done;
  Upload upload(files, progress);
  const auto make = [&](Duration /*wait*/) {
    upload = Upload(files, progress);
    io::HttpCall call = upload.call(peer);
    if (!after.empty()) call.headers.add("After", io::percent_encode(after));
    if (!after.empty() && !files[0].needs_predecessor) call.headers.add("After-Outcome", "any");
    if (files[0].was_sent_before) call.headers.add("Batch-Sent-Before", "true");
    if (!peer_keys.empty()) call.headers.add("Peer-Keys", peer_keys);
    return perhaps_stale(std::move(call), accepts_stale_);
  };
  // No other member's refusal rules out the effect of such a try.
  size_t unsure = 0;
  Submission hashed;
  const auto see_try = [&](const Result<io::HttpResponse>& tried) {
    if (const std::optional<crypto::Digest>& sha256 = upload.found_sha256()) {
      done.found_sha256 = sha256;
      hashed = files[0];
      hashed.content = {hashed.content.stamp, *sha256};
      files = {&hashed, 1};
    }
    if (upload.gave_all() && may_hide_effect(tried) && !is_turned_down(tried)) unsure = std::max(unsure, files.size());
  };
  uint64_t bytes = 0;
  for (const Submission& file : files) bytes += file.content.stamp.bytes;
  const Members::Request request{make, 0s, peer.peer, bytes, see_try};
  Result<io::HttpResponse> response = members_.call(request);
  while (files.size() > 1 && (!upload.fault() || is_turned_down(response))) {
    files = files.first(std::max<size_t>(1, upload.fault() ? files.size() / 16 : upload.files_read()));
    response = members_.call(request);
  }

  const Result<Answer> whole = answer_from(response);
  if (!whole) done.stop = tl::unexpected(upload.fault() ? whole.error() : upload.fault().error());
  done.is_files_fault = !whole && !upload.fault();
  for (size_t place = 0; done.stop && place < files.size(); ++place) {
    const Answer answer = answer_to_part(*whole, place);
    if (is_about(peer, files[place], answer)) {
      done.accepted.push_back(count_at(answer.body, "/seq"));
      continue;
    }
    done.stop = answer.succeeded() ? not_a_receipt(files[place]) : answer.refusal();
    if (text_at(answer.body, "/message").starts_with("there is no parameter details"))
      done.stop = fail("this gateway would deliver it without its properties or expiry. Upgrade it past 0.6.0");
    done.status = answer.status;
    done.code = answer.code();
    if ((answer.status / 100 != 4 && answer.status != 503) || done.code.empty()) unsure = files.size();
  }
  done.perhaps_taken = done.stop ? 0 : unsure - std::min(unsure, done.accepted.size());
  const bool could_not_look = done.status == 503 && done.code != "checking_routes";
  done.unsure = could_not_look ? files.size() - done.accepted.size() : done.perhaps_taken;
  return done;
}

Result<std::vector<Answer>> Client::receipts(const PeerChannel& peer, std::span<const Submission> files,
                                             Duration wait) {
  std::vector<Answer> answers;
  const std::string first = peer_path("outbox", peer, "/" + io::percent_encode(files[0].id));
  RM_ASSIGN(answers.emplace_back(), answer_from(call({.target = first}, wait)));
  if (answers[0].succeeded() && !is_about(peer, files[0], answers[0])) return not_a_receipt(files[0]);
  if (answers[0].is_stopped() && !is_about(peer, files[0], answers[0])) return not_a_receipt(files[0]);
  if (answers[0].succeeded() && lacks_details(files[0], answers[0].body)) {
    return fail(
        "{} was accepted without its properties or expiry: this gateway is too old for them, a proxy has dropped "
        "them, or it had that batch already",
        files[0].id);
  }
  if (answers[0].status != 200 || files.size() == 1) return answers;

  const std::string next = peer_path("receipts", peer, fmt::format("?after={}", count_at(answers[0].body, "/seq")));
  const json::value page = parse_json(call(perhaps_stale({.target = next})).value_or(io::HttpResponse()).body_text());
  for (const json::value& receipt : list_at(page, "/receipts")) {
    if (answers.size() == files.size() || text_at(receipt, "/id") != files[answers.size()].id) continue;
    if (Answer answer{200, receipt};
        is_about(peer, files[answers.size()], answer) && !lacks_details(files[answers.size()], receipt))
      answers.push_back(std::move(answer));
  }
  return answers;
}

Result<Answer> Client::withdraw(const PeerChannel& peer, const std::string& id, Duration wait) {
  const io::HttpCall request{.method = "DELETE", .target = peer_path("outbox", peer, "/" + io::percent_encode(id))};
  RM_ASSIGN(Answer answer, answer_from(call(request, wait)));
  const bool is_about_it =
      answer.status == 200 ? text_at(answer.body, "/proof/outcome") == "void" : answer.status == 202;
  if (answer.succeeded() && (!is_about_it || text_at(answer.body, "/id") != id))
    return not_a_gateway("about that batch");
  return answer;
}

Result<Downloaded> Client::download(Download download) {
  std::unique_ptr<IncomingFiles> arrival;
  Status written;
  const auto make = [&](Duration wait) {
    const bool resumes = arrival && written && arrival->partial_bytes() > 0;
    if (!resumes) arrival = std::make_unique<IncomingFiles>(download);
    const std::string onward =
        download.most_batches > 1 && !resumes ? fmt::format("/onward?limit={}&", download.most_batches) : "?";
    io::HttpCall get{.target = peer_path("inbox", download.peer,
                                         fmt::format("/{}{}wait={}", download.seq, onward, to_seconds(wait)))};
    if (!download.previous_chain.empty()) get.headers.add("Previous-Chain", download.previous_chain);
    if (resumes) arrival->ask_for_rest(get.headers);
    get.on_body = [&](const io::HttpResponse& head, ByteView piece) { return written = arrival->add(head, piece); };
    return perhaps_stale(std::move(get), accepts_stale_);
  };
  const Members::Request request{make, download.wait, download.peer.peer};
  Result<io::HttpResponse> response = members_.call(request);
  // A later batch's fault must not hold back the first.
  const bool may_come_alone =
      response ? is_turned_down(response) || response->status == 507 : written && !arrival->has_whole_batch();
  if (may_come_alone && std::exchange(download.most_batches, 1) > 1) response = members_.call(request);
  // A proxy or a poor line may end every answer early, so it goes on while each gets further.
  const auto is_cut_short = [&] { return written && (!response || response->status / 100 != 2); };
  for (uint64_t furthest = 0; is_cut_short() && arrival->partial_bytes() > furthest;) {
    furthest = arrival->partial_bytes();
    response = members_.call(request);
  }
  // Something on the way allows no ranges.
  if (arrival->partial_bytes() > 0 && (is_turned_down(response) || (response && response->status == 416))) {
    arrival.reset();
    response = members_.call(request);
  }
  if (written && response && response->status / 100 == 2 && response->status != 204)
    written = arrival->finish(*response);
  gateway_is_away_ = false;
  RM_ASSIGN(std::vector<SavedBatch> saved, arrival->take_saved());
  if (!saved.empty()) return Downloaded{{200}, std::move(saved)};
  RM_TRY(written);
  return answer_from(response).map([](Answer answer) { return Downloaded{std::move(answer)}; });
}

Result<Page> Client::find_sent(const PeerChannel& peer, std::span<const std::string> ids) {
  Page all;
  for (size_t most = kMostLookups; !ids.empty();) {
    const auto asked = ids.first(std::min(most, ids.size()));
    io::HttpCall lookup{.target = peer_path("outbox", peer, "?id=" + io::percent_encode(ids[0]))};
    if (most > 1)
      lookup = with_body("POST", peer_path("lookups", peer), {{"ids", json::array(asked.begin(), asked.end())}});
    const Result<io::HttpResponse> response = call(perhaps_stale(std::move(lookup)));
    if (is_turned_down(response) && std::exchange(most, 1) > 1) continue;
    RM_ASSIGN(const json::value body, success_from(response));
    if (!is_to(peer, body)) return not_a_gateway("about the batches that were asked for");
    RM_ASSIGN(Page page, parse_page(body));
    // The last page has the latest word on the rest.
    std::ranges::move(all.batches, std::back_inserter(page.batches));
    page.dropped.merge(all.dropped);
    page.perhaps_dropped.merge(all.perhaps_dropped);
    all = std::move(page);
    ids = ids.subspan(asked.size());
  }
  return all;
}

Result<json::value> Client::fork(const PeerChannel& peer) {
  json::array in_doubt;
  for (uint64_t after = 0;;) {
    RM_ASSIGN(json::value page, get(peer_path("forks", peer, fmt::format("?after={}", after)), "/forked"));
    if (!flag_at(page, "/forked")) return page;
    const uint64_t before = after;
    for (const json::value& batch : list_at(page, "/in_doubt")) {
      if (count_at(batch, "/seq") <= after) continue;
      after = count_at(batch, "/seq");
      in_doubt.push_back(batch);
    }
    if (after > before) continue;
    page.get_object()["in_doubt"] = std::move(in_doubt);
    return page;
  }
}

Result<std::optional<std::map<std::string, bool>>> Client::in_doubt(const PeerChannel& peer) {
  RM_ASSIGN(const json::value fork, this->fork(peer));
  if (!flag_at(fork, "/forked") || flag_at(fork, "/ends_by_itself") || flag_at(fork, "/ends_if_sent_again"))
    return std::nullopt;
  std::map<std::string, bool> ids;
  for (const json::value& batch : list_at(fork, "/in_doubt"))
    ids[text_at(batch, "/id")] = flag_at(batch, "/can_resend");
  return ids;
}

Result<Page> Client::list_received(const PeerChannel& peer, uint64_t after) {
  const std::string target = peer_path("inbox", peer, fmt::format("?after={}", after));
  return success_from(call(perhaps_stale({.target = target}))).and_then(parse_page);
}

Result<json::value> Client::list_peers() {
  const Members::Request request{
      .make = [](Duration /*wait*/) { return io::HttpCall{.target = "/v1/peers"}; },
      .is_enough = [](const io::HttpResponse& answer) { return has_all_peers(parse_json(answer.body_text())); }};
  RM_ASSIGN(json::value body, success_from(members_.call(request)));
  if (!has(body, "/peers")) return not_a_gateway("a gateway's");
  return body;
}

Result<json::value> Client::get(const std::string& target, std::string_view member, std::optional<Duration> wait) {
  RM_ASSIGN(json::value body, success_from(call(perhaps_stale({.target = target}, accepts_stale_), wait)));
  if (!has(body, member)) return not_a_gateway("a gateway's");
  return body;
}

Result<json::value> Client::ask(const std::string& target, const json::value& body, std::string_view member) {
  RM_ASSIGN(json::value answer, success_from(call(with_body("POST", target, body))));
  if (!has(answer, member)) return not_a_gateway("a gateway's");
  return answer;
}

Status Client::post(const std::string& target, const json::value& body, const std::string& method) {
  RM_ASSIGN(const Answer answer, offer(target, body, method));
  return answer.succeeded() ? Status() : answer.refusal();
}

Result<Answer> Client::ask(const std::string& target, const json::value& body) {
  return answer_from(members_.call(
      {.make = [&](Duration /*wait*/) { return with_body("POST", target, body); },
       .is_enough = [](const io::HttpResponse& answer) { return answer.status != 404 && answer.status != 405; }}));
}

Result<Answer> Client::look(const std::string& target) {
  return answer_from(call(perhaps_stale({.target = target}, accepts_stale_)));
}

Result<Answer> Client::offer(const std::string& target, const json::value& body, const std::string& method) {
  RM_ASSIGN(Answer answer, answer_from(call(with_body(method, target, body))));
  if (answer.succeeded() && answer.status != 204) return not_a_gateway("a gateway's");
  return answer;
}

Result<Answer> Client::answer_from(const Result<io::HttpResponse>& response) {
  gateway_is_away_ = true;
  gateway_catches_up_ = false;
  was_turned_down_ = is_turned_down(response);
  if (!response) return fail("no answer from the gateway at {}", response.error().message);
  Answer answer{response->status, parse_json(response->body_text())};
  // A proxy then answers in its place.
  const bool is_gateways = answer.status == 204 || answer.body.is_object();
  gateway_is_away_ = !is_gateways || (answer.status >= 502 && answer.status <= 504);
  gateway_catches_up_ = answer.code() == "catching_up";
  return answer;
}

Result<json::value> Client::success_from(const Result<io::HttpResponse>& response) {
  RM_ASSIGN(Answer answer, answer_from(response));
  if (!answer.succeeded()) return answer.refusal();
  return std::move(answer.body);
}

}  // namespace relaymesh::bank
