#include "simulator/gateway.h"

#include "simulator/world.h"
#include "support/workers.h"

namespace relaymesh::simulator {

Gateway::Gateway(network::MapPtr map, const network::Credentials& credentials, testing::VirtualNode& process,
                 std::unique_ptr<custody::Custody> custody, protocol::EndpointOptions options, size_t workers, Log& log)
    : process(process), peer(other_bank(process.id())), custody(std::move(custody)), log_(log) {
  endpoint = testing::Workers::create(workers, process, process, *this, std::move(map), credentials, options);
  process.start(*endpoint);
}

void Gateway::set_map(const network::MapPtr& map, const network::Credentials& credentials) {
  custody->set_map(map, credentials);
  endpoint->set_map(map, credentials);
  // If the session returns, it counts from zero.
  if (map->network.find_session(process.id(), peer) != nullptr) return;
  generations_when_infeasible_.reset();
  in_doubt_.reset();
}

void Gateway::put(const std::string& channel, custody::Submission submission, Buffer bytes, Duration wait,
                  custody::ReceiptReply reply) {
  process.post([=, this] {
    auto begun = custody->begin_upload({peer, channel}, submission);
    if (!begun) return reply(tl::unexpected(begun.error()));
    upload(puts_.insert(puts_.end(), {std::move(*begun), bytes, wait, reply}));
  });
}

void Gateway::upload(std::list<Put>::iterator put) {
  if (put->rest.empty()) {
    custody->submit(std::move(put->upload), put->wait, put->reply);
    puts_.erase(put);
    return;
  }
  const Buffer piece = put->rest.slice(0, std::min<size_t>(put->rest.size(), 1 + process.random().below(300'000)));
  put->rest = put->rest.slice(piece.size());
  put->upload->write(piece, [this, put](const custody::Outcome<void>& written) {
    process.post([this, put, written] {
      if (written) return upload(put);
      put->reply(tl::unexpected(written.error()));
      puts_.erase(put);
    });
  });
}

void Gateway::get(const std::string& channel, uint64_t seq, std::optional<crypto::Digest> previous_chain, Duration wait,
                  bool confirms, custody::Reply<std::optional<Released>> reply) {
  process.post([=, this] {
    custody->read({peer, channel}, seq, previous_chain, wait,
                  [this, channel, confirms, reply](custody::Outcome<std::unique_ptr<custody::Download>> found) {
                    if (confirms && (found ? !*found : found.error().denies)) {
                      return custody->confirm({peer, channel}, custody::Side::kInbox,
                                              [reply, denial = found.map([](auto&) {
                                                return std::optional<Released>();
                                              })](const custody::Outcome<void>& confirmed) {
                                                reply(confirmed ? denial : tl::unexpected(confirmed.error()));
                                              });
                    }
                    if (!found) return reply(tl::unexpected(found.error()));
                    if (!*found) return reply(std::nullopt);
                    download(gets_.insert(gets_.end(), {std::move(*found), {}, reply}));
                  });
  });
}

void Gateway::download(std::list<Get>::iterator get) {
  get->download->next([this, get](const custody::Outcome<Buffer>& piece) {
    process.post([this, get, piece] {
      if (!piece) {
        get->reply(tl::unexpected(piece.error()));
      } else if (piece->empty()) {
        get->reply(Released{get->download->info(), std::move(get->bytes)});
      } else {
        get->bytes.insert(get->bytes.end(), piece->view().begin(), piece->view().end());
        return download(get);
      }
      gets_.erase(get);
    });
  });
}

void Gateway::collect(const std::string& channel, uint64_t through, custody::Reply<void> reply) {
  process.post([this, channel, through, reply = std::move(reply)] {
    custody->collect({peer, channel}, through, reply);
  });
}

void Gateway::check_restraint() {
  const protocol::SessionReport now = endpoint->session(peer);
  const bool has_lasted = in_doubt_ && now.checking_routes && now.doubts == in_doubt_->doubts;
  log_.demand(!has_lasted || now.generations == in_doubt_->generations, Property::kRestraint,
              "{} sent data while the cut was in doubt", index(process.id()));
  in_doubt_ = now.checking_routes ? std::optional(now) : std::nullopt;
}

void Gateway::on_session_state(NodeId to, protocol::SessionState state) {
  constexpr std::array kNames{"protected", "degraded", "infeasible", "peer_down"};
  log_.note("{}>{} is {}", index(process.id()), index(to), kNames[static_cast<size_t>(state)]);
  if (to != peer) return;
  const uint64_t generations = endpoint->session(to).generations;
  log_.demand(generations_when_infeasible_.value_or(generations) == generations, Property::kRestraint,
              "{} sent data while the session was infeasible", index(process.id()));
  generations_when_infeasible_ =
      state == protocol::SessionState::kInfeasible ? std::optional(generations) : std::nullopt;
}

void Gateway::on_replanned(NodeId to, Duration /*took*/) {
  log_.note("{}>{} has a new plan", index(process.id()), index(to));
}

void Gateway::on_displaced() {
  log_.note("a process of {} is displaced", index(process.id()));
  displaced = true;
  custody->displace();
}

}  // namespace relaymesh::simulator
