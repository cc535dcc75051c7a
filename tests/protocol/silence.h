#pragma once

#include "protocol/endpoint.h"

namespace relaymesh::protocol {

/// A bank that has no batches.
struct Silence : StreamSource, StreamSink, EndpointOwner {
  void on_open(SendChannel&) override {}
  void on_open(ReceiveChannel&) override {}
  void on_close() override {}
  void on_room() override {}
  void on_status(ByteView) override {}
  void on_data(Buffer) override {}
  void on_question(ByteView, std::function<void(Bytes)>) override {}

  StreamSource& source_for(NodeId) override { return *this; }
  StreamSink& sink_for(NodeId) override { return *this; }
  void on_session_state(NodeId, SessionState) override {}
  void on_replanned(NodeId, Duration) override {}
  void on_displaced() override {}
};

}  // namespace relaymesh::protocol
