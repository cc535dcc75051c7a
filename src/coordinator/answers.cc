#include "coordinator/answers.h"

#include <charconv>

#include "io/log.h"

namespace relaymesh::coordinator {

using io::HttpResponse;

std::optional<uint64_t> parse_number(std::string_view text) {
  uint64_t number = 0;
  const char* end = text.data() + text.size();
  if (std::from_chars(text.data(), end, number) == std::from_chars_result{end, std::errc()}) return number;
  return std::nullopt;
}

std::optional<std::string> query_text(const io::HttpRequest& request, std::string_view name) {
  const auto found = request.query.find(name);
  return found == request.query.end() ? std::nullopt : std::optional(found->second);
}

std::optional<uint64_t> query_number(io::HttpExchange& exchange, std::string_view name) {
  const std::optional<uint64_t> number = parse_number(query_text(exchange.request(), name).value_or("0"));
  if (!number)
    exchange.respond(HttpResponse::error(400, "bad_request", fmt::format("`{}` must be a whole number", name)));
  return number;
}

HttpResponse binary(Buffer body) {
  HttpResponse response{.body = std::move(body)};
  response.headers.add("Content-Type", "application/octet-stream");
  return response;
}

void respond_in_pieces(io::HttpExchange& exchange, std::vector<Buffer> pieces) {
  const uint64_t bytes = size_of(pieces);
  exchange.respond(binary({}), {bytes, [pieces = std::move(pieces), next = size_t{0}](
                                           const io::PieceCallback& give) mutable { give(pieces.at(next++)); }});
}

void answer_from_disk(Runtime& runtime, const io::HttpExchangePtr& exchange, std::function<Result<HttpResponse>()> job,
                      Work kind) {
  auto result = std::make_shared<Result<HttpResponse>>();
  runtime.offload(
      kind, [result, job = std::move(job)] { *result = job(); },
      [result, exchange] {
        if (*result) return exchange->respond(std::move(**result));
        io::log_error("disk_failed", {{"reason", result->error().message}});
        exchange->respond(HttpResponse::error(507, "disk_failed", result->error().message));
      });
}

}  // namespace relaymesh::coordinator
