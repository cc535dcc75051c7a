#pragma once

#include <list>

#include "coordinator/backfill.h"
#include "coordinator/history_log.h"
#include "coordinator/kept_ages.h"
#include "coordinator/ledger_store.h"
#include "coordinator/map_shelf.h"
#include "coordinator/overview.h"
#include "coordinator/slack_watch.h"
#include "coordinator/stop_desk.h"
#include "coordinator/waiters.h"
#include "io/metrics.h"
#include "node/access.h"
#include "node/audit/map_lines.h"
#include "node/long_poll.h"

namespace relaymesh::coordinator {

/// The coordinator's HTTP API, and the state behind it. It holds no private key.
class Service {
 public:
  Service(io::EventLoop& loop, Settings settings, node::SignedMap map, node::AuditAuthor author = {});

  /// Takes each new map from the other coordinators too, and what this one has missed.
  Status follow_peers();
  /// Until then, another process may be writing the audit log.
  void on_listening();
  void handle(const io::HttpExchangePtr& exchange);
  void write_metrics(io::Metrics& metrics) const;
  /// Takes `map_file` if it is newer, as soon as no node is too old for it.
  void reload_map_file();
  /// A new key signs a line and both heads at once, so that the old one may be forgotten.
  void set_audit_author(node::AuditAuthor author);
  /// After an error, the old one stays.
  Status reload_node_token();
  node::Access& access() { return access_; }

 private:
  struct Call {
    io::HttpExchangePtr exchange;
    std::optional<KnownNode> node;  ///< Nothing for the operator.

    [[nodiscard]] const std::string& argument(size_t place) const { return exchange->request().path[2 + place]; }
  };
  using TakeReport = std::function<Status(const node::Report& report, const Buffer& bytes)>;

  /// Nothing, with 401 answered, unless the caller is the operator or proves a node's key.
  std::optional<Call> admit_node(const io::HttpExchangePtr& exchange);

  void get_map(const Call& call);
  void put_map(const Call& call);
  void get_archived_map(const Call& call);
  void get_advice(const Call& call);
  void get_allocation(const Call& call);
  void get_overview(const Call& call);
  void get_session(const Call& call);
  void get_links(const Call& call);
  void get_nodes(const Call& call);
  void get_node(const Call& call);

  // These are in service_upkeep.cc.
  void post_may_stop(const Call& call);
  void get_history(const Call& call);
  /// Runs every two seconds, for what must follow the mesh though nobody asks.
  void watch();

  // These are in service_reports.cc.
  void post_status(const Call& call);
  void post_ledger_page(const Call& call);
  void get_ledger_day(const Call& call);
  void get_bill(const Call& call);
  void get_incidents(const Call& call);
  /// Reads a report that a node has signed. If it or `take` fails, answers 400.
  void read_report(const Call& call, node::ReportKind kind, TakeReport take);

  /// Refuses a map that would cut off nodes whose program is too old for it.
  /// A map that some node may be too old for waits until each has had time to report.
  void answer_put(const io::HttpExchangePtr& exchange, const Buffer& signed_map);
  /// Not if most nodes have it already, as when the coordinator was restored.
  [[nodiscard]] bool raises_wire(const network::Map& next) const;
  /// By most nodes, on their own word.
  [[nodiscard]] bool is_in_use(const network::Map& next) const;
  [[nodiscard]] bool must_hear_nodes_for(const network::Map& next) const;
  [[nodiscard]] Status check_wire_version(const network::Map& next) const;
  void take_waiting_file();
  /// No map may pass a handover that waits in `map_file`, since the nodes may have that already.
  [[nodiscard]] Status check_waiting_file(const network::Map& next, bool is_peers) const;
  Status keep(const node::SignedMap& map) const;
  /// Tries until it succeeds, since a full disk must not stop the start.
  void keep_current_map();
  /// Leaves the error with the HTTP status that suits it.
  tl::expected<void, std::pair<int, Error>> publish(Buffer signed_map, bool is_peers = false);
  void wait(const Call& call, Waiters::Answer answer);
  [[nodiscard]] const network::Map& map() const { return *shelf_.map(); }
  [[nodiscard]] std::optional<Duration> to_deadline() const;
  void keep_ages();
  [[nodiscard]] Overview overview() const;

  io::EventLoop& loop_;
  Settings settings_;
  node::AuditAuthor author_;
  node::Access access_;
  node::MapAudit map_audit_{access_.audit(), settings_};
  MapShelf shelf_;
  /// Tells gateways that this is a new run, to which they post every ledger page again.
  std::string run_name_;
  uint64_t refused_reports_ = 0;
  uint64_t refused_maps_;
  /// By caller. Each report holds a copy until it is answered.
  std::map<std::optional<NodeId>, std::shared_ptr<char>> turns_;
  /// Each bill that is being worked out holds a copy, since it takes a thread of the disk's.
  std::shared_ptr<char> billing_ = std::make_shared<char>();
  /// The same for each question about a stop, which takes every core.
  std::shared_ptr<char> asking_ = std::make_shared<char>();
  /// And for each reading of the history, which holds it all in memory.
  std::shared_ptr<char> recalling_ = std::make_shared<char>();
  std::shared_ptr<LedgerStore> ledger_;
  KeptAges kept_ages_;
  StatusBoard board_;
  Timer ages_timer_{loop_, [this] { keep_ages(); }};
  /// Also from statuses that the board cannot take, since they name nodes of a later map.
  std::map<NodeId, crypto::Digest> roots_in_use_;
  IncidentLog incidents_;
  Waiters waiters_;
  RollCall roll_call_{loop_, [this] { waiters_.wake(); }};
  Adviser adviser_;
  StopDesk stops_{
      loop_,
      {[this] { return overview(); }, [this] { return shelf_.map(); }, [this] { return adviser_.shared_tier(); }},
      board_,
      roll_call_,
      settings_.planning.threads};
  SlackWatch slack_{loop_};
  HistoryLog history_{loop_, settings_.data_dir / "history"};
  Timer watch_timer_{loop_, [this] { watch(); }};
  Timer keep_timer_;
  /// What `map_file` had, while some node may be too old for that.
  network::MapPtr waiting_file_;
  bool has_reported_waiting_file_ = false;
  Timer reload_timer_{loop_, [this] { take_waiting_file(); }};
  const std::vector<crypto::Identity> no_keys_;
  node::CoordinatorClient::List peers_;
  std::list<node::LongPoll> peer_polls_;
  std::list<Backfill> backfills_;
  Lifetime lifetime_;
};

}  // namespace relaymesh::coordinator
