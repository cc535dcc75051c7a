#pragma once

#include <list>

#include "custody/custody.h"
#include "protocol/endpoint.h"
#include "simulator/log.h"
#include "support/virtual_mesh.h"

namespace relaymesh::simulator {

struct Released {
  custody::BatchInfo info;
  Bytes bytes;
};

/// One process of a bank's gateway: the real custody and transport, asked as the HTTP API asks them. A request waits
/// while the process is paused, and is never answered if it dies.
class Gateway : private protocol::EndpointOwner {
 public:
  Gateway(network::MapPtr map, const network::Credentials& credentials, testing::VirtualNode& process,
          std::unique_ptr<custody::Custody> custody, protocol::EndpointOptions options, size_t workers, Log& log);
  ~Gateway() override { process.kill(); }

  void set_map(const network::MapPtr& map, const network::Credentials& credentials);
  void put(const std::string& channel, custody::Submission submission, Buffer bytes, Duration wait,
           custody::ReceiptReply reply);
  /// Nothing stands for "nothing newer".
  void get(const std::string& channel, uint64_t seq, std::optional<crypto::Digest> previous_chain, Duration wait,
           bool confirms, custody::Reply<std::optional<Released>> reply);
  void collect(const std::string& channel, uint64_t through, custody::Reply<void> reply);
  /// No data may have left since the last call, if one and the same doubt has lasted.
  void check_restraint();

  testing::VirtualNode& process;
  const NodeId peer;
  std::unique_ptr<custody::Custody> custody;
  std::unique_ptr<protocol::Endpoint> endpoint;
  bool displaced = false;

 private:
  struct Put {
    std::unique_ptr<custody::Upload> upload;
    Buffer rest;
    Duration wait;
    custody::ReceiptReply reply;
  };
  struct Get {
    std::unique_ptr<custody::Download> download;
    Bytes bytes;
    custody::Reply<std::optional<Released>> reply;
  };

  void upload(std::list<Put>::iterator put);
  void download(std::list<Get>::iterator get);

  protocol::StreamSource& source_for(NodeId to) override { return custody->source_for(to); }
  protocol::StreamSink& sink_for(NodeId from) override { return custody->sink_for(from); }
  void on_session_state(NodeId to, protocol::SessionState state) override;
  void on_replanned(NodeId to, Duration took) override;
  void on_displaced() override;

  Log& log_;
  std::optional<uint64_t> generations_when_infeasible_;
  std::optional<protocol::SessionReport> in_doubt_;
  std::list<Put> puts_;
  std::list<Get> gets_;
};

}  // namespace relaymesh::simulator
