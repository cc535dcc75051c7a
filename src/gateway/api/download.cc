#include <boost/algorithm/string/predicate.hpp>

#include "gateway/api/batch_parts.h"
#include "gateway/api/handlers.h"
#include "io/log.h"

namespace relaymesh::gateway {
namespace {

custody::Outcome<std::optional<crypto::Digest>> previous_chain(const io::HttpRequest& request) {
  const std::optional<std::string_view> text = request.headers.find("Previous-Chain");
  if (!text) return std::nullopt;
  return parse_chain(*text, "Previous-Chain");
}

struct Span {
  uint64_t first = 0;
  uint64_t bytes = 0;
};

constexpr std::string_view kRangeUnit = "bytes=";

/// Nothing unless it is one range of bytes, with at least one of them in the batch.
std::optional<Span> parse_range(std::string_view text, uint64_t size) {
  const size_t dash = text.find('-');
  if (dash == std::string_view::npos || size == 0) return std::nullopt;
  const std::string_view from = text.substr(kRangeUnit.size(), dash - kRangeUnit.size());
  const std::string_view to = text.substr(dash + 1);
  if (from.empty()) {
    const uint64_t bytes = std::min(parse_seq(to, "").value_or(0), size);
    return bytes > 0 ? std::optional(Span{size - bytes, bytes}) : std::nullopt;
  }
  const auto first = parse_seq(from, "");
  const auto last = to.empty() ? size - 1 : parse_seq(to, "");
  if (!first || !last || *first > *last || *first >= size) return std::nullopt;
  return Span{*first, std::min(*last, size - 1) - *first + 1};
}

/// Batches' bytes on their way to the client.
struct Reading : Transfer {
  ~Reading() override {
    if (give) give(fail("the store has closed"));
  }

  std::unique_ptr<custody::Download> download;
  std::optional<MultipartBody> multipart;
  uint64_t unread_bytes = 0;
  /// Set while the client waits for the store.
  io::PieceCallback give;

  Buffer cut(const Buffer& piece) {
    const size_t bytes = std::min<uint64_t>(piece.size(), unread_bytes);
    unread_bytes -= bytes;
    return piece.slice(0, bytes);
  }

  void read(custody::Reply<Buffer> reply) {
    multipart ? multipart->next(std::move(reply)) : download->next(std::move(reply));
  }

  void next(io::PieceCallback callback) {
    give = std::move(callback);
    read([this](const custody::Outcome<Buffer>& piece) {
      if (!piece) io::log_error("batch_unreadable", {{"reason", piece.error().message}});
      std::exchange(give, nullptr)(piece ? Result<Buffer>(cut(*piece)) : fail("{}", piece.error().message));
    });
  }
};

/// Reads the first piece before it answers, so that damage there is still an error and not a broken connection.
void stream(const Call& call, const ChannelId& from, io::HttpResponse head, const std::shared_ptr<Reading>& reading,
            uint64_t bytes, const Task& ask_for_less = nullptr) {
  if (!call.reserve(from.peer, custody::Side::kInbox, std::min(bytes, RequestBudget::kMostDownloadBytes)))
    return call.refuse(busy_refusal());
  reading->unread_bytes = bytes;
  if (!from.name.empty()) head.headers.add("Batch-Channel", from.name);
  call.api().transfers.add(from.peer, reading);
  reading->read([=, weak = std::weak_ptr(reading)](const custody::Outcome<Buffer>& piece) mutable {
    const std::shared_ptr<Reading> self = weak.lock();
    const std::shared_ptr<void> lease = call.api().transfers.lease(*self);
    if (!piece) return ask_for_less ? ask_for_less() : call.refuse(piece.error());
    head.body = self->cut(*piece);
    if (self->unread_bytes == 0) return call.exchange().respond(std::move(head));
    auto next = [weak, lease, first = std::exchange(head.body, {})](io::PieceCallback give) mutable {
      if (!first.empty()) return give(std::exchange(first, {}));
      const std::shared_ptr<Reading> still = weak.lock();
      still ? still->next(std::move(give)) : give(fail("the store has closed"));
    };
    call.exchange().respond(std::move(head), {bytes, std::move(next)});
  });
}

void send_batch(const Call& call, const ChannelId& from, std::unique_ptr<custody::Download> download) {
  const custody::BatchInfo& batch = download->info();
  const io::HttpHeaders& asked = call.request().headers;
  const std::string tag = fmt::format("\"{}\"", to_hex(batch.chain));
  const auto matches = [&](std::string_view tags) { return tags == "*" || tags.find(tag) != std::string_view::npos; };
  if (!matches(asked.find("If-Match").value_or("*"))) {
    return call.refuse(412, "other_batch", "this is not the batch that If-Match names");
  }
  io::HttpResponse head;
  head.headers.add("Content-Type", "application/octet-stream")
      .add("X-Content-Type-Options", "nosniff")
      .add("Accept-Ranges", "bytes")
      .add("ETag", tag);
  add_batch_headers(call.gateway().name_of(from.peer), batch, head.headers);
  if (matches(asked.find("If-None-Match").value_or(""))) {
    head.status = 304;
    return call.exchange().respond(std::move(head));
  }
  if (call.request().method == "HEAD") return call.exchange().respond(std::move(head), {batch.bytes, nullptr});

  Span span{0, batch.bytes};
  // RFC 9110 has a range of any other unit ignored.
  if (const auto range = asked.find("Range");
      range && boost::istarts_with(*range, kRangeUnit) && asked.find("If-Range").value_or(tag) == tag) {
    const std::optional<Span> part = parse_range(*range, batch.bytes);
    if (!part) {
      return call.refuse(416, "bad_range", fmt::format("Range must be one range within {} bytes", batch.bytes), {},
                         io::HttpHeaders().add("Content-Range", fmt::format("bytes */{}", batch.bytes)));
    }
    span = *part;
    head.status = 206;
    head.headers.add("Content-Range",
                     fmt::format("bytes {}-{}/{}", span.first, span.first + span.bytes - 1, batch.bytes));
    call.note(std::string(*range));
  }
  const auto reading = std::make_shared<Reading>();
  reading->download = std::move(download);
  reading->download->seek(span.first);
  stream(call, from, std::move(head), reading, span.bytes);
}

template <typename Send>
void find_batch(const Call& call, const ChannelId& from, const std::string& seq_text, Send send);

void send_batches(size_t most, const Call& call, const ChannelId& from, std::unique_ptr<custody::Download> download) {
  const auto reading = std::make_shared<Reading>();
  reading->download = std::move(download);
  reading->download->extend(most, kMaxManyBytes);
  const io::MultipartWriter writer(call.gateway().runtime().random());
  const uint64_t bytes = reading->multipart.emplace(*reading->download, writer).bytes();
  io::HttpResponse head;
  head.headers.add("Content-Type", writer.content_type()).add("X-Content-Type-Options", "nosniff");
  head.headers.add("Batch-From", io::percent_encode(call.gateway().name_of(from.peer)));
  call.note(fmt::format("through {}", reading->download->batches().back().seq));
  // The damage may be a later batch's.
  const Task first_alone = [call, from, seq = reading->download->info().seq] {
    find_batch(call, from, std::to_string(seq), std::bind_front(send_batches, size_t{1}));
  };
  stream(call, from, std::move(head), reading, bytes, reading->download->batches().size() > 1 ? first_alone : nullptr);
}

void refuse_as_stopped(const Call& call, const ChannelId& from, uint64_t seq) {
  const custody::Outcome<custody::Receipt> proof = call.gateway().custody(from).proof(from, seq);
  if (!proof) return call.refuse(proof.error());
  io::HttpHeaders headers;
  add_batch_headers(call.gateway().name_of(from.peer), proof->info(), headers);
  call.answer_with(*proof, headers);
}

/// Answers the request itself, unless the batch is there to `send`.
template <typename Send>
void find_batch(const Call& call, const ChannelId& from, const std::string& seq_text, Send send) {
  const auto seq = parse_seq(seq_text, "the sequence number in the path");
  if (!seq) return call.refuse(seq.error());
  const auto wait = call.wait(0s);
  if (!wait) return call.refuse(wait.error());
  const auto chain = previous_chain(call.request());
  if (!chain) return call.refuse(chain.error());

  call.gateway().custody(from).read(from, *seq, *chain, call.while_here(*wait),
                                    [call, from, send, seq = *seq](auto download) {
                                      if (!download && download.error().code == custody::Refusal::Code::kStopped)
                                        return refuse_as_stopped(call, from, seq);
                                      if (!download) return call.refuse(session_from(from), download.error());
                                      if (*download) return send(call, from, std::move(*download));
                                      call.once_confirmed({session_from(from)}, [call] { call.answer_no_content(); });
                                    });
}

}  // namespace

void get_batch(const Call& call, const ChannelId& from, const std::string& seq) {
  find_batch(call, from, seq, send_batch);
}

void get_batches(const Call& call, const ChannelId& from, const std::string& seq) {
  const uint64_t limit = parse_seq(call.request().parameter("limit").value_or("1000"), "limit").value_or(0);
  if (limit == 0) return call.refuse_as_invalid("limit must be a whole number, 1 or more");
  find_batch(call, from, seq, std::bind_front(send_batches, std::min(limit, custody::kMaxPageBatches)));
}

}  // namespace relaymesh::gateway
