#include "base/codec.h"
#include "gateway/handlers.h"
#include "gateway/views.h"
#include "io/log.h"

namespace relaymesh::gateway {
namespace {

namespace json = boost::json;
using Code = custody::Refusal::Code;

/// Leaves visible ASCII as it is, so that an ordinary id reads the same in a header as in JSON.
std::string id_as_header(std::string_view id) {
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
  const Bytes bytes = from_hex(*text).value_or(Bytes());
  Reader reader(bytes);
  const crypto::Digest chain = reader.array<sizeof(crypto::Digest)>();
  if (reader.finished()) return chain;
  return custody::refuse(Code::kInvalid, "Previous-Chain must be the 64 hexadecimal digits of a Chain header");
}

/// Sends the head and the first piece, and has the server fetch the rest.
void stream(const Call& call, const std::shared_ptr<custody::Download>& download, Buffer first) {
  const custody::BatchInfo& batch = download->info();
  io::HttpResponse head;
  head.headers.add("Content-Type", "application/octet-stream")
      .add("X-Content-Type-Options", "nosniff")
      .add("Batch-Id", id_as_header(batch.id))
      .add("Batch-Sha256", to_hex(batch.sha256))
      .add("Chain", to_hex(batch.chain));
  if (first.size() == batch.bytes) {
    head.body = std::move(first);
    return call.exchange().respond(std::move(head));
  }
  auto next = [download, first = std::move(first)](io::PieceCallback give) mutable {
    if (!first.empty()) return give(std::exchange(first, {}));
    download->next([give = std::move(give)](custody::Outcome<Buffer> piece) {
      if (piece) return give(std::move(*piece));
      io::log_error("batch_unreadable", {{"reason", piece.error().message}});
      give(fail("{}", piece.error().message));
    });
  };
  call.exchange().respond(std::move(head), {batch.bytes, std::move(next)});
}

/// Reads the first piece before it answers, so that damage there is still an error and not a broken connection.
void send_batch(const Call& call, const std::shared_ptr<custody::Download>& download) {
  call.api().transfers.insert(download);
  download->next([call, weak = std::weak_ptr(download)](custody::Outcome<Buffer> first) {
    const auto download = weak.lock();
    call.api().transfers.erase(download);
    first ? stream(call, download, std::move(*first)) : call.refuse(first.error());
  });
}

}  // namespace

void get_batch(const Call& call, NodeId from, const std::string& seq_text) {
  const auto seq = parse_seq(seq_text, "the sequence number in the path");
  if (!seq) return call.refuse(seq.error());
  const auto wait = call.wait(0s);
  if (!wait) return call.refuse(wait.error());
  const auto chain = previous_chain(call.request());
  if (!chain) return call.refuse(chain.error());

  call.gateway().custody().read(from, *seq, *chain, *wait, [call](auto download) {
    if (!download) return call.refuse(download.error());
    *download ? send_batch(call, std::move(*download)) : call.answer_no_content();
  });
}

void list_batches(const Call& call, NodeId from) {
  const auto& query = call.request().query;
  const auto given = query.find("after");
  const auto after = parse_seq(given != query.end() ? given->second : "0", "after");
  if (!after) return call.refuse(after.error());
  custody::Custody& custody = call.gateway().custody();
  const auto page = custody.list(from, *after);
  if (!page) return call.refuse(page.error());

  json::array batches;
  for (const custody::BatchInfo& batch : *page) batches.push_back(batch_view(batch));
  const custody::InboxStats inbox = custody.inbox_stats(from);
  json::object answer{{"batches", std::move(batches)}, {"collected_through", inbox.collected_seq}};
  // It says "nothing newer", which an old disk cannot know. The page is still served, so that a full inbox can drain.
  if (!inbox.catching_up) answer["stored_through"] = inbox.last_seq;
  call.answer(200, std::move(answer));
}

void mark_collected(const Call& request, NodeId from) {
  request.read_object([from](const Call& call, const json::object& body) {
    const json::value* given = body.if_contains("through");
    json::error_code error;
    const auto through = given != nullptr ? given->to_number<uint64_t>(error) : 0;
    if (given == nullptr || error) return call.refuse_as_invalid(R"(the body must be {"through": SEQ})");
    call.gateway().custody().collect(from, through, [call](const custody::Outcome<void>& done) {
      done ? call.answer_no_content() : call.refuse(done.error());
    });
  });
}

}  // namespace relaymesh::gateway
