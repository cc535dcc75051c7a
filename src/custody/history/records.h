#pragma once

#include "base/extensions.h"
#include "custody/receipts/signed_head.h"
#include "store/segments.h"

// The framing of the journal's records, and the fields that they share with slices. docs/contributors/storage.md lists
// their fields.

namespace relaymesh::custody {

/// A reader refuses a kind that it does not know, so a new kind needs no new version.
enum class RecordKind : uint8_t {
  kOwner = 1,
  kClock = 2,
  kOpen = 3,
  // From here on, the first field is the number of the record's book.
  kRebase = 4,
  kAppend = 5,
  kAttach = 6,
  kTruncate = 7,
  kOldHead = 8,
  kCollect = 9,
  kExpire = 10,
  kForget = 11,
  kHead = 12,
  kMark = 13,
  kCollectAhead = 14,
  kPart = 15,
  kFirm = 16,
  kSlice = 17,
  kForked = 18,
  kVaultAdd = 19,
  kVolume = 20,
  kVaultExpire = 21,
  kNamesLonger = 22,
  kDropHeads = 25,
  kEpoch = 26,
  kSendersDates = 27,
  kDropped = 30,
  kShared = 33,
  kFate = 35,
  kLabelFormat = 36,
  // Like kOpen, these two have no number of a book.
  kOpenRemnant = 31,
  kOpenChannel = 32,
  /// Alone in its journal: see custody/parts.h.
  kParts = 34,
};

template <typename WriteFields>
void write_record(Writer& writer, RecordKind kind, WriteFields write_fields) {
  write_extension(writer, kind, write_fields);
}

/// One record's fields. In version 1 a record has no length, and so no extensions.
struct RecordReader {
  Reader& fields;
  bool has_extensions = true;

  template <typename ReadValue>
  void read_extensions(ReadValue read_value) {
    if (has_extensions) relaymesh::read_extensions(fields, read_value);
  }
  /// For a record whose one extension is a number. Zero if it is absent.
  uint64_t read_count(uint64_t wanted_tag) {
    uint64_t count = 0;
    read_extensions([&](uint64_t tag, Reader& value) {
      if (tag == wanted_tag) count = value.varint();
    });
    return count;
  }
};

using Extents = std::vector<store::Extent>;

void write_extents(Writer& writer, std::span<const store::Extent> extents);
/// The sizes of the chunks follow from their sum.
Extents read_extents(Reader& reader, uint64_t bytes);
void write_payload(Writer& writer, const store::PayloadPtr& payload);
std::optional<Extents> read_payload(Reader& reader, uint64_t bytes);
store::PayloadPtr hold(const std::optional<Extents>& extents, const std::shared_ptr<store::Segments>& segments);

void write_signatures(Writer& writer, const SignedHead& head);
SignedHead read_signatures(Reader& reader, uint64_t seq, bool is_old);

}  // namespace relaymesh::custody
