#include "bank/client/client.h"

#include <unistd.h>

#include <atomic>
#include <boost/json/serialize.hpp>
#include <charconv>
#include <future>
#include <numeric>
#include <sstream>

#include "bank/client/fields.h"
#include "custody/receipts/receipt.h"

namespace relaymesh::bank {
namespace {

namespace json = boost::json;

constexpr size_t kPieceBytes = 1024 * 1024;
/// Each submission waits for one of the gateway's commits, so it takes many at once to be quick.
constexpr size_t kMostSubmissions = 256;
/// When many peers are busy in one process, they share this many, though each has `kConnections`.
constexpr size_t kSharedSubmissions = 1024;
/// Where there is another member to ask. It outlasts a change of owner.
constexpr Duration kMemberPatience = 8s;

/// A file on its way up. It is open only while it is read.
class Upload {
 public:
  explicit Upload(const Submission& submission) : submission_(submission) {}

  io::HttpCall call(std::string target) {
    const uint64_t bytes = submission_.content.stamp.bytes;
    const auto next = [this](const io::PieceCallback& give) {
      Result<Buffer> piece = read_piece();
      if (!piece) fault = piece.error();
      give(std::move(piece));
    };
    io::HttpCall put{.method = "PUT", .target = std::move(target), .streamed_body = io::StreamedBody{bytes, next}};
    put.headers.add("Batch-Sha256", to_hex(submission_.content.sha256));
    // A refusal then comes before the bytes, at the price of a round trip.
    if (bytes > kPieceBytes) put.headers.add("Expect", "100-continue");
    if (!submission_.after.empty()) put.headers.add("After", io::percent_encode(submission_.after));
    if (!submission_.name.empty()) put.headers.add("Batch-Name", io::percent_encode(submission_.name));
    if (!submission_.peer_keys.empty()) put.headers.add("Peer-Keys", submission_.peer_keys);
    return put;
  }

  /// No gateway accepts it before that.
  [[nodiscard]] bool gave_all() const { return read_bytes_ == submission_.content.stamp.bytes; }

  std::optional<Error> fault;

 private:
  Result<Buffer> read_piece() {
    if (read_bytes_ == 0) {
      RM_ASSIGN(file_, open_to_read(submission_.file));
    }
    const uint64_t bytes = submission_.content.stamp.bytes;
    Buffer piece = Buffer::allocate(std::min<uint64_t>(kPieceBytes, bytes - read_bytes_));
    const ssize_t got = ::read(file_.descriptor.get(), piece.writable().data(), piece.size());
    if (got < 0) return cannot("read", submission_.file);
    const FileStamp now = stamp_of(file_.descriptor).value_or(FileStamp());
    if (got == 0 || now.bytes != bytes || now.written_ns != submission_.content.stamp.written_ns) {
      return fail("{} changed while it was being sent, so nothing is delivered", submission_.file.string());
    }
    read_bytes_ += got;
    if (read_bytes_ == bytes) file_ = OpenFile();
    if (submission_.progress) submission_.progress(read_bytes_, bytes);
    return piece.slice(0, got);
  }

  const Submission& submission_;
  OpenFile file_;
  uint64_t read_bytes_ = 0;
};

/// A batch on its way into a file, which is made when the first of its bytes comes.
class Arrival {
 public:
  explicit Arrival(const Download& download) : download_(download) {}

  io::HttpCall call() {
    io::HttpCall get{.target = fmt::format("{}/{}?wait={}", peer_path("inbox", download_.peer), download_.seq,
                                           to_seconds(download_.wait))};
    if (!download_.previous_chain.empty()) get.headers.add("Previous-Chain", download_.previous_chain);
    get.on_body = [this](const io::HttpResponse& head, ByteView piece) {
      written = write(head, piece);
      return written;
    };
    return get;
  }

  Result<Batch> finish(const io::HttpResponse& head) {
    if (bytes_ == 0) RM_TRY(open_to_write(download_.file));
    const auto header = [&](std::string_view name) { return std::string(head.headers.find(name).value_or("")); };
    Batch batch{download_.seq,
                io::percent_decode(header("Batch-Id")).value_or(""),
                io::percent_decode(header("Batch-Name")).value_or(""),
                bytes_,
                to_hex(sha256_.finish()),
                header("Chain")};
    if (batch.name.empty()) batch.name = batch.id;
    if (batch.id.empty() || batch.chain.empty() || batch.sha256 != header("Batch-Sha256") ||
        header("Batch-Seq") != std::to_string(batch.seq) ||
        io::percent_decode(header("Batch-From")) != download_.peer) {
      return not_a_gateway(
          fmt::format("batch {} from {}, with the bytes that it should have", batch.seq, download_.peer));
    }
    return batch;
  }

  Status written;

 private:
  Status write(const io::HttpResponse& head, ByteView piece) {
    if (bytes_ == 0) {
      RM_ASSIGN(file_, open_to_write(download_.file));
      const std::string_view length = head.headers.find("Content-Length").value_or("");
      std::from_chars(length.data(), length.data() + length.size(), total_bytes_);
      // Each try would otherwise fill the disk that the bank's other programs use.
      if (total_bytes_ > piece.size() && lacks_room(file_, total_bytes_)) {
        return fail("No space left in {} for the {} bytes of batch {}", download_.file.parent_path().string(),
                    total_bytes_, download_.seq);
      }
    }
    if (!write_all(file_, piece)) return cannot("write", download_.file);
    sha256_.update(piece);
    bytes_ += piece.size();
    if (bytes_ == total_bytes_) file_ = Descriptor();
    if (download_.progress) download_.progress(bytes_, total_bytes_);
    return {};
  }

  const Download& download_;
  Descriptor file_;
  crypto::Sha256 sha256_;
  uint64_t bytes_ = 0;
  uint64_t total_bytes_ = 0;
};

/// The gateway then answers without asking the peer, and so even while that is down.
io::HttpCall perhaps_stale(io::HttpCall call, bool accepts_stale = true) {
  if (accepts_stale) call.headers.add("Cache-Control", "max-stale");
  return call;
}

std::string batch_target(const Submission& submission, Duration wait) {
  return fmt::format("{}/{}?wait={}", peer_path("outbox", submission.peer), io::percent_encode(submission.id),
                     to_seconds(wait));
}

/// A gateway's own 503 has had no effect, but a proxy's may have.
bool may_hide_effect(const Result<io::HttpResponse>& response) {
  if (!response) return true;
  if (response->status != 503) return response->status / 100 == 5;
  return text_at(parse_json(response->body_text()), "/error").empty();
}

/// A success must be a whole receipt, or word of a pending batch, for exactly this file.
Result<Answer> check_against(const Submission& submission, Result<Answer> answer) {
  if (!answer || !answer->succeeded()) return answer;
  const json::value& body = answer->body;
  const bool is_whole = answer->status == 200 ? custody::parse_receipt(json::serialize(body)).has_value()
                                              : answer->status == 202 && has(body, "/state");
  if (is_whole && text_at(body, "/to") == submission.peer && text_at(body, "/id") == submission.id &&
      count_at(body, "/bytes") == submission.content.stamp.bytes &&
      text_at(body, "/sha256") == to_hex(submission.content.sha256)) {
    return answer;
  }
  return not_a_gateway(fmt::format("a receipt for the bytes of {}", submission.id));
}

}  // namespace

std::string Answer::code() const { return text_at(body, "/error"); }

bool Answer::had_no_effect() const {
  return !follows_unsure_try && ((status / 100 == 4 && !code().empty()) || code() == "checking_routes");
}

tl::unexpected<Error> Answer::refusal() const {
  if (code().empty()) return fail("the server answered {}: check that the URL is a gateway's", status);
  return fail("{} ({} {})", text_at(body, "/message"), status, code());
}

std::string peer_path(std::string_view collection, std::string_view peer) {
  return fmt::format("/v1/{}/{}", collection, io::percent_encode(peer));
}

Result<Client> Client::create(io::HttpClientOptions options) {
  std::vector<io::BlockingHttpClient> members;
  std::istringstream urls(options.url + ",");
  for (io::HttpClientOptions one = options; std::getline(urls >> std::ws, one.url, ',');) {
    RM_ASSIGN(auto member, io::BlockingHttpClient::create(one));
    members.push_back(std::move(member));
  }
  return Client(std::move(options), std::move(members));
}

std::vector<Result<io::HttpResponse>> Client::call_all(size_t count, Duration wait, const MakeCall& make,
                                                       size_t most_at_once, const SeeTry& see) {
  std::vector<Result<io::HttpResponse>> responses(count);
  std::vector<size_t> places(count);
  std::iota(places.begin(), places.end(), 0);
  for (size_t tried = 0; tried < members_.size() && !places.empty(); ++tried) {
    std::vector<io::HttpCall> calls;
    for (const size_t place : places) {
      io::HttpCall& call = calls.emplace_back(make(place));
      call.patience = wait + (members_.size() > 1 ? kMemberPatience : call.patience);
    }
    auto answers = members_[current_].call_all(std::move(calls), most_at_once);
    for (size_t i = 0; i < places.size(); ++i) {
      if (see) see(places[i], answers[i]);
      // A dead member must not hide that another has said to wait.
      if (tried == 0 || answers[i] || !responses[places[i]]) responses[places[i]] = std::move(answers[i]);
    }
    std::erase_if(places, [&](size_t place) {
      return responses[place] && responses[place]->status != 503 && responses[place]->status != 504;
    });
    if (!places.empty()) current_ = (current_ + 1) % members_.size();
  }
  return responses;
}

std::vector<Result<io::HttpResponse>> Client::ask_all(size_t count, Duration wait, const MakeCall& make) {
  const bool are_many = count >= 2 * kConnections;
  if (are_many && !twin_) {
    if (Result<Client> made = create(options_)) twin_ = std::make_unique<Client>(std::move(*made));
  }
  if (!are_many || !twin_) return call_all(count, wait, make);
  const size_t half = count / 2;
  twin_->current_ = current_;
  // Deferred only if no thread can be had.
  auto rest = std::async(std::launch::async | std::launch::deferred, [&] {
    return twin_->call_all(
        count - half, wait, [&](size_t place) { return make(half + place); }, kConnections / 2);
  });
  std::vector<Result<io::HttpResponse>> responses = call_all(half, wait, make, kConnections / 2);
  std::ranges::move(rest.get(), std::back_inserter(responses));
  return responses;
}

std::vector<Result<Answer>> Client::submit(std::span<const Submission> submissions) {
  std::vector<Result<Answer>> answers;
  while (answers.size() < submissions.size()) {
    const size_t first = answers.size();
    const size_t count = std::min(window_, submissions.size() - first);
    std::ranges::move(submit_together(submissions.subspan(first, count)), std::back_inserter(answers));
    const auto together = std::span(answers).subspan(first);
    const auto refused = std::ranges::find_if(together, [](const auto& one) { return !one || !one->succeeded(); });
    if (refused != together.end()) {
      const bool came_too_soon = refused != together.begin() && *refused && (*refused)->code() == "predecessor_missing";
      if (came_too_soon) window_ = std::max<size_t>(1, count / 4);
      break;
    }
    if (count == window_) window_ += window_ / 8 + 1;
  }
  return answers;
}

std::vector<Result<Answer>> Client::submit_together(std::span<const Submission> submissions) {
  std::vector<std::unique_ptr<Upload>> uploads(submissions.size());
  const auto make = [&](size_t place) {
    uploads[place] = std::make_unique<Upload>(submissions[place]);
    return perhaps_stale(uploads[place]->call(batch_target(submissions[place], 0s)), accepts_stale_);
  };
  std::vector<Result<Answer>> answers;
  static std::atomic<size_t> busy_clients;
  const size_t at_once = std::clamp(kSharedSubmissions / ++busy_clients, kConnections, kMostSubmissions);
  std::vector<bool> is_unsure(submissions.size());
  const auto see = [&](size_t place, const Result<io::HttpResponse>& response) {
    if (uploads[place]->gave_all() && may_hide_effect(response)) is_unsure[place] = true;
  };
  const auto responses = call_all(submissions.size(), 0s, make, at_once, see);
  --busy_clients;
  for (const auto& response : responses) {
    const std::optional<Error>& fault = uploads[answers.size()]->fault;
    answers.push_back(fault ? tl::unexpected(*fault)
                            : check_against(submissions[answers.size()], answer_from(response)));
    if (answers.back()) answers.back()->follows_unsure_try = is_unsure[answers.size() - 1];
  }
  return answers;
}

std::vector<Result<Answer>> Client::receipts(std::span<const Submission> submissions, Duration wait) {
  const auto make = [&](size_t place) { return io::HttpCall{.target = batch_target(submissions[place], wait)}; };
  std::vector<Result<Answer>> answers;
  for (const auto& response : ask_all(submissions.size(), wait, make)) {
    answers.push_back(check_against(submissions[answers.size()], answer_from(response)));
  }
  return answers;
}

std::vector<Result<Downloaded>> Client::download(std::span<const Download> downloads) {
  std::vector<std::unique_ptr<Arrival>> arrivals(downloads.size());
  const auto make = [&](size_t place) {
    arrivals[place] = std::make_unique<Arrival>(downloads[place]);
    return perhaps_stale(arrivals[place]->call(), accepts_stale_);
  };
  const auto finish = [this](Arrival& arrival, const Result<io::HttpResponse>& response) -> Result<Downloaded> {
    gateway_is_away_ = false;
    RM_TRY(arrival.written);
    Downloaded done;
    RM_ASSIGN(done.answer, answer_from(response));
    if (done.answer.succeeded() && done.answer.status != 204) {
      RM_ASSIGN(done.batch, arrival.finish(*response));
    }
    return done;
  };
  std::vector<Result<Downloaded>> outcomes;
  for (const auto& response : call_all(downloads.size(), downloads.empty() ? 0s : downloads.front().wait, make)) {
    outcomes.push_back(finish(*arrivals[outcomes.size()], response));
  }
  return outcomes;
}

Result<std::vector<Page>> Client::find_sent(std::string_view peer, const std::vector<std::string>& ids) {
  const auto make = [&](size_t place) {
    return perhaps_stale(
        {.target = fmt::format("{}?id={}", peer_path("outbox", peer), io::percent_encode(ids[place]))});
  };
  std::vector<Page> pages;
  for (const auto& response : ask_all(ids.size(), 0s, make)) {
    RM_ASSIGN(const json::value body, success_from(response));
    RM_ASSIGN(Page page, parse_page(body));
    const bool is_other = !page.batches.empty() && page.batches.front().id != ids[pages.size()];
    if (is_other || text_at(body, "/to") != peer) return not_a_gateway("about the batch that was asked for");
    pages.push_back(std::move(page));
  }
  return pages;
}

Result<json::value> Client::fork(std::string_view peer) {
  json::array in_doubt;
  for (uint64_t after = 0;;) {
    RM_ASSIGN(json::value page, get(fmt::format("{}?after={}", peer_path("forks", peer), after), "/forked"));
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

Result<std::optional<std::map<std::string, bool>>> Client::in_doubt(std::string_view peer) {
  RM_ASSIGN(const json::value fork, this->fork(peer));
  if (!flag_at(fork, "/forked") || flag_at(fork, "/ends_by_itself") || flag_at(fork, "/ends_if_sent_again"))
    return std::nullopt;
  std::map<std::string, bool> ids;
  for (const json::value& batch : list_at(fork, "/in_doubt"))
    ids[text_at(batch, "/id")] = flag_at(batch, "/can_resend");
  return ids;
}

Result<Page> Client::list(std::string_view collection, std::string_view peer, uint64_t after) {
  const auto make = [&](size_t) {
    return perhaps_stale({.target = fmt::format("{}?after={}", peer_path(collection, peer), after)});
  };
  return success_from(call_all(1, 0s, make).front()).and_then(parse_page);
}

Result<json::value> Client::get(const std::string& target, std::string_view member, Duration wait) {
  const auto make = [&](size_t) { return perhaps_stale({.target = target}, accepts_stale_); };
  RM_ASSIGN(json::value body, success_from(call_all(1, wait, make).front()));
  if (!has(body, member)) return not_a_gateway("a gateway's");
  return body;
}

Status Client::post(const std::string& target, const json::value& body, const std::string& method) {
  RM_ASSIGN(const Answer answer, offer(target, body, method));
  return answer.succeeded() ? Status() : answer.refusal();
}

Result<Answer> Client::offer(const std::string& target, const json::value& body, const std::string& method) {
  const Buffer text = Buffer::copy_of(as_bytes(json::serialize(body)));
  const auto make = [&](size_t) { return io::HttpCall{.method = method, .target = target, .body = text}; };
  RM_ASSIGN(Answer answer, answer_from(call_all(1, 0s, make).front()));
  if (answer.succeeded() && answer.status != 204) return not_a_gateway("a gateway's");
  return answer;
}

Result<Answer> Client::answer_from(const Result<io::HttpResponse>& response) {
  gateway_is_away_ = true;
  gateway_catches_up_ = false;
  if (!response) return fail("no answer from the gateway at {}", response.error().message);
  Answer answer{response->status, parse_json(response->body_text())};
  // A proxy then answers in its place.
  const bool is_gateways = answer.status == 204 || answer.body.is_object() || response->headers.find("Chain");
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
