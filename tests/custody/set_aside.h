#pragma once

#include "custody/recovery/salvage.h"
#include "custody/two_banks.h"

namespace relaymesh::testing {

/// The ids of the files that `store salvage --set-aside` would write at the receiver. Expects each to have its bytes,
/// and not to be served under its number.
inline std::vector<std::string> set_aside(TwoBanks& banks) {
  SimulatedDisk copy(1);
  copy.restore(banks.beta.disk.snapshot());
  SimulatedDisk folder(2);
  const store::DiskPtr files = folder.mount();
  std::vector<std::string> ids;
  const auto note = [&](const custody::Salvaged& one) {
    ids.push_back(one.label.id);
    Bytes bytes(one.label.bytes);
    EXPECT_TRUE(files->open(one.file.value()).value()->read(0, bytes));
    EXPECT_EQ(bytes, TwoBanks::content(one.label.id, one.label.bytes));
    EXPECT_THAT(banks.get(one.first_seq), IsRefused(custody::Refusal::Code::kExpired));
  };
  EXPECT_TRUE(custody::salvage(*copy.mount(), *files, note, custody::Salvage::kSetAside));
  return ids;
}

}  // namespace relaymesh::testing
