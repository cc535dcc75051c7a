#include "bank/hot_folders.h"

#include <sys/resource.h>

#include <set>

#include "bank/collector.h"
#include "bank/dispatcher.h"
#include "bank/fields.h"
#include "bank/file_names.h"
#include "bank/peer_keys.h"
#include "base/threads.h"
#include "io/log.h"

namespace relaymesh::bank {
namespace {

namespace fs = std::filesystem;
namespace json = boost::json;
using Clock = std::chrono::steady_clock;

constexpr Duration kScanInterval = 250ms;
constexpr Duration kRetryInterval = 1s;
constexpr Duration kLookInterval = 1s;
/// Removing a folder's files takes some times longer than listing them, and must fit between two looks.
constexpr int kListingsBetweenLooks = 30;
constexpr Duration kPeersInterval = 2s;
constexpr size_t kMostReportedFiles = 20;
constexpr std::string_view kHeldBatches =
    "{} has batches that went with their inbox folder, or come from the gateway's old backup: take any that the bank "
    "has not had, and delete the rest";

/// Repeats the step for ever, more slowly while it fails. A lasting fault is logged once for each reason.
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

/// Threads for each peer and direction, so that a large file or a stalled session delays no other.
class HotFolders {
 public:
  HotFolders(io::HttpClientOptions gateway, fs::path root, DropRules rules, RenameWatch& watch, FolderLock lock)
      : gateway_(std::move(gateway)),
        root_(std::move(root)),
        rules_(rules),
        watch_(watch),
        strays_(root_ / "reasons"),
        lock_(std::move(lock)) {}

  /// No job takes a step without it, so none works beside another process, or on the mount point of an absent volume.
  Status keep_lock() {
    const std::lock_guard turn(lock_mutex_);
    return lock_.keep().map([](bool /*is_other_folder*/) {});
  }

  /// Files that are dropped for the peers of an earlier run are taken even while the gateway is away.
  void resume() {
    for (const std::string& name : list_names(root_ / "outbox").value_or(std::vector<std::string>())) {
      if (std::error_code error; !fs::is_directory(root_ / "outbox" / name, error) || name.starts_with('.')) continue;
      // A fault comes up again when the peer's jobs start.
      std::ignore = watch_.watch(root_ / "outbox" / name);
    }
    for (const std::string& name : list_names(root_ / "sending").value_or(std::vector<std::string>())) {
      if (std::error_code error; fs::is_directory(root_ / "sending" / name, error)) try_sending(name);
    }
  }

  Status follow_peers(Client& client) {
    RM_ASSIGN(const json::value peers, client.get("/v1/peers", "/peers"));
    for (const json::value& peer : list_at(peers, "/peers")) {
      const std::string name = text_at(peer, "/name");
      if (name.empty() || name.starts_with('.') || name.find('/') != std::string::npos) {
        if (refused_.insert(name).second) io::log_error("peer_name_is_no_folder_name", {{"peer", name}});
        continue;
      }
      if (flag_at(peer, "/outbound")) {
        std::vector<std::string> keys;
        for (const json::value& key : list_at(peer, "/keys")) keys.push_back(text_at(key, ""));
        // The gateway will send nothing to that firm, and the operator may undo the map that named it.
        if (flag_at(peer, "/another_firm")) keys.clear();
        note("keeping the keys of " + name, keep_lock().and_then([&] { return follow_peer_keys(root_, name, keys); }));
        try_sending(name);
      }
      if (!flag_at(peer, "/inbound")) continue;
      note("starting to receive from " + name,
           start("receiving from " + name, [this, name] { return receiving(name); }));
    }
    RM_TRY(point_out_strays());
    return client.post("/v1/folders", report());
  }

 private:
  using Step = std::function<Status()>;

  struct Tally {
    uint64_t sending_files = 0;
    uint64_t unread_files = 0;
    std::string oldest_unread;
  };

  /// One peer's fault stops no other, and is tried again with each list of peers.
  void note(const std::string& job, const Status& started) {
    const std::string fault = started ? "" : started.error().message;
    const std::lock_guard lock(mutex_);
    if (std::exchange(faults_[job], fault) != fault && !started) {
      io::log_warning("folders_waiting", {{"job", job}, {"reason", fault}});
    }
  }

  void try_sending(const std::string& peer) { note("starting to send to " + peer, start_sending(peer)); }

  /// Does nothing if the job runs already.
  Status start(const std::string& job, const std::function<Result<Step>()>& prepare) {
    if (jobs_.contains(job)) return {};
    RM_ASSIGN(const Step step, prepare());
    const auto noted = [this, job, step] {
      Status status = keep_lock().and_then(step);
      const std::lock_guard lock(mutex_);
      faults_[job] = status ? "" : status.error().message;
      return status;
    };
    RM_ASSIGN(jobs_[job], start_thread(job, [job, noted] { repeat(job, noted); }));
    return {};
  }

  Status start_sending(const std::string& peer) {
    if (!senders_.contains(peer)) {
      RM_ASSIGN(auto opened, SendingFolder::open(watch_, root_, peer, rules_));
      senders_[peer] = std::move(opened);
    }
    SendingFolder& folder = *senders_[peer];
    RM_TRY(start("taking files for " + peer, [&folder]() -> Step {
      return [&folder]() -> Status {
        RM_TRY(folder.take_files(std::chrono::time_point_cast<Duration>(Clock::now())));
        folder.await_files(kScanInterval);
        return {};
      };
    }));
    return start("sending to " + peer, [&] { return sending(folder); });
  }

  [[nodiscard]] Result<std::shared_ptr<Client>> new_client() const {
    RM_ASSIGN(Client client, Client::create(gateway_));
    client.accept_stale_answers();
    return std::make_shared<Client>(std::move(client));
  }

  Result<Step> sending(SendingFolder& folder) {
    RM_ASSIGN(const auto client, new_client());
    const auto dispatcher =
        std::make_shared<Dispatcher>(*client, folder, root_ / kPrivateFolder / "to" / folder.peer());
    return [this, client, dispatcher, peer = folder.peer()] {
      Status stepped = dispatcher->step(kScanInterval);
      const std::lock_guard lock(mutex_);
      tallies_[peer].sending_files = dispatcher->files_on_their_way();
      return stepped;
    };
  }

  Result<Step> receiving(const std::string& peer) {
    RM_ASSIGN(const auto client, new_client());
    const auto announce = [peer](const fs::path& file, const std::function<Status()>& record) {
      io::log_info("file_received", {{"peer", peer}, {"file", file.string()}});
      return record();
    };
    RM_ASSIGN(Collector opened,
              Collector::open(*client, peer, root_ / "inbox" / peer, root_ / kPrivateFolder / "from" / peer,
                              Collected::kOnceRemoved, announce));
    const auto collector = std::make_shared<Collector>(std::move(opened));
    collector->watch_with(takings_);
    return [this, client, collector, peer, next_look = std::make_shared<Clock::time_point>()]() -> Status {
      if (Clock::now() >= *next_look) {
        RM_ASSIGN(const Duration listing, collector->look_for_removals());
        *next_look = Clock::now() + std::max(kLookInterval, kListingsBetweenLooks * listing);
        const bool has_held = !list_names(collector->held_folder()).value_or(std::vector<std::string>()).empty();
        const std::lock_guard lock(mutex_);
        faults_["held from " + peer] = has_held ? fmt::format(kHeldBatches, collector->held_folder().string()) : "";
        tallies_[peer].unread_files = collector->unread_files();
        tallies_[peer].oldest_unread = collector->oldest_unread();
      }
      RM_TRY(collector->collect(kLookInterval));
      return {};
    };
  }

  Status point_out_strays() {
    RM_TRY(make_folder(root_ / "outbox"));
    RM_ASSIGN(const auto names, list_names(root_ / "outbox"));
    Notices::Reasons reasons;
    for (const std::string& name : names) {
      if (name.starts_with('.') || senders_.contains(name)) continue;
      reasons[name] = "files go in outbox/PEER, and no peer has this name";
    }
    strays_.post(Notices::Stage::kOutbox, std::move(reasons));
    return {};
  }

  /// For the gateway's status and metrics, where the bank's monitoring looks.
  json::value report() {
    std::unique_lock lock(mutex_);
    const auto tallies = tallies_;
    json::array problems;
    for (const auto& [job, fault] : faults_) {
      if (!fault.empty()) problems.emplace_back(as_utf8(fmt::format("{}: {}", job, fault)));
    }
    lock.unlock();

    const auto describe = [&](const fs::path& folder, const Notices::Reasons& waiting) {
      for (const auto& [name, reason] : waiting) {
        if (problems.size() >= kMostReportedFiles) break;
        problems.emplace_back(as_utf8(fmt::format("{} waits: {}", (folder / file_name_for(name)).string(), reason)));
      }
      return waiting.size();
    };
    describe("outbox", strays_.all());
    json::array peers;
    for (const auto& [peer, tally] : tallies) {
      const auto sender = senders_.find(peer);
      peers.push_back(
          {{"peer", peer},
           {"waiting_files", sender != senders_.end() ? describe(peer, sender->second->notices().all()) : 0},
           {"sending_files", tally.sending_files},
           {"failed_files", list_names(root_ / "failed" / peer).value_or(std::vector<std::string>()).size()},
           {"unread_files", tally.unread_files},
           {"oldest_unread", as_utf8(tally.oldest_unread)}});
    }
    return {{"peers", std::move(peers)}, {"problems", std::move(problems)}};
  }

  io::HttpClientOptions gateway_;
  fs::path root_;
  DropRules rules_;
  RenameWatch& watch_;
  TakingWatch takings_;
  Notices strays_;
  std::map<std::string, std::unique_ptr<SendingFolder>> senders_;
  std::map<std::string, std::jthread> jobs_;
  std::set<std::string> refused_;

  std::mutex lock_mutex_;
  FolderLock lock_;

  std::mutex mutex_;
  std::map<std::string, Tally> tallies_;
  std::map<std::string, std::string> faults_;
};

}  // namespace

Status serve_hot_folders(const io::HttpClientOptions& gateway, const fs::path& root, DropRules rules) {
  // Each busy peer has dozens of connections.
  if (rlimit limit{}; ::getrlimit(RLIMIT_NOFILE, &limit) == 0) {
    limit.rlim_cur = limit.rlim_max;
    ::setrlimit(RLIMIT_NOFILE, &limit);
  }
  RM_ASSIGN(Client client, Client::create(gateway));
  RM_ASSIGN(FolderLock lock, FolderLock::take(root / kPrivateFolder));
  RM_ASSIGN(const auto watch, RenameWatch::start());
  RM_TRY(make_folder(root / "outbox"));

  HotFolders folders(gateway, root, rules, *watch, std::move(lock));
  folders.resume();
  io::log_info("folders_started", {{"root", root.string()}, {"gateway", gateway.url}});
  repeat("listing peers", [&]() -> Status {
    RM_TRY(folders.keep_lock());
    folders.resume();
    RM_TRY(folders.follow_peers(client));
    std::this_thread::sleep_for(kPeersInterval);
    return {};
  });
}

}  // namespace relaymesh::bank
