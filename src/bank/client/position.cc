#include "bank/client/position.h"

#include <boost/json/serialize.hpp>

#include "bank/client/fields.h"
#include "base/files.h"

namespace relaymesh::bank {

namespace json = boost::json;

std::optional<Position> load_position(const std::filesystem::path& path) {
  const Result<Bytes> text = read_file(path, 4096);
  if (!text) return std::nullopt;
  const json::value saved = parse_json(as_text(*text));
  return Position{.after = count_at(saved, "/after"),
                  .checked = count_at(saved, "/checked"),
                  .chain = text_at(saved, "/chain"),
                  .accepted = count_at(saved, "/accepted"),
                  .doubted = count_at(saved, "/doubted"),
                  .tried = count_at(saved, "/tried"),
                  .epoch = text_at(saved, "/epoch"),
                  .forks = count_at(saved, "/forks"),
                  .inherited = has(saved, "/inherited") ? count_at(saved, "/inherited") : UINT64_MAX};
}

Status save_position(const std::filesystem::path& path, const Position& position) {
  const json::value saved{
      {"after", position.after},       {"checked", position.checked},     {"chain", position.chain},
      {"accepted", position.accepted}, {"doubted", position.doubted},     {"tried", position.tried},
      {"epoch", position.epoch},       {"inherited", position.inherited}, {"forks", position.forks}};
  return replace_file(path, as_bytes(json::serialize(saved)));
}

Result<bool> has_only(Client& client, std::string_view peer, const Position& position, uint64_t through,
                      const std::set<std::string>& ids) {
  for (uint64_t seen = position.checked - std::min<uint64_t>(position.checked, 1); seen < through;) {
    RM_ASSIGN(const Page page, client.list_sent(peer, seen));
    if (page.accepted_through < position.checked) return false;
    if (page.batches.empty() || page.batches.back().seq <= seen) break;
    for (const Batch& batch : page.batches) {
      if (batch.seq == position.checked && !position.chain.empty() && batch.chain != position.chain) return false;
      if (batch.seq > position.checked && batch.seq <= through && !ids.contains(batch.id)) return false;
    }
    seen = page.batches.back().seq;
  }
  return true;
}

}  // namespace relaymesh::bank
