#pragma once

#include <gmock/gmock.h>

#include <fstream>

#include "bank/dispatcher.h"
#include "bank/fake_gateway.h"
#include "bank/folder_contents.h"
#include "support/scratch_folder.h"

namespace relaymesh::bank {

class DispatcherTest : public ::testing::Test {
 protected:
  DispatcherTest() { restart(); }

  void restart() {
    dispatcher_.reset();
    folder_ = SendingFolder::open(*watch_, root_.path(), "peer", {}).value();
    dispatcher_ = std::make_unique<Dispatcher>(client_, *folder_, root_.path() / "private");
  }
  /// Often enough for every file, though each group may have only one.
  Status step() {
    RM_TRY(folder_->take_files({}));
    for (int group = 0; group < 5; ++group) RM_TRY(dispatcher_->step(0s));
    return {};
  }
  void drop(const std::string& name, std::string_view text) {
    std::ofstream(root_.path() / "draft") << text;
    std::filesystem::rename(root_.path() / "draft", root_.path() / "outbox/peer" / name);
  }
  Contents in(std::string_view stage) { return contents_of(root_.path() / stage / "peer"); }

  ScratchFolder root_;
  FakeGateway gateway_;
  Client client_ = gateway_.client();
  std::unique_ptr<RenameWatch> watch_ = RenameWatch::start().value();
  std::unique_ptr<SendingFolder> folder_;
  std::unique_ptr<Dispatcher> dispatcher_;
};

}  // namespace relaymesh::bank
