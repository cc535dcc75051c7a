#include "bank/hot_folders.h"

#include <thread>

#include "bank/collector.h"
#include "bank/dispatcher.h"
#include "bank/fields.h"
#include "io/log.h"

namespace relaymesh::bank {
namespace {

namespace fs = std::filesystem;

constexpr Duration kScanInterval = 250ms;
constexpr Duration kRetryInterval = 1s;
constexpr Duration kInboxWait = 30s;
constexpr Duration kPeersInterval = 2s;
constexpr std::string_view kPrivateFolder = ".relaymesh";

/// Repeats the step for ever, more slowly while it fails. A lasting fault is logged once.
[[noreturn]] void repeat(std::string_view job, const std::function<Status()>& step) {
  std::string last_fault;
  while (true) {
    const Status status = step();
    const std::string fault = status ? "" : status.error().message;
    if (fault != last_fault && status) io::log_info("folders_resumed", {{"job", job}});
    if (fault != last_fault && !status) io::log_warning("folders_waiting", {{"job", job}, {"reason", fault}});
    last_fault = fault;
    if (!status) std::this_thread::sleep_for(kRetryInterval);
  }
}

/// One thread for each peer and direction, so that a large file or a stalled session delays no other.
class HotFolders {
 public:
  HotFolders(io::HttpClientOptions gateway, fs::path root, DropRules rules)
      : gateway_(std::move(gateway)), root_(std::move(root)), rules_(rules) {}

  Status follow_peers(Client& client) {
    RM_ASSIGN(const boost::json::value peers, client.get("/v1/peers"));
    for (const boost::json::value& peer : list_at(peers, "/peers")) {
      const std::string name = text_at(peer, "/name");
      if (name.empty() || name.starts_with('.') || name.find('/') != std::string::npos) {
        if (refused_.insert(name).second) io::log_error("peer_name_is_no_folder_name", {{"peer", name}});
        continue;
      }
      if (flag_at(peer, "/outbound") && !senders_.contains(name)) {
        senders_[name] = std::thread([this, name] { send_to(name); });
      }
      if (flag_at(peer, "/inbound") && !receivers_.contains(name)) {
        receivers_[name] = std::thread([this, name] { receive_from(name); });
      }
    }
    return point_out_strays();
  }

 private:
  Status point_out_strays() {
    RM_ASSIGN(const auto names, list_names(root_ / "outbox"));
    for (const std::string& name : names) {
      if (name.starts_with('.') || senders_.contains(name) || !refused_.insert(name).second) continue;
      io::log_warning("file_left_in_outbox", {{"file", (root_ / "outbox" / name).string()},
                                              {"reason", "files go in outbox/PEER, and no peer has this name"}});
    }
    return {};
  }

  /// After a fault the dispatcher is kept, since a new one would upload the accepted files again.
  [[noreturn]] void send_to(const std::string& peer) const {
    Client client = Client::create(gateway_).value();
    std::optional<Dispatcher> dispatcher;
    repeat("sending to " + peer, [&]() -> Status {
      if (!dispatcher) {
        RM_ASSIGN(auto opened, Dispatcher::open(client, peer, root_, rules_));
        dispatcher.emplace(std::move(opened));
      }
      RM_TRY(dispatcher->step(std::chrono::time_point_cast<Duration>(std::chrono::steady_clock::now()), kScanInterval));
      if (dispatcher->idle()) std::this_thread::sleep_for(kScanInterval);
      return {};
    });
  }

  [[noreturn]] void receive_from(const std::string& peer) const {
    Client client = Client::create(gateway_).value();
    repeat("receiving from " + peer, [&]() -> Status {
      RM_ASSIGN(auto collector,
                Collector::open(client, peer, root_ / "inbox" / peer, root_ / kPrivateFolder / "from" / peer));
      RM_ASSIGN(const auto files, collector.collect(kInboxWait));
      for (const fs::path& file : files) io::log_info("file_received", {{"peer", peer}, {"file", file.string()}});
      return {};
    });
  }

  io::HttpClientOptions gateway_;
  fs::path root_;
  DropRules rules_;
  std::map<std::string, std::thread> senders_;
  std::map<std::string, std::thread> receivers_;
  std::set<std::string> refused_;
};

}  // namespace

Status serve_hot_folders(const io::HttpClientOptions& gateway, const fs::path& root, DropRules rules) {
  RM_ASSIGN(Client client, Client::create(gateway));
  RM_ASSIGN(const Descriptor lock, lock_folder(root / kPrivateFolder));
  RM_TRY(make_folder(root / "outbox"));
  io::log_info("folders_started", {{"root", root.string()}, {"gateway", gateway.url}});

  HotFolders folders(gateway, root, rules);
  repeat("listing peers", [&]() -> Status {
    RM_TRY(folders.follow_peers(client));
    std::this_thread::sleep_for(kPeersInterval);
    return {};
  });
}

}  // namespace relaymesh::bank
