#pragma once

#include <span>

#include "node/audit/audit_chain.h"

namespace relaymesh::node {

struct AuditSettings {
  /// With none, nothing is logged.
  std::filesystem::path file;
  /// A full file becomes `NAME.1`, and the earlier ones move up.
  size_t old_files = 9;
  uint64_t file_bytes = 100'000'000;
};

/// Who signs a log.
struct AuditAuthor {
  std::string name;
  crypto::Identity key{crypto::Key{}};
  /// Others that it has had.
  std::vector<crypto::PublicKey> other_keys;
  /// If not, no reader would take its word, so its lines are kept beside the log and move no mark.
  bool is_known = true;
  /// If not empty, a new key could not be stored there. Nothing is signed until it has been.
  std::filesystem::path unwritten_key_file;

  [[nodiscard]] bool has_had(const crypto::PublicKey& signer) const;
};

/// A line before it is chained.
struct AuditEntry {
  /// A JSON object, without its closing brace. Empty for a mark with no line.
  std::string opening;
  /// If not empty, the line's `path`, whose mark moves.
  std::string subject;
  AuditMark mark;
};

/// One audit log's files and heads. Every call blocks, and comes from one thread at a time.
class AuditFiles {
 public:
  /// Finds where the log ends, and cuts off what a crash left half written. If signed lines are missing, it goes on
  /// from the head, so that the gap stays in sight.
  AuditFiles(AuditSettings settings, const AuditAuthor& author);

  /// All or none, with no sync unless the file is new or full. It is opened each time, so it may be moved away.
  Status append(std::span<const AuditEntry> entries, const AuditAuthor& author);
  Status sync(const AuditAuthor& author);

  [[nodiscard]] const AuditHead& head() const { return head_; }
  /// It had signed lines and no head that counts, so nothing shows whether its end was cut off.
  [[nodiscard]] bool lost_its_head() const { return lost_its_head_; }

 private:
  /// Takes on the file's signed lines that follow the head. Returns the size of all up to the last line that the head
  /// then covers, if the file has that line.
  std::optional<uint64_t> read_on(const AuditAuthor& author);
  /// No line is added until this has succeeded.
  Status cut_unsigned_end();
  Status keep_key(const AuditAuthor& author);
  [[nodiscard]] std::string first_opening(const std::string& opening, bool opens_file) const;
  void note_new_file();
  Status rotate(const AuditAuthor& author);
  Status write_latest_head(const AuditAuthor& author) const;

  AuditSettings settings_;
  std::string boot_ = this_boot();
  AuditHead head_;
  std::optional<uint64_t> cut_at_;
  std::vector<crypto::Digest> earlier_files_;
  bool has_synced_head_ = false;
  bool has_kept_key_ = false;
  bool lost_its_head_ = false;
};

}  // namespace relaymesh::node
