#pragma once

#include <gmock/gmock.h>

#include <fstream>

#include "bank/fake_gateway.h"
#include "bank/folder_contents.h"
#include "bank/folders/dispatcher.h"
#include "bank/folders/outgoing_doubts.h"
#include "bank/folders/peer_keys.h"
#include "support/scratch_folder.h"

namespace relaymesh::bank {

class DispatcherTest : public ::testing::Test {
 protected:
  DispatcherTest() {
    list_key('a');
    restart();
  }

  /// The gateway gets a map that knows only this key of the peer's, and the folders see it listed.
  void list_key(char digit) {
    gateway_.peer_key = std::string(64, digit);
    ASSERT_TRUE(follow_peer_keys(root_.path(), "peer", {gateway_.peer_key}, remembered_keys_));
  }

  void restart() {
    dispatcher_.reset();
    remembered_keys_.clear();
    folder_ = SendingFolder::open(root_.path(), "peer", rules_).value();
    dispatcher_ = std::make_unique<Dispatcher>(client_, *folder_, root_.path() / "private");
  }
  /// Often enough for every file, though each group may have only one.
  Status step() {
    RM_TRY(folder_->take_files({}));
    for (int group = 0; group < 5; ++group) RM_TRY(dispatcher_->step(0s));
    return {};
  }
  void drop(const std::string& name, std::string_view text) {
    std::ofstream(root_.path() / "outbox/peer" / name) << text;
    write_checksum(root_.path() / "outbox/peer" / name, text);
  }
  [[nodiscard]] OutgoingDoubts doubts() const { return {root_.path(), PeerChannel("peer")}; }
  Contents in(std::string_view stage) { return contents_of(root_.path() / stage / "peer"); }

  ScratchFolder root_;
  FakeGateway gateway_;
  Client client_ = gateway_.client();
  std::string remembered_keys_;
  DropRules rules_;
  std::unique_ptr<SendingFolder> folder_;
  std::unique_ptr<Dispatcher> dispatcher_;
};

}  // namespace relaymesh::bank
