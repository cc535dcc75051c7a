#pragma once

#include "http/http_server.h"
#include "io/event_loop.h"

// What the coordinator's handlers share.

namespace relaymesh::coordinator {

/// Zero if it is missing. Nothing, with 400 answered, if it is not a whole number.
std::optional<uint64_t> query_number(io::HttpExchange& exchange, std::string_view name);
std::optional<uint64_t> parse_number(std::string_view text);
std::optional<std::string> query_text(const io::HttpRequest& request, std::string_view name);

io::HttpResponse binary(Buffer body);
/// Sends the pieces with no copy, since every node asks for a new map at the same moment.
void respond_in_pieces(io::HttpExchange& exchange, std::vector<Buffer> pieces);

/// Answers with what the job gives, or with 507. The job blocks.
void answer_from_disk(Runtime& runtime, const io::HttpExchangePtr& exchange,
                      std::function<Result<io::HttpResponse>()> job, Work kind = Work::kDisk);

}  // namespace relaymesh::coordinator
