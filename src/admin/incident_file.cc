#include "admin/incident_file.h"

#include "base/codec_parts.h"
#include "network/signed_map.h"
#include "network/spaces.h"
#include "network/table.h"
#include "node/report_names.h"

namespace relaymesh::admin {
namespace {

constexpr std::string_view kMagic = "RMINCIDENTS2";
constexpr std::string_view kMagicOfFormat1 = "RMINCIDENTS1";

bool is_forerunner(const network::Map& old, const network::Map& newest) {
  return old.version < newest.version && network::check_succession(old, newest);
}

/// Null if the map is not known, or lacks the relay.
const std::string* carrier_in(const network::Map* map, const node::Incident& incident) {
  const NodeId relay = incident.accusation.suspect.relay;
  return map != nullptr && map->network.has(relay) ? &map->network.node(relay).carrier : nullptr;
}

void add_rows(network::TableWriter& table, const network::Network& network, const node::Incident& incident,
              std::string_view carrier) {
  const protocol::Suspect& suspect = incident.accusation.suspect;
  for (const protocol::LinkEvidence& link : suspect.evidence) {
    table.text(node::to_text(incident.accusation.time)).text(network.node(suspect.relay).name);
    table.text(carrier).text(network.node(incident.bank).name);
    table.text(network.node(link.from).name).text(network.node(link.to).name).text(node::name_of(link.fault));
    table.text(node::to_text(incident.accusation.time - link.age));
    table.text(incident.key == network::KeyStanding::kRevoked ? "revoked" : "good").end_row();
  }
}

}  // namespace

Result<IncidentExport> IncidentExport::start(const Buffer& signed_map, const network::OperatorKeys& operator_keys,
                                             std::optional<std::string> carrier, GetMap get_map) {
  RM_ASSIGN(network::Map map, network::verify_map(signed_map.view(), operator_keys));
  if (!map.salted_planning_digest || map.view_of) {
    return fail("this map cannot be shown without its prices; sign and publish the next version");
  }
  IncidentExport made;
  made.map_ = std::make_shared<const network::Map>(std::move(map));
  made.view_ = network::MapViews(made.map_, signed_map).joined(network::kOutsider);
  made.carrier_ = std::move(carrier);
  made.earlier_keys_ = network::keys_for_earlier_maps(*made.map_);
  made.get_map_ = std::move(get_map);
  return made;
}

Result<IncidentExport::Earlier*> IncidentExport::earlier(uint64_t version) {
  if (const auto known = earlier_.find(version); known != earlier_.end()) return &known->second;
  RM_ASSIGN(const std::optional<Buffer> signed_map, get_map_(version));
  Earlier& found = earlier_[version];
  if (!signed_map) return &found;
  Result<network::Map> old = network::verify_map(signed_map->view(), earlier_keys_);
  if (!old || old->version != version || old->view_of || !is_forerunner(*old, *map_)) return &found;
  found.map = std::make_shared<const network::Map>(std::move(*old));
  if (found.map->salted_planning_digest)
    found.view = network::MapViews(found.map, *signed_map).joined(network::kOutsider);
  return &found;
}

bool IncidentExport::wants(std::string_view carrier) const {
  return !carrier_ || network::with_plain_spaces(carrier) == network::with_plain_spaces(*carrier_);
}

Status IncidentExport::add_day(ByteView accusations) {
  for (Reader in(accusations); !in.finished();) {
    const ByteView bytes = in.blob(in.remaining());
    if (!in.ok()) return fail("the coordinator's list of accusations is cut short");
    const Result<node::Incident> opened = node::open_incident(bytes, *map_);
    if (!opened) {
      ++left_out_[opened.error().message];
      continue;
    }
    const node::Incident& incident = *opened;
    Earlier* then = nullptr;
    if (incident.accusation.map_version != map_->version) {
      RM_ASSIGN(then, earlier(incident.accusation.map_version));
    }
    const std::string* known = carrier_in(then != nullptr ? then->map.get() : map_.get(), incident);
    if (!wants(known != nullptr ? *known : map_->network.node(incident.accusation.suspect.relay).carrier)) continue;
    accusations_.push_back(to_bytes(bytes));
    if (then == nullptr) continue;
    then->is_needed = true;
    if (known == nullptr || then->view.empty()) ++unattributed_;
  }
  return {};
}

Status IncidentExport::check_carrier() const {
  if (!carrier_) return {};
  const auto has_it = [&](const network::MapPtr& map) {
    return map && std::ranges::any_of(map->network.nodes(), [this](const auto& node) { return wants(node.carrier); });
  };
  if (has_it(map_) || std::ranges::any_of(earlier_, [&](const auto& old) { return has_it(old.second.map); })) return {};
  return fail("the map has no carrier spelt '{}'", *carrier_);
}

Bytes IncidentExport::file() const {
  std::vector<Buffer> views;
  for (const auto& [version, old] : earlier_) {
    if (old.is_needed && !old.view.empty()) views.push_back(old.view);
  }
  Writer out;
  out.raw(as_bytes(kMagic)).blob(view_.view());
  write_list(out, views, [](Writer& to, const Buffer& one) { to.blob(one.view()); });
  write_list(out, accusations_, [](Writer& to, const Bytes& one) { to.blob(one); });
  return out.take();
}

Result<std::string> verify_incident_file(ByteView file, const network::OperatorKeys& operator_keys) {
  Reader in(file);
  const std::string_view magic = as_text(in.raw(kMagic.size()));
  if (magic != kMagic && magic != kMagicOfFormat1) return fail("this is not a file of `relaymesh incidents export`");
  RM_ASSIGN(const network::Map map, network::verify_map(in.blob(in.remaining()), operator_keys));
  std::map<uint64_t, network::Map> maps{{map.version, map}};
  for (size_t left = magic == kMagic ? in.count(in.remaining()) : 0; left > 0; --left) {
    const ByteView view = in.blob(in.remaining());
    RM_ASSIGN(network::Map old, network::inspect_map(view));
    if (!is_forerunner(old, map)) return fail("the file is cut short or altered");
    // The reader may have only the operator's present key.
    if (network::verify_map(view, network::keys_for_earlier_maps(map))) maps[old.version] = std::move(old);
  }
  network::TableWriter table({"time", "relay", "carrier", "bank", "from", "to", "fault", "seen", "key"});
  for (size_t left = in.count(in.remaining()); left > 0; --left) {
    RM_ASSIGN(const node::Incident incident, node::open_incident(in.blob(in.remaining()), map));
    const auto then = maps.find(incident.accusation.map_version);
    const std::string* carrier = carrier_in(then != maps.end() ? &then->second : nullptr, incident);
    add_rows(table, map.network, incident, carrier != nullptr ? *carrier : "");
  }
  if (!in.finished()) return fail("the file is cut short or altered");
  return table.csv();
}

}  // namespace relaymesh::admin
