#pragma once

#include "bank/client/client.h"
#include "bank/client/position.h"
#include "bank/folders/sending_folder.h"

namespace relaymesh::bank {

/// Sends the files that are taken for one peer, in order, and files each as sent or failed.
///
/// A file is given an id that the gateway does not know, and that choice is durable before the file is submitted. So
/// whatever the gateway later has under that id is this very file, and a crash loses and doubles nothing. The folder is
/// the queue: each step starts from its listing, and memory only saves reading and asking again.
class Dispatcher {
 public:
  /// Without `to`, the folder has a bank's name, and is for its unnamed channel.
  Dispatcher(Client& client, SendingFolder& folder, const std::filesystem::path& private_folder,
             std::optional<PeerChannel> to = {})
      : client_(client),
        folder_(folder),
        to_(std::move(to).value_or(folder.peer())),
        position_file_(private_folder / kPositionFile) {}

  /// Sends a group of files and files a group of receipts, or waits for either. After an error, every file is still in
  /// its place in the order: try again later.
  Status step(Duration wait);

  [[nodiscard]] size_t files_on_their_way() const { return queue_.size(); }
  /// Whether the gateway is sure not to have accepted a file of `sending`. It goes by the disk, so any thread may ask.
  static std::function<bool(const NumberedFile&)> unsent_test(const std::filesystem::path& private_folder);

 private:
  static constexpr std::string_view kPositionFile = "position.json";

  using Group = std::vector<Parcel*>;
  struct Verdict {
    /// Empty if the file may go.
    std::string why_not;
    /// Only the bank can say whether it should go, so no later file may pass it.
    bool is_in_doubt = false;
  };

  /// The gateway has the files before `first`.
  Status send_group(size_t first);
  Result<Group> read_group(std::span<Parcel> files);
  /// It has the place of a file that was in doubt.
  [[nodiscard]] bool is_put_back(const Parcel& file) const;
  [[nodiscard]] Position position_for(const Group& group, const Page& page) const;
  /// For a file that the gateway lacks: only the peer can say that no fork dropped it, and has not been heard.
  [[nodiscard]] bool awaits_peer_confirmation(const Parcel& file, const Page& page) const;
  [[nodiscard]] std::string settling_command() const;
  /// For a file that the gateway lacks. `twin` is the batch that it may repeat.
  [[nodiscard]] Verdict judge(const Parcel& parcel, const Page& page, const Batch* twin) const;
  Status set_aside(const Parcel& parcel, const Verdict& verdict);
  /// For one that can go no further, and whose earlier try may have been accepted.
  [[nodiscard]] std::string given_up(const Parcel& parcel, std::string_view why) const;
  Status submit(const Group& group, std::string after);
  /// For the first of these files, and some of the next. Otherwise `problem` may say why there is none.
  Result<std::vector<Answer>> fetch_receipts(std::span<const Parcel> accepted, Duration wait, std::string& problem);
  Status set_aside_doubts();
  Status settle_doubts();
  void doubt_accepted();

  void hear_count_of_forks(const Page& page);
  /// Once no file is left that the saved count may be needed for.
  Status save_count_of_forks();
  Status find_position();
  Status set_position(const Position& position);

  Client& client_;
  SendingFolder& folder_;
  PeerChannel to_;
  std::filesystem::path position_file_;
  std::vector<Parcel> queue_;
  /// In `failed`. No later file goes before the gateway or the bank has settled their fate.
  std::vector<Parcel> in_doubt_;
  Position position_;
  /// The gateway's count, as last heard.
  std::optional<uint64_t> forks_;
  uint64_t forks_heard_ns_ = 0;
  /// When first heard, it was over the saved one. The files that this run found may then have been dropped.
  bool has_missed_fork_ = false;
  /// One after a refusal, so that a gateway that takes nothing is not offered hundreds of files each second.
  size_t files_to_offer_ = 1;
};

}  // namespace relaymesh::bank
