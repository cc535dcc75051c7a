#pragma once

#include <filesystem>
#include <map>
#include <set>

#include "crypto/identity.h"

// How the audit log's lines are chained and signed, and the heads that are kept beside it. docs/banks/audit-log.md has
// the formats.

namespace relaymesh::node {

inline constexpr size_t kMostOldAuditFiles = 900;
/// The actions of the lines in which a log tells of its own troubles.
inline constexpr std::string_view kLostHeadAction = "lose_head";
inline constexpr std::string_view kLostLinesAction = "lose_lines";

/// The log up to and including a line. Lines count from 1, through every file.
struct AuditPlace {
  uint64_t line = 0;
  crypto::Digest chain{};

  bool operator==(const AuditPlace&) const = default;
};

/// For a subject whose events are numbered, such as one outbox, the last number that the log has.
struct AuditMark {
  uint64_t through = 0;
  /// Of the events up to there, for a subject that may give its numbers to others. Zero if it is not known.
  uint64_t fingerprint = 0;

  bool operator==(const AuditMark&) const = default;
};

using AuditMarks = std::map<std::string, AuditMark, std::less<>>;

crypto::Digest chain_on(const crypto::Digest& before, std::string_view covered);

/// Ends the JSON object that `opening` begins, and moves `place` on. With a key, the line signs all up to itself.
void append_chained(std::string& out, std::string_view opening, AuditPlace& place, std::string_view author,
                    const crypto::Identity* key);

/// The first line of a file says which chain it follows, so that it can be checked once the file before is gone.
std::string opening_of_file(std::string opening, const AuditPlace& before);

/// Line 1 gives a chain for each file's lines of 0.3.3, so that none can be added to those later. Where 0.4.0 wrote
/// line 1, the first line after the upgrade does.
std::string opening_of_chain(std::string_view opening, std::span<const crypto::Digest> earlier_files);

/// A line of the log, whose text it views.
struct ChainedLine {
  /// Nothing if it lacks a number or a chain, as those of 0.3.3 do.
  static std::optional<ChainedLine> parse(std::string_view text);

  [[nodiscard]] bool follows(const AuditPlace& before) const;
  /// The chains of the earlier files, in hexadecimal. Nothing if the line does not speak of those.
  [[nodiscard]] std::optional<std::multiset<std::string>> adopted() const;
  [[nodiscard]] bool is_signed_for(std::string_view author) const;

  AuditPlace place;
  std::string_view covered;
  std::optional<crypto::Digest> after;
  std::optional<crypto::PublicKey> key;
  crypto::Signature signature{};
};

/// The signed word of how far a log goes.
struct AuditHead {
  static Result<AuditHead> read(const std::filesystem::path& file);
  [[nodiscard]] std::string signed_by(const crypto::Identity& signer) const;

  std::string author;
  AuditPlace place;
  /// The first line of each file that is kept, the oldest first. Never none.
  std::vector<uint64_t> starts{1};
  /// Unless it is empty, the lines may not be synced, and can be missing once this boot of the machine has ended.
  std::string boot;
  AuditMarks marks;
  /// Set when it is read. Whether that is the author's is the reader's question.
  crypto::PublicKey key{};
  /// A line has given the chains of the lines of 0.3.3. Only the synced head says so.
  bool has_adopted = false;
};

/// That of the last line that was written.
std::filesystem::path latest_head_path(const std::filesystem::path& log);
/// That of the last line that was synced.
std::filesystem::path synced_head_path(const std::filesystem::path& log);
/// The log itself has the age 0.
std::filesystem::path rotated_path(const std::filesystem::path& log, size_t age);
std::string this_boot();

}  // namespace relaymesh::node
