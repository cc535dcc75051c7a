#pragma once

#include "bank/client/client.h"
#include "bank/client/cursor.h"

namespace relaymesh::bank {

/// With the peer, it names a private folder inside the folder itself, which other peers may share.
inline constexpr std::string_view kCollectorPrefix = ".relaymesh-from-";

/// What the bank may ask for a file that has vanished. It leaves `SEQ+WORD` in the private folder. If it
/// gave the file's name too, that is the text of the request.
inline constexpr char kRequest = '+';
inline constexpr std::string_view kFetchAgain = "fetch";
inline constexpr std::string_view kMarkDone = "done";

/// The places of one peer's incoming files, on one file system.
struct InboxFolders {
  /// Where the files of a cursor that are not yet collected lie.
  struct Survey {
    SeqSet in_view;
    SeqSet held;
    /// By their numbers alone, among these files. One may be in view too, under another name.
    SeqSet done;
    std::vector<NumberedFile> done_files;
    SeqSet absent;
    /// The first that is in view or held.
    std::string oldest;
    /// Why the first file in `done` that could not be checked was not. It is neither collected nor absent.
    std::string unchecked;
    Duration listing_time{};
  };

  static InboxFolders of_hot_folders(const std::filesystem::path& root, const PeerChannel& peer);
  static InboxFolders of_receive(const std::filesystem::path& folder, const PeerChannel& peer);

  /// What one of those two was given.
  [[nodiscard]] std::filesystem::path root() const { return done.empty() ? view : view.parent_path().parent_path(); }
  [[nodiscard]] std::filesystem::path cursor() const { return own / "cursor.json"; }
  /// For batches that the bank may have had, which are neither shown nor dropped.
  [[nodiscard]] std::filesystem::path held() const { return own / "held"; }
  /// Tells the view from any other folder that takes its name. Where the file system cannot, a *tag* does: an empty
  /// hidden folder in it. Empty if there is no view, or it needs a tag and has none.
  [[nodiscard]] Result<std::string> identity() const;
  /// Gives the view a tag if it needs one.
  [[nodiscard]] Status tag() const;
  [[nodiscard]] Result<Survey> survey(const SeqSet& unread) const;
  /// Notes that the batches up to `collected` are so now, and deletes from `done` those that were a day ago.
  Status tidy(Cursor& cursor, uint64_t collected, std::time_t now) const;

  std::filesystem::path view;
  /// The private folder, for the cursor and the staged files.
  std::filesystem::path own;
  /// Empty for `receive`.
  std::filesystem::path done;
};

enum class Likeness : uint8_t { kAbsent, kSame, kOther };

/// An error means that it cannot be told now.
Result<Likeness> compare_bytes(const Batch& batch, const std::filesystem::path& file);
/// By its name too.
Result<Likeness> compare(const Batch& batch, const NumberedFile& file);

/// Whether batch `seq` of this inbox has a file of that name, which is given without its number.
Result<bool> is_name_of(Client& client, const PeerChannel& peer, uint64_t seq, std::string_view name);
/// The names of the first of these batches' files. One that the gateway does not list has only its number.
std::vector<std::string> name_files(Client& client, const PeerChannel& peer, const SeqSet& batches, size_t most);

}  // namespace relaymesh::bank
