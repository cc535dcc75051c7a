#pragma once

#include "gateway/api/call.h"
#include "gateway/api/worker_audit.h"
#include "gateway/batch_audit.h"
#include "gateway/forwarding/router.h"
#include "gateway/founding.h"
#include "node/api.h"
#include "node/audit/map_lines.h"

namespace relaymesh::gateway {

inline constexpr std::string_view kSend = "send";
inline constexpr std::string_view kRead = "read";
inline constexpr std::string_view kCollect = "collect";
inline constexpr std::string_view kResolve = "resolve";
inline constexpr std::string_view kStatus = "status";
inline constexpr std::string_view kGroup = "group";
/// Those of its tokens, besides `metrics`.
inline constexpr std::array kScopes{kSend, kRead, kCollect, kResolve, kStatus, kGroup};

struct Route;

/// Admits and routes the requests under `/v1`, as docs/openapi.json describes them.
class Api {
 public:
  /// The workers' threads start after this, and it ends them.
  Api(Control& control, const node::ApiSettings& settings);
  Api(const Api&) = delete;
  Api& operator=(const Api&) = delete;
  ~Api();

  Status listen();
  void handle(io::HttpExchangePtr exchange);
  [[nodiscard]] node::ApiServer& server() const { return *server_; }
  /// Whether stopping now would cut off no request that changes anything.
  [[nodiscard]] bool is_quiet() const { return !router_ || router_->is_quiet(); }
  void on_stopping() { founding_.abandon(); }

 private:
  /// Takes a lone gateway's usual requests from the API's threads to their workers. The control loop has the others,
  /// and all that are refused for their token or their form.
  io::HttpDiverter make_diverter();
  void stop_diverting();
  void dispatch(const io::HttpExchangePtr& exchange, const std::shared_ptr<node::Admission>& admission,
                const Route* route);
  void join_group();
  void attach(ApiState& state);
  /// From this process's own stores.
  void serve(Admitted request);
  void start_router();
  Founding::Requests requests();

  node::Access access_;
  BatchAudit batch_audit_;
  node::MapAudit map_audit_;
  Founding founding_;
  RequestBudget::Count held_bytes_ = RequestBudget::new_count();
  ApiState state_;
  /// Of workers that are apart from the control loop.
  std::vector<std::unique_ptr<ApiState>> worker_states_;
  std::deque<WorkerAudit> worker_audits_;
  /// Shared by each download from those.
  std::shared_ptr<char> downloads_ = std::make_shared<char>();
  /// A lone gateway has none until it begins to found a group.
  std::unique_ptr<Router> router_;
  /// Until a group is begun, only long polls need the router.
  bool routes_all_ = false;
  /// Shared by each request that is being served with no router.
  std::shared_ptr<char> unrouted_ = std::make_shared<char>();
  std::unique_ptr<node::ApiServer> server_;
  Lifetime lifetime_;
};

}  // namespace relaymesh::gateway
