#include "gateway/api/batch_parts.h"

#include <boost/beast/core/string.hpp>
#include <boost/beast/http/rfc7230.hpp>

#include "custody/in_turn.h"
#include "gateway/api/meaning.h"
#include "gateway/api/properties.h"
#include "gateway/api/submitting.h"

namespace relaymesh::gateway {
namespace {

using Code = custody::Refusal::Code;

constexpr size_t kGatheredBytes = 256 * 1024;
constexpr size_t kLongPieceBytes = 32 * 1024;

/// Leaves visible ASCII as it is, so that an ordinary id reads the same in a header as in JSON.
std::string as_header(std::string_view id) {
  std::string text;
  for (const char& c : id) {
    const bool plain = c > ' ' && c <= '~' && c != '%';
    plain ? text += c : text += io::percent_encode({&c, 1});
  }
  return text;
}

/// The value of a `filename*` (RFC 8187), if it is in UTF-8.
std::optional<std::string> decode_extended(std::string_view value) {
  constexpr std::string_view kCharset = "utf-8'";
  const size_t language_end = value.find('\'', kCharset.size());
  if (!boost::beast::iequals(value.substr(0, kCharset.size()), kCharset) || language_end == std::string_view::npos)
    return std::nullopt;
  return io::percent_decode(value.substr(language_end + 1));
}

std::optional<std::string> id_of(const io::HttpHeaders& headers) {
  if (const auto stated = headers.find("Batch-Id")) return io::percent_decode(*stated);
  const std::string_view disposition = headers.find("Content-Disposition").value_or("");
  if (disposition.find('\\') != std::string_view::npos) return std::nullopt;
  std::optional<std::string> plain;
  std::optional<std::string> extended;
  // The parser stops without a word at what it cannot read, so what it has read must add up to the whole.
  const std::string_view parameters = disposition.substr(std::min(disposition.find(';'), disposition.size()));
  const auto letters_in = [](std::string_view text) {
    return std::ranges::count_if(text,
                                 [](char c) { return std::string_view(" \t;=\"").find(c) == std::string_view::npos; });
  };
  auto unread = letters_in(parameters);
  for (const auto& [name, value] : boost::beast::http::param_list(parameters)) {
    unread -= letters_in(name) + letters_in(value);
    if (!boost::beast::iequals(name.substr(0, 8), "filename")) continue;
    std::optional<std::string>& given = name.size() == 8 ? plain : extended;
    if (given || (name.size() > 8 && name.substr(8) != "*")) return std::nullopt;
    given = value;
  }
  if (unread != 0) return std::nullopt;
  // Clients escape a plain name in several ways, which cannot be told apart. An extended one has only one reading.
  const bool is_mime_word = plain && plain->starts_with("=?");
  if (!extended) return is_mime_word || disposition.find('%') != std::string_view::npos ? std::nullopt : plain;
  const std::optional<std::string> id = decode_extended(*extended);
  return !plain || is_mime_word || plain == id ? id : std::nullopt;
}

custody::Outcome<BatchPart> parse_part(io::HttpHeaders headers, Buffer bytes) {
  static const Honoured honoured{
      {},
      {"Batch-Id", "Batch-Name", "Batch-Properties", "Batch-Expires", "Batch-Sent-Before", "Content-Disposition"},
      true};
  const io::HttpRequest part{.method = "PUT", .headers = std::move(headers)};
  if (const Status meant = check_meaning(part, honoured); !meant)
    return custody::refuse(Code::kInvalid, "{}", meant.error().message);
  RM_ASSIGN(const StatedDigests digests, StatedDigests::parse(part.headers));
  digests.update(bytes.view());
  RM_TRY(digests.check());
  RM_ASSIGN(custody::Submission submission, parse_submission(part.headers, digests));
  std::optional<std::string> id = id_of(part.headers);
  if (!id) {
    return custody::refuse(Code::kInvalid,
                           "it needs a Batch-Id, percent-encoded, or else one filename in quotes, with no escapes");
  }
  submission.id = std::move(*id);
  submission.bytes = bytes.size();
  const auto sums = custody::ShortSums::of(bytes.view());
  return BatchPart{std::move(submission), std::move(bytes), sums};
}

}  // namespace

custody::Outcome<std::vector<BatchPart>> parse_batch_parts(std::string_view content_type,
                                                           std::span<const Buffer> body) {
  std::vector<BatchPart> parts;
  io::HttpHeaders headers;
  std::vector<Buffer> pieces;
  Code code = Code::kInvalid;
  const auto on_head = [&](io::HttpHeaders given) -> Status {
    headers = std::move(given);
    if (parts.size() < custody::kMaxPageBatches) return {};
    code = Code::kTooLarge;
    return fail("a request may have at most {} batches", custody::kMaxPageBatches);
  };
  const auto on_bytes = [&](ByteView bytes) {
    pieces.push_back(Buffer::copy_of(bytes));
    return Status();
  };
  const auto on_end = [&]() -> Status {
    custody::Outcome<BatchPart> part = parse_part(std::move(headers), flatten(pieces));
    if (!part) return fail("part {}: {}", parts.size() + 1, part.error().message);
    parts.push_back(std::move(*part));
    pieces.clear();
    return {};
  };
  const Status read = [&]() -> Status {
    RM_ASSIGN(io::MultipartReader reader, io::MultipartReader::create(content_type, {on_head, on_bytes, on_end}));
    for (const Buffer& piece : body) RM_TRY(reader.add(piece.view()));
    RM_TRY(reader.finish());
    return parts.empty() ? fail("the body has no part") : Status();
  }();
  if (!read) return custody::refuse(code, "{}. No batch was accepted", read.error().message);
  return parts;
}

void add_batch_headers(std::string_view from, const custody::BatchInfo& batch, io::HttpHeaders& headers) {
  if (!from.empty()) headers.add("Batch-From", as_header(from));
  headers.add("Batch-Seq", std::to_string(batch.seq))
      .add("Batch-Id", as_header(batch.id))
      .add("Batch-Sha256", to_hex(batch.sha256))
      .add("Chain", to_hex(batch.chain));
  if (!batch.name.empty()) headers.add("Batch-Name", as_header(batch.name));
  if (const auto& time = batch.details.accepted_at) headers.add("Batch-Accepted-At", custody::to_text(*time));
  if (batch.details.more.empty()) return;
  add_properties(batch.details.properties(), headers);
  if (const auto time = batch.details.expires_at()) headers.add("Batch-Expires", custody::to_text(*time));
  if (is_stopped(batch.fate)) headers.add("Batch-Outcome", std::string(name_of(batch.fate)));
}

MultipartBody::MultipartBody(custody::Download& download, const io::MultipartWriter& writer) : download_(download) {
  io::HttpHeaders headers;
  for (const custody::BatchInfo& batch : download.batches()) {
    headers.fields.clear();
    add_batch_headers({}, batch, headers.add("Content-Type", "application/octet-stream"));
    texts_.push_back(Buffer::copy_of(as_bytes(writer.head(headers, batch.bytes))));
    bytes_ += batch.bytes;
  }
  texts_.push_back(Buffer::copy_of(as_bytes(writer.ending())));
  bytes_ += size_of(texts_);
}

bool MultipartBody::gather(Buffer piece) {
  if (piece.size() >= kLongPieceBytes) {
    long_piece_ = std::move(piece);
    return false;
  }
  gathered_bytes_ += piece.size();
  gathered_.push_back(std::move(piece));
  return gathered_bytes_ < kGatheredBytes;
}

void MultipartBody::next(custody::Reply<Buffer> reply) {
  const auto step = [this](size_t, const custody::InTurn::Done& done) {
    if (!long_piece_.empty() || next_text_ == texts_.size()) return done(false);
    if (bytes_left_of_batch_ == 0) {
      if (next_text_ < download_.batches().size()) bytes_left_of_batch_ = download_.batches()[next_text_].bytes;
      return done(gather(std::move(texts_[next_text_++])));
    }
    download_.next([this, done](custody::Outcome<Buffer> piece) {
      if (!piece) read_ = tl::unexpected(piece.error());
      if (piece) bytes_left_of_batch_ -= piece->size();
      done(piece && gather(std::move(*piece)));
    });
  };
  custody::InTurn::run(SIZE_MAX, step, [this, reply = std::move(reply)] {
    if (!read_) return reply(tl::unexpected(read_.error()));
    gathered_bytes_ = 0;
    reply(gathered_.empty() ? std::exchange(long_piece_, {}) : flatten(std::exchange(gathered_, {})));
  });
}

}  // namespace relaymesh::gateway
