#include "protocol/sending/draft.h"

#include "coding/fill_in.h"

namespace relaymesh::protocol {

Buffer Draft::seal(const Rope& body) const {
  // Other bytes under the same salt and number would give the key's stream away.
  RM_CHECK(body.size() == body_bytes);
  std::vector<ByteView> plain{prefix};
  for (const Buffer& piece : body.pieces()) plain.push_back(piece.view());
  if (!trailer.empty()) plain.emplace_back(trailer);
  return coder->seal(header, std::move(plain), salt);
}

std::vector<coding::Symbols> Draft::code(const Rope& body, Random& random) const {
  return coder->code_sealed(header, seal(body), random);
}

Rope Draft::fill_in(const Rope& body, uint32_t symbols) const {
  Rope payloads;
  payloads.append(coding::fill_in_payloads(seal(body), header.geometry, symbols));
  return payloads;
}

uint32_t symbols_to_fill_in(const Flight& lost, std::span<const wire::Partial> partials, size_t most_bytes) {
  if (!lost.draft || lost.bytes.size() != lost.draft->body_bytes) return 0;
  const auto partial = std::ranges::find_if(partials, [&](const wire::Partial& held) {
    return held.plan == lost.draft->plan && held.generation == lost.draft->header.number;
  });
  if (partial == partials.end()) return 0;
  const coding::Geometry geometry = lost.draft->header.geometry;
  const bool fits = size_t{partial->lacking} * geometry.symbol_bytes <= most_bytes;
  return fits && partial->lacking < geometry.source_symbols ? partial->lacking : 0;
}

}  // namespace relaymesh::protocol
