#include <boost/json/parse.hpp>
#include <boost/json/value_from.hpp>

#include "gateway/api/body_reader.h"
#include "gateway/api/handlers.h"
#include "gateway/api/properties.h"
#include "gateway/api/submitting.h"
#include "gateway/api/views.h"

namespace relaymesh::gateway {
namespace {

namespace json = boost::json;

constexpr size_t kMaxLookups = 2000;
using protocol::Intake;

bool refuse_if_unsendable(const Call& call, const ChannelId& to, std::string_view id, Intake intake,
                          custody::Upload& upload) {
  const std::optional<Rejection> obstacle = find_obstacle(call, to, id, intake);
  if (!obstacle) return false;
  upload.note_refusal(obstacle->message);
  call.refuse(*obstacle);
  return true;
}

void refuse_batch(const Call& call, const ChannelId& to, std::string_view id, const custody::Refusal& refusal) {
  explain_refusal(call, to, id, refusal, [call](const Rejection& rejection) { call.refuse(rejection); });
}

void answer_with_receipt(const Call& call, const ChannelId& to, const std::string& id,
                         const std::optional<custody::Receipt>& receipt) {
  DroppedProperties dropped;
  const auto compare = [&, &request = call.request()](const custody::Details& kept) {
    if (request.method == "PUT") dropped.compare(incidental_properties(request.headers), kept);
    return dropped.headers();
  };
  if (receipt) return call.answer_with(*receipt, compare(receipt->details));
  const Gateway& gateway = call.gateway();
  json::object body{{"id", id}};
  if (const auto sent = gateway.custody(to).find_sent(to, id)) {
    const custody::OutboxStats outbox = gateway.custody(to).outbox_stats(to);
    compare(sent->batch.details);
    body = batch_view(sent->batch);
    body["sent_bytes"] = sent_bytes(outbox, *sent);
    body["batches_ahead"] = sent->batch.seq - std::min(sent->batch.seq, outbox.receipted_seq + 1);
  } else if (const auto stated = StatedDigests::parse(call.request().headers);
             call.request().method == "PUT" && stated) {
    // A gateway that is no longer sure of its chain tells no number, only what the request stated and it has checked.
    if (const auto& sha256 = stated->sha256()) body["sha256"] = to_hex(*sha256);
    if (const auto& bytes = call.request().content_length; bytes && !call.request().parameter("body"))
      body["bytes"] = *bytes;
  }
  // The peer has not been asked, and a clone of this gateway may have delivered it.
  body["delivery"] = "unknown";
  describe_session(call, to, body);
  call.answer(202, std::move(body), dropped.headers());
}

void answer_with_verdict(const Call& call, const ChannelId& to, const std::string& id,
                         const custody::Verdict& verdict) {
  verdict ? answer_with_receipt(call, to, id, *verdict) : refuse_batch(call, to, id, verdict.error());
}

/// An upload that is being read, or waits in the lobby. The API owns it until it is submitted.
struct PendingUpload : Transfer {
  std::unique_ptr<custody::Upload> upload;
  std::optional<BodyReader> reader;
};

void submit(const Call& call, const ChannelId& to, const std::string& id, std::unique_ptr<custody::Upload> upload,
            Intake intake, Duration wait) {
  if (refuse_if_unsendable(call, to, id, intake, *upload)) return;
  if (!call.gateway().custody(to).knows(to, id)) call.gateway().note_spool(to, false);
  call.gateway().custody(to).submit(std::move(upload), call.while_here(wait),
                                    std::bind_front(answer_with_verdict, call, to, id));
}

/// Most small batches come with their request's head, and then need no upload.
bool submit_early_body(const Call& call, const ChannelId& to, const custody::Submission& submission, Intake intake,
                       Duration wait) {
  Buffer body = call.exchange().early_body();
  if (body.empty() || call.request().parameter("body")) return false;
  const std::optional<custody::ShortSums> sums = custody::ShortSums::of(body.view());
  const custody::WholeBatch batch{submission, std::move(body), sums};
  return submit_as_run(call, to, {&batch, 1}, intake, wait,
                       [call, to, id = submission.id](const std::vector<custody::Verdict>& verdicts) {
                         answer_with_verdict(call, to, id, verdicts.front());
                       });
}

void submit_once_sure(const Call& call, const ChannelId& to, const std::string& id,
                      const std::weak_ptr<PendingUpload>& arrival, Duration wait) {
  const auto go_on = [=](Intake intake, Duration wait_left) {
    const std::shared_ptr<PendingUpload> whole = arrival.lock();
    if (whole == nullptr) return;
    call.api().transfers.remove(*whole);
    submit(call, to, id, std::move(whole->upload), intake, wait_left);
  };
  call.gateway().custody(to).knows(to, id) ? go_on(Intake::kOpen, wait) : once_sure_of_session(call, to, wait, go_on);
}

custody::Outcome<std::unique_ptr<custody::Upload>> begin_upload(const Call& call, const ChannelId& to,
                                                                custody::Submission submission, bool takes_room) {
  const std::optional<std::string_view> body = call.request().parameter("body");
  if (!body) {
    if (takes_room) submission.bytes = call.request().content_length;
    return call.gateway().custody(to).begin_upload(to, std::move(submission));
  }
  if (ends_with_sha256(call.request())) {
    const uint64_t length = call.request().content_length.value_or(0);
    const auto is_digest = [](const auto& field) { return io::names_digest(field.first); };
    if (length < sizeof(crypto::Digest) || std::ranges::any_of(call.request().headers.fields, is_digest)) {
      return custody::refuse(custody::Refusal::Code::kInvalid,
                             "body=with-sha256 goes with a Content-Length of 32 or more, and no digest in a header");
    }
    if (takes_room) submission.bytes = length - sizeof(crypto::Digest);
    return call.gateway().custody(to).begin_upload(to, std::move(submission));
  }
  if (body != "spooled" || !submission.sha256 || call.request().content_length != 0)
    return custody::refuse(custody::Refusal::Code::kInvalid, "body=spooled goes with Batch-Sha256 and an empty body");
  return call.gateway().custody(to).begin_shared(to, std::move(submission));
}

json::object page_view(const Call& call, const ChannelId& to, const std::vector<custody::SentBatch>& page,
                       std::span<const std::string> ids) {
  const custody::Custody& custody = call.gateway().custody(to);
  json::array batches;
  for (const custody::SentBatch& sent : page) batches.push_back(sent_view(sent));
  json::array dropped;
  std::set<std::string> perhaps_dropped;
  for (const std::string& id : ids) {
    for (const crypto::Digest& sha256 : custody.dropped(to, id)) dropped.emplace_back(to_hex(sha256));
    for (std::string& prefix : custody.perhaps_dropped(to, id)) perhaps_dropped.insert(std::move(prefix));
  }
  const custody::OutboxStats outbox = custody.outbox_stats(to);
  json::object view =
      in_channel(to.name, {{"to", call.gateway().name_of(to.peer)},
                           {"batches", std::move(batches)},
                           {"epoch", outbox.epoch},
                           {"previous_epoch", outbox.previous_epoch},
                           {"peer_epoch", outbox.peer_epoch},
                           {"dropped", std::move(dropped)},
                           {"unlisted_drops", outbox.has_unlisted_drops},
                           {"perhaps_dropped", json::array(perhaps_dropped.begin(), perhaps_dropped.end())},
                           {"accepted_through", outbox.last_seq},
                           {"collected_through", outbox.collected_seq},
                           {"forgotten_through", outbox.forgotten_seq}});
  view["peer_keys"] = json::value_from(keys_of(call.gateway().map().enrolment(to.peer)));
  view["name_retention_seconds"] = outbox.names_kept_for / 1s;
  // A session that has left the map is listed from a disk that may be an old one, with nobody to ask.
  if ((outbox.catching_up || outbox.forked) && !call.accepts_stale()) view.erase("accepted_through");
  return view;
}

void answer_lookup(const Call& call, const ChannelId& to, const std::vector<std::string>& ids) {
  if (call.gateway().is_displaced()) return call.refuse_as_displaced();
  std::vector<custody::SentBatch> page;
  for (const std::string& id : ids) {
    custody::Outcome<custody::SentBatch> sent = call.gateway().custody(to).find_sent(to, id);
    if (!sent && sent.error().code != custody::Refusal::Code::kUnknownBatch) return call.refuse(sent.error());
    if (sent) page.push_back(std::move(*sent));
  }
  json::object view = page_view(call, to, page, ids);
  if (page.size() == ids.size()) return call.answer_with_page(session_to(to), std::move(view), "accepted_through");
  call.once_confirmed({session_to(to)}, [call, view = std::move(view)] { call.answer(200, view); });
}

}  // namespace

void put_batch(const Call& call, const ChannelId& to, const std::string& id) {
  const custody::Outcome<Duration> wait = call.wait(kDefaultPutWait);
  if (!wait) return call.refuse(wait.error());
  auto digests = StatedDigests::parse(call.request().headers);
  if (!digests) return call.refuse(digests.error());
  auto submission = parse_submission(call.request().headers, *digests);
  if (!submission) return call.refuse(submission.error());
  submission->id = id;

  const Intake intake = call.gateway().intake(to.peer);
  if (!digests->has_others() && submit_early_body(call, to, *submission, intake, *wait)) return;
  const auto obstacle = find_obstacle(call, to, id, intake == Intake::kChecking ? Intake::kWaiting : intake);
  // The outbox's refusals come first, but no collected copy must give way to a batch that cannot be sent.
  auto upload = begin_upload(call, to, std::move(*submission), !obstacle);
  if (!upload) return refuse_batch(call, to, id, upload.error());
  if (obstacle) {
    (*upload)->note_refusal(obstacle->message);
    return call.refuse(*obstacle);
  }
  if (call.request().content_length && !call.request().headers.find("Content-Length")) {
    return call.refuse_as_invalid("no batch came with this request: give a Content-Length, even of 0, or send chunks");
  }
  const auto arrival = std::make_shared<PendingUpload>();
  arrival->upload = std::move(*upload);
  call.api().transfers.add_upload(to.peer, arrival, call.exchange());
  const auto on_end = [=, wait = *wait, weak = std::weak_ptr(arrival)](const custody::Outcome<void>& read) {
    read ? submit_once_sure(call, to, id, weak, wait) : refuse_batch(call, to, id, read.error());
  };
  const auto stated = std::make_shared<StatedDigests>(std::move(*digests));
  const auto read_body = [=, weak = std::weak_ptr(arrival)](Intake found, Duration /*wait_left*/) {
    const std::shared_ptr<PendingUpload> held = weak.lock();
    if (held == nullptr || refuse_if_unsendable(call, to, id, found, *held->upload)) return;
    // A batch with no room is refused before its client is asked for the body.
    held->upload->write({}, [=, &begun = *held](const custody::Outcome<void>& has_room) {
      if (!has_room) return on_end(has_room);
      begun.reader.emplace(call, to.peer, *begun.upload, std::move(*stated), on_end);
    });
  };
  // So is one that has no `wait` in which to outlast a doubt.
  const bool is_hasty = intake == Intake::kChecking && *wait == 0s && !call.gateway().custody(to).knows(to, id);
  is_hasty ? once_sure_of_session(call, to, 0s, read_body) : read_body(Intake::kOpen, *wait);
}

void get_receipt(const Call& call, const ChannelId& to, const std::string& id) {
  const custody::Outcome<Duration> wait = call.wait(0s);
  if (!wait) return call.refuse(wait.error());
  call.gateway().custody(to).receipt(to, id, call.while_here(*wait), [call, to, id](const auto& receipt) {
    receipt ? answer_with_receipt(call, to, id, *receipt) : call.refuse(session_to(to), receipt.error());
  });
}

void withdraw_batch(const Call& call, const ChannelId& to, const std::string& id) {
  const custody::Outcome<Duration> wait = call.wait(kDefaultPutWait);
  if (!wait) return call.refuse(wait.error());
  call.gateway().custody(to).withdraw(to, id, call.while_here(*wait), [call, to, id](const custody::Verdict& verdict) {
    if (!verdict) return call.refuse(session_to(to), verdict.error());
    const std::optional<custody::Receipt>& receipt = *verdict;
    // A `202` would call it pending, though this disk may be from before its receipt.
    if (const auto sent = receipt ? custody::SentBatch() : call.gateway().custody(to).find_sent(to, id); !sent) {
      return call.refuse(504, "in_doubt", "the withdrawal is stored, but may be too late: " + sent.error().message, {},
                         {{{"Retry-After", "1"}}});
    }
    if (!receipt || receipt->fate() == custody::Fate::kInDoubt) return answer_with_receipt(call, to, id, receipt);
    if (receipt->fate() == custody::Fate::kVoid) return call.answer(200, Rejection::stopped(*receipt).details);
    call.refuse(409, "too_late", fmt::format("{} has stored batch {} already", receipt->to, receipt->seq),
                {{"receipt", json::parse(custody::to_json(*receipt))}});
  });
}

void get_receipts(const Call& call, const ChannelId& to) {
  const custody::Outcome<Duration> wait = call.wait(0s);
  if (!wait) return call.refuse(wait.error());
  const custody::Outcome<uint64_t> after = parse_seq(call.request().parameter("after").value_or("0"), "after");
  if (!after) return call.refuse(after.error());
  call.gateway().custody(to).receipts(to, *after, call.while_here(*wait), [call, to](auto page) {
    if (!page) return call.refuse(page.error());
    if (page->empty())
      return call.once_confirmed({session_to(to)}, [call] { call.answer(200, {{"receipts", json::array()}}); });
    const size_t count = page->size();
    if (!call.reserve(to.peer, custody::Side::kOutbox, count * RequestBudget::kBatchBytes))
      return call.refuse(busy_refusal());
    call.answer_with_text(200, count, [receipts = std::move(*page)] {
      std::string stored = R"({"receipts":[)";
      std::string stopped;
      for (const custody::Receipt& receipt : receipts) {
        std::string& text = is_stopped(receipt.fate()) ? stopped : stored;
        text.append(text.ends_with('}') ? "," : "").append(custody::to_json(receipt));
      }
      return stored.append(stopped.empty() ? "" : R"(],"stopped":[)").append(stopped).append("]}\n");
    });
  });
}

void list_sent(const Call& call, const ChannelId& to) {
  const custody::Custody& custody = call.gateway().custody(to);
  const auto page = call.page<custody::SentBatch>([&](uint64_t after) { return custody.list_sent(to, after); },
                                                  [&](std::string_view id) { return custody.find_sent(to, id); });
  if (!page) return call.refuse(page.error());
  std::vector<std::string> ids;
  if (const auto id = call.request().parameter("id")) ids.emplace_back(*id);
  json::object view = page_view(call, to, *page, ids);
  if (!ids.empty()) add_later_files(call, to, ids.front(), view);
  call.answer_with_page(session_to(to), std::move(view), "accepted_through");
}

void look_up_sent(const Call& request, const ChannelId& to) {
  request.read_object([to](const Call& call, const json::object& body) {
    const json::array* given = body.size() == 1 && body.contains("ids") ? body.at("ids").if_array() : nullptr;
    if (given == nullptr || given->size() > kMaxLookups || !std::ranges::all_of(*given, &json::value::is_string))
      return call.refuse_as_invalid(
          fmt::format(R"(the body must be {{"ids": [ID, ...]}}, with at most {})", kMaxLookups));
    custody::Lookup lookup{.sent = true};
    for (const json::value& id : *given) lookup.ids.emplace_back(id.get_string());
    call.gateway().custody(to).prefetch(to, lookup, [call, to, ids = lookup.ids] { answer_lookup(call, to, ids); });
  });
}

}  // namespace relaymesh::gateway
