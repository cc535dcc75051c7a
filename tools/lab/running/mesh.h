#pragma once

#include "http/http_server.h"
#include "lab/running/plan_post.h"
#include "lab/running/run_folder.h"
#include "lab/running/saboteur.h"

namespace relaymesh::lab {

/// The supervisor of one host's nodes, on the main thread. They end with it, however it ends.
class Mesh {
 public:
  /// Lays the mesh out and starts its coordinator. The network outlives the mesh.
  static Result<std::unique_ptr<Mesh>> start(const network::Network& network, MeshOptions options);
  ~Mesh();

  /// Starts this host's processes of that role.
  Status launch(Role role);

  /// Supervises until the condition holds, which is asked every few milliseconds. Fails at SIGINT or SIGTERM.
  Status run_until(const std::function<bool()>& condition);
  Status run_for(Duration duration);
  /// Makes those fail from now on.
  void abort(Error error);
  /// Supervises while it asks a node's API.
  Result<io::HttpResponse> get(NodeId slot, std::string target);

  /// Lets the attackers among these follow plans across hosts.
  Status prepare_for(const Schedule& faults);

  /// Keeps observations from now on.
  void start_recording() { recording_ = true; }
  Observations take_observations() { return std::exchange(seen_, {}); }
  /// Nodes that ended by their own fault.
  [[nodiscard]] const std::vector<std::string>& crashes() const { return crashes_; }

  io::EventLoop& loop() { return loop_; }
  Saboteur& saboteur() { return *saboteur_; }
  [[nodiscard]] const network::Network& network() const { return network_; }
  [[nodiscard]] const MeshOptions& options() const { return options_; }
  [[nodiscard]] const Layout& layout() const { return layout_; }
  [[nodiscard]] const Board& board() const { return *board_; }
  [[nodiscard]] const Processes& processes() const { return *processes_; }
  /// Notes the processes that have ended. That also happens by itself, now and then.
  void reap();

 private:
  Mesh(const network::Network& network, MeshOptions options);
  Status set_up();
  void hear_nodes();
  void republish();

  const network::Network& network_;
  MeshOptions options_;
  Descriptor lock_;
  io::EventLoop loop_;
  Layout layout_;
  std::unique_ptr<Board> board_;
  Descriptor nodes_socket_;
  Descriptor own_socket_;
  std::unique_ptr<io::Watch> hearing_;
  std::unique_ptr<Processes> processes_;
  std::unique_ptr<Saboteur> saboteur_;
  std::unique_ptr<PlanPost> post_;
  std::unique_ptr<io::HttpServer> control_;
  Supervisor supervisor_;
  std::string message_;
  Observations seen_;
  std::vector<std::string> crashes_;
  bool recording_ = false;
  Status status_;
  Timer reap_timer_;
};

}  // namespace relaymesh::lab
