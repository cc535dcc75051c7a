#include "admin/incident_file.h"

#include "base/codec_parts.h"
#include "network/signed_map.h"
#include "network/table.h"
#include "node/report_names.h"

namespace relaymesh::admin {
namespace {

constexpr std::string_view kMagic = "RMINCIDENTS1";

void add_rows(network::TableWriter& table, const network::Network& network, const node::Incident& incident) {
  const protocol::Suspect& suspect = incident.accusation.suspect;
  for (const protocol::LinkEvidence& link : suspect.evidence) {
    table.text(node::to_text(incident.accusation.time)).text(network.node(suspect.relay).name);
    table.text(network.node(suspect.relay).carrier).text(network.node(incident.bank).name);
    table.text(network.node(link.from).name).text(network.node(link.to).name).text(node::name_of(link.fault));
    table.text(node::to_text(incident.accusation.time - link.age));
    table.text(incident.key == network::KeyStanding::kRevoked ? "revoked" : "good").end_row();
  }
}

}  // namespace

Result<IncidentExport> IncidentExport::start(const Buffer& signed_map, std::span<const crypto::PublicKey> operator_keys,
                                             std::optional<std::string> carrier) {
  RM_ASSIGN(network::Map map, network::verify_map(signed_map.view(), operator_keys));
  if (!map.salted_planning_digest || map.view_of) {
    return fail("this map cannot be shown without its prices; sign and publish the next version");
  }
  if (carrier && std::ranges::count(map.network.nodes(), *carrier, &network::Node::carrier) == 0) {
    return fail("the map has no carrier spelt '{}'", *carrier);
  }
  IncidentExport made;
  made.map_ = std::make_shared<const network::Map>(std::move(map));
  made.view_ = network::MapViews(made.map_, signed_map).joined(network::kOutsider);
  made.carrier_ = std::move(carrier);
  return made;
}

Status IncidentExport::add_day(ByteView accusations) {
  for (Reader in(accusations); !in.finished();) {
    const ByteView bytes = in.blob(in.remaining());
    RM_ASSIGN(const node::Incident incident, node::open_incident(bytes, *map_));
    if (!carrier_ || map_->network.node(incident.accusation.suspect.relay).carrier == *carrier_) {
      accusations_.push_back(to_bytes(bytes));
    }
  }
  return {};
}

Bytes IncidentExport::file() const {
  Writer out;
  write_list(out.raw(as_bytes(kMagic)).blob(view_.view()), accusations_,
             [](Writer& to, const Bytes& one) { to.blob(one); });
  return out.take();
}

Result<std::string> verify_incident_file(ByteView file, std::span<const crypto::PublicKey> operator_keys) {
  Reader in(file);
  if (as_text(in.raw(kMagic.size())) != kMagic) return fail("this is not a file of `relaymesh incidents export`");
  RM_ASSIGN(const network::Map map, network::verify_map(in.blob(in.remaining()), operator_keys));
  network::TableWriter table({"time", "relay", "carrier", "bank", "from", "to", "fault", "seen", "key"});
  for (size_t left = in.count(in.remaining()); left > 0; --left) {
    RM_ASSIGN(const node::Incident incident, node::open_incident(in.blob(in.remaining()), map));
    add_rows(table, map.network, incident);
  }
  if (!in.finished()) return fail("the file is cut short or altered");
  return table.csv();
}

}  // namespace relaymesh::admin
