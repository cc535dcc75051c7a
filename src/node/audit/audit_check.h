#pragma once

#include "node/audit/audit_chain.h"

namespace relaymesh::node {

struct AuditCheck {
  /// In any order. They are read one after another, so open them all first: a rotation then changes nothing.
  struct File {
    std::string name;
    std::unique_ptr<std::istream> lines;
    /// It may have left the log's folder before the chain began, so line 1 need not know it.
    bool is_from_elsewhere = false;
    /// The one that is being written, which alone may rightly be empty.
    bool is_current = false;
  };

  std::vector<File> files;
  /// Never none, and all of one author. Read them before the files are opened.
  std::vector<AuditHead> heads;
  /// Says why a key does not speak for that author.
  std::function<Status(const crypto::PublicKey&)> check_key;
};

struct AuditReport {
  /// One sentence for each place where lines were changed, added or removed.
  std::vector<std::string> faults;
  uint64_t first_line = 0;
  uint64_t last_signed_line = 0;
  /// Those of 0.3.3, before the chain begins.
  uint64_t unchained_lines = 0;
  /// After the last signature and the heads, as while they are being written.
  uint64_t unsigned_lines = 0;
  /// By the log's own word, for want of a working disk.
  uint64_t lost_lines = 0;
};

AuditReport check_audit_log(AuditCheck check);

}  // namespace relaymesh::node
