#include "bank/client/batch.h"

#include "bank/client/fields.h"

namespace relaymesh::bank {

tl::unexpected<Error> not_a_gateway(std::string_view expected) {
  return fail("the answer is not {}, so it is ignored: check the URL, and any proxy before the gateway", expected);
}

Result<Batch> parse_batch(const boost::json::value& batch) {
  Batch parsed{count_at(batch, "/seq"),   text_at(batch, "/id"),     text_at(batch, "/name"),
               count_at(batch, "/bytes"), text_at(batch, "/sha256"), text_at(batch, "/chain")};
  if (parsed.name.empty()) parsed.name = parsed.id;
  if (parsed.seq == 0 || parsed.id.empty() || parsed.sha256.empty()) return not_a_gateway("about a batch");
  return parsed;
}

Result<Page> parse_page(const boost::json::value& page) {
  if (!has(page, "/batches") || !has(page, "/collected_through")) return not_a_gateway("a list of batches");
  Page parsed{.accepted_through = count_at(page, "/accepted_through"),
              .forgotten_through = count_at(page, "/forgotten_through"),
              .collected_through = count_at(page, "/collected_through"),
              .epoch = text_at(page, "/epoch"),
              .peer_epoch = text_at(page, "/peer_epoch")};
  for (const boost::json::value& sha256 : list_at(page, "/dropped")) parsed.dropped.insert(text_at(sha256, ""));
  for (const boost::json::value& batch : list_at(page, "/batches")) {
    RM_ASSIGN(parsed.batches.emplace_back(), parse_batch(batch));
  }
  return parsed;
}

}  // namespace relaymesh::bank
