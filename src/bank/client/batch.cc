#include "bank/client/batch.h"

#include "bank/client/fields.h"
#include "http/http.h"

namespace relaymesh::bank {

tl::unexpected<Error> not_a_gateway(std::string_view expected) {
  return fail("the answer is not {}, so it is ignored: check the URL, and any proxy before the gateway", expected);
}

std::string peer_path(std::string_view collection, const PeerChannel& peer, std::string_view rest) {
  std::string path = fmt::format("/v1/{}/{}{}", collection, io::percent_encode(peer.peer), rest);
  if (!peer.channel.empty())
    path.append(rest.find('?') == std::string_view::npos ? "?channel=" : "&channel=")
        .append(io::percent_encode(peer.channel));
  return path;
}

bool has_all_peers(const boost::json::value& listed) {
  return !has(listed, "/complete") || flag_at(listed, "/complete");
}

std::vector<PeerChannel> channels_of(const boost::json::value& peer, std::string_view direction) {
  std::vector<PeerChannel> channels;
  if (flag_at(peer, fmt::format("/{}", direction))) channels.emplace_back(text_at(peer, "/name"));
  for (const boost::json::value& name : list_at(peer, fmt::format("/{}_channels", direction))) {
    if (is_channel_name(text_at(name, ""))) channels.emplace_back(text_at(peer, "/name"), text_at(name, ""));
  }
  return channels;
}

Result<Batch> parse_batch(const boost::json::value& batch) {
  Batch parsed{count_at(batch, "/seq"),    text_at(batch, "/id"),
               text_at(batch, "/name"),    count_at(batch, "/bytes"),
               text_at(batch, "/sha256"),  text_at(batch, "/chain"),
               text_at(batch, "/outcome"), text_at(batch, "/state") == "pending"};
  if (parsed.name.empty()) parsed.name = parsed.id;
  if (parsed.seq == 0 || parsed.id.empty() || parsed.sha256.empty()) return not_a_gateway("about a batch");
  return parsed;
}

bool Page::names_as_dropped(const std::string& sha256) const {
  const auto matches = [&](const std::string& prefix) { return !prefix.empty() && sha256.starts_with(prefix); };
  return dropped.contains(sha256) || std::ranges::any_of(perhaps_dropped, matches);
}

Result<Page> parse_page(const boost::json::value& page) {
  if (!has(page, "/batches") || !has(page, "/collected_through")) return not_a_gateway("a list of batches");
  Page parsed{.accepted_through = count_at(page, "/accepted_through"),
              .forgotten_through = count_at(page, "/forgotten_through"),
              .collected_through = count_at(page, "/collected_through"),
              .epoch = text_at(page, "/epoch"),
              .peer_epoch = text_at(page, "/peer_epoch"),
              .has_unlisted_drops = flag_at(page, "/unlisted_drops")};
  if (has(page, "/name_retention_seconds")) parsed.name_retention_seconds = count_at(page, "/name_retention_seconds");
  for (const boost::json::value& sha256 : list_at(page, "/dropped")) parsed.dropped.insert(text_at(sha256, ""));
  for (const boost::json::value& prefix : list_at(page, "/perhaps_dropped"))
    parsed.perhaps_dropped.insert(text_at(prefix, ""));
  for (const boost::json::value& batch : list_at(page, "/batches")) {
    RM_ASSIGN(parsed.batches.emplace_back(), parse_batch(batch));
  }
  return parsed;
}

}  // namespace relaymesh::bank
