#include "gateway/api/handlers.h"
#include "io/log.h"

namespace relaymesh::gateway {
namespace {

/// Leaves visible ASCII as it is, so that an ordinary id reads the same in a header as in JSON.
std::string as_header(std::string_view id) {
  std::string text;
  for (const char& c : id) {
    const bool plain = c > ' ' && c <= '~' && c != '%';
    text += plain ? std::string(1, c) : io::percent_encode({&c, 1});
  }
  return text;
}

custody::Outcome<std::optional<crypto::Digest>> previous_chain(const io::HttpRequest& request) {
  const std::optional<std::string_view> text = request.headers.find("Previous-Chain");
  if (!text) return std::nullopt;
  return parse_chain(*text, "Previous-Chain");
}

struct Span {
  uint64_t first = 0;
  uint64_t bytes = 0;
};

/// Nothing unless it is one range of bytes, with at least one of them in the batch.
std::optional<Span> parse_range(std::string_view text, uint64_t size) {
  constexpr std::string_view kUnit = "bytes=";
  const size_t dash = text.find('-');
  if (!text.starts_with(kUnit) || dash == std::string_view::npos || size == 0) return std::nullopt;
  const std::string_view from = text.substr(kUnit.size(), dash - kUnit.size());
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

/// A batch's bytes on their way to the client.
struct Reading : Transfer {
  ~Reading() override {
    if (give) give(fail("the store has closed"));
  }

  std::unique_ptr<custody::Download> download;
  uint64_t unread_bytes = 0;
  /// Set while the client waits for the store.
  io::PieceCallback give;

  Buffer cut(const Buffer& piece) {
    const size_t bytes = std::min<uint64_t>(piece.size(), unread_bytes);
    unread_bytes -= bytes;
    return piece.slice(0, bytes);
  }

  void next(io::PieceCallback callback) {
    give = std::move(callback);
    download->next([this](const custody::Outcome<Buffer>& piece) {
      if (!piece) io::log_error("batch_unreadable", {{"reason", piece.error().message}});
      std::exchange(give, nullptr)(piece ? Result<Buffer>(cut(*piece)) : fail("{}", piece.error().message));
    });
  }
};

/// Reads the first piece before it answers, so that damage there is still an error and not a broken connection.
void stream(const Call& call, NodeId from, io::HttpResponse head, std::unique_ptr<custody::Download> download,
            Span span) {
  const auto reading = std::make_shared<Reading>();
  reading->download = std::move(download);
  reading->unread_bytes = span.bytes;
  reading->download->seek(span.first);
  call.api().transfers.add(from, reading);
  reading->download->next([=, weak = std::weak_ptr(reading)](const custody::Outcome<Buffer>& piece) mutable {
    const std::shared_ptr<Reading> self = weak.lock();
    const std::shared_ptr<void> lease = call.api().transfers.lease(*self);
    if (!piece) return call.refuse(piece.error());
    head.body = self->cut(*piece);
    if (self->unread_bytes == 0) return call.exchange().respond(std::move(head));
    auto next = [weak, lease, first = std::exchange(head.body, {})](io::PieceCallback give) mutable {
      if (!first.empty()) return give(std::exchange(first, {}));
      const std::shared_ptr<Reading> still = weak.lock();
      still ? still->next(std::move(give)) : give(fail("the store has closed"));
    };
    call.exchange().respond(std::move(head), {span.bytes, std::move(next)});
  });
}

void send_batch(const Call& call, NodeId from, std::unique_ptr<custody::Download> download) {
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
      .add("ETag", tag)
      .add("Batch-From", as_header(call.gateway().name_of(from)))
      .add("Batch-Seq", std::to_string(batch.seq))
      .add("Batch-Id", as_header(batch.id))
      .add("Batch-Sha256", to_hex(batch.sha256))
      .add("Chain", to_hex(batch.chain));
  if (!batch.name.empty()) head.headers.add("Batch-Name", as_header(batch.name));
  if (matches(asked.find("If-None-Match").value_or(""))) {
    head.status = 304;
    return call.exchange().respond(std::move(head));
  }
  if (call.request().method == "HEAD") return call.exchange().respond(std::move(head), {batch.bytes, nullptr});

  Span span{0, batch.bytes};
  if (const auto range = asked.find("Range"); range && asked.find("If-Range").value_or(tag) == tag) {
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
  stream(call, from, std::move(head), std::move(download), span);
}

}  // namespace

void get_batch(const Call& call, NodeId from, const std::string& seq_text) {
  const auto seq = parse_seq(seq_text, "the sequence number in the path");
  if (!seq) return call.refuse(seq.error());
  const auto wait = call.wait(0s);
  if (!wait) return call.refuse(wait.error());
  const auto chain = previous_chain(call.request());
  if (!chain) return call.refuse(chain.error());

  call.gateway().custody(from).read(from, *seq, *chain, call.while_here(*wait), [call, from](auto download) {
    if (!download) return call.refuse(session_from(from), download.error());
    if (*download) return send_batch(call, from, std::move(*download));
    call.once_confirmed({session_from(from)}, [call] { call.answer_no_content(); });
  });
}

}  // namespace relaymesh::gateway
