#include "gateway/gateway.h"

#include "io/log.h"
#include "node/report_names.h"

namespace relaymesh::gateway {

Result<std::unique_ptr<Gateway>> Gateway::start(io::EventLoop& loop, const Settings& settings, const Parts& parts) {
  // The store's lock comes first, so that a second process on the same folder touches nothing.
  RM_ASSIGN(store::DiskPtr disk, store::open_directory(settings.node.data_dir / "store"));
  std::unique_ptr<Gateway> gateway(new Gateway(loop));
  RM_ASSIGN(gateway->membership_, node::Membership::open(loop, settings.node, network::NodeKind::kSite));
  node::Membership& membership = *gateway->membership_;
  RM_ASSIGN(gateway->custody_, custody::Custody::open(loop, std::move(disk), membership.map(), membership.credentials(),
                                                      settings.batches));
  membership.on_change([self = gateway.get()] { self->apply_map(); });
  RM_TRY(gateway->start_transport(settings, parts));
  return gateway;
}

Status Gateway::start_transport(const Settings& settings, const Parts& parts) {
  const network::MapPtr& map = membership_->map();
  const network::Credentials& credentials = membership_->credentials();
  transport_ = std::make_unique<Transport>();
  auto& [links, endpoint, coordinator] = *transport_;
  RM_ASSIGN(links, io::TcpLinks::listen(loop_, {settings.node.listen, parts.wrap_stream, settings.node.link_threads},
                                        map, credentials));
  endpoint = parts.make_endpoint(loop_, *links, *this, map, credentials, settings.planning);
  coordinator = node::CoordinatorLink::create(loop_, *membership_, *endpoint, [this] { return backlogs(); });
  links->start(*endpoint);
  return {};
}

void Gateway::apply_map() {
  const network::MapPtr& map = membership_->map();
  const network::Credentials& credentials = membership_->credentials();
  custody_->set_map(map, credentials);
  if (!transport_) return;
  transport_->endpoint->set_map(map, credentials);
  transport_->links->set_map(map, credentials);
}

std::string_view Gateway::state_name(NodeId to) const {
  return custody_->outbox_stats(to).forked ? node::kForkedName : node::name_of(transport_->endpoint->state(to));
}

node::Backlog Gateway::backlog(NodeId to) const {
  const custody::OutboxStats outbox = custody_->outbox_stats(to);
  return {.to = to,
          .pending_batches = outbox.last_seq - std::min(outbox.last_seq, outbox.receipted_seq),
          .pending_bytes = outbox.pending_bytes,
          .acknowledged_bytes = outbox.receipted_bytes,
          .forked = outbox.forked};
}

std::vector<node::Backlog> Gateway::backlogs() const {
  std::vector<node::Backlog> all;
  for (const network::Session& session : map().network.sessions()) {
    if (session.from == self()) all.push_back(backlog(session.to));
  }
  return all;
}

const Replans& Gateway::replans(NodeId to) const {
  static const Replans none;
  const auto found = replans_.find(to);
  return found != replans_.end() ? found->second : none;
}

void Gateway::on_session_state(NodeId to, protocol::SessionState state) {
  const auto log = state == protocol::SessionState::kProtected ? io::log_info : io::log_warning;
  log("session_state", {{"to", name_of(to)}, {"state", node::name_of(state)}});
}

void Gateway::on_replanned(NodeId to, Duration took) {
  Replans& replans = replans_[to];
  if (replans.recent.size() == Replans::kMaxRecent) replans.recent.pop_front();
  replans.recent.push_back(took);
  ++replans.count;
  replans.total += took;
}

void Gateway::on_displaced() {
  io::log_error("displaced", {{"reason", "a newer process runs with this gateway's key"},
                              {"action", "stop this one, or stop the other and restart this one"}});
  displaced_ = true;
  custody_->displace();
  // Not inside the endpoint's own call.
  loop_.post(lifetime_.guard([this] { transport_.reset(); }));
}

}  // namespace relaymesh::gateway
