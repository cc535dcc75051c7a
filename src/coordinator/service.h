#pragma once

#include "coordinator/ledger_store.h"
#include "coordinator/overview.h"
#include "coordinator/waiters.h"
#include "node/map_files.h"

namespace relaymesh::coordinator {

/// The coordinator's HTTP API, and the state behind it. It holds no private key.
class Service {
 public:
  Service(io::EventLoop& loop, Settings settings, node::SignedMap map);

  void handle(const io::HttpExchangePtr& exchange);
  void write_metrics(io::Metrics& metrics) const;
  /// Takes `map_file` if it is newer.
  void reload_map_file();

 private:
  using Exchange = const io::HttpExchangePtr&;

  void get_map(Exchange exchange);
  void put_map(Exchange exchange);
  void get_advice(Exchange exchange);
  void get_allocation(Exchange exchange);
  void post_status(Exchange exchange);
  void post_ledger_page(Exchange exchange);
  void get_ledger_day(Exchange exchange);
  void get_overview(Exchange exchange);
  void get_session(Exchange exchange);

  io::HttpResponse publish(Buffer signed_map);
  void wait(Exchange exchange, Waiters::Answer answer);
  /// Reads a report that an enrolled bank has signed. If it or `take` fails, answers 400.
  void read_report(Exchange exchange, node::ReportKind kind,
                   std::function<Status(const node::Report& report, const Buffer& bytes)> take);
  /// Answers with what the job gives, or with 507.
  void answer_from_disk(Exchange exchange, std::function<Result<Bytes>()> job);
  [[nodiscard]] Overview overview() const;

  io::EventLoop& loop_;
  Settings settings_;
  node::SignedMap current_;
  /// Tells gateways that this is a new run, to which they post every ledger page again.
  std::string run_name_;
  uint64_t refused_reports_ = 0;
  /// Each large report holds a copy while it arrives.
  std::shared_ptr<char> large_uploads_ = std::make_shared<char>();
  std::shared_ptr<LedgerStore> ledger_;
  StatusBoard board_;
  Waiters waiters_;
  Adviser adviser_;
};

}  // namespace relaymesh::coordinator
