#pragma once

#include "custody/context.h"

namespace relaymesh::custody {

/// Gives a lone gateway's uncollected slices the duplicates that they lack, as after an upgrade, one at a time.
class Duplicator {
 public:
  explicit Duplicator(StoreContext& context) : context_(context) {}

  /// Goes on by itself for as long as there is work and room.
  void tend();

 private:
  void duplicate(Book& book);

  StoreContext& context_;
  bool is_busy_ = false;
  bool has_unstored_ = false;
  Lifetime lifetime_;
};

}  // namespace relaymesh::custody
