#pragma once

#include <deque>

#include "bank/client/client.h"
#include "bank/client/position.h"
#include "bank/folders/sending_folder.h"

namespace relaymesh::bank {

/// Sends the files that are taken for one peer, in order, and files each as sent or failed.
///
/// A file is given an id that the gateway does not know, and that choice is durable before the file is submitted. So
/// whatever the gateway later has under that id is this very file, and a crash loses and doubles nothing. The position
/// is a batch number that all such files come after: while the gateway has forgotten no id beyond it, a file that it
/// does not know, and cannot have dropped after a fork, was never sent.
class Dispatcher {
 public:
  /// `private_folder` is on the same file system as the others.
  Dispatcher(Client& client, SendingFolder& folder, std::filesystem::path private_folder)
      : client_(client), folder_(folder), private_folder_(std::move(private_folder)) {}

  /// Sends a group of files and files a group of receipts, or waits at most `wait` for either. After an error, every
  /// file is still in its place in the order: try again later.
  Status step(Duration wait);

  [[nodiscard]] size_t files_on_their_way() const { return queue_.size(); }

 private:
  enum class State : uint8_t { kHasNoId, kUnsent, kPerhapsSent, kAccepted, kGone };

  struct Parcel {
    NumberedFile file;
    State state = State::kHasNoId;
    /// Until the file is read, it is that of none.
    Content content;
    bool had_bad_request = false;

    [[nodiscard]] std::string id() const;
    [[nodiscard]] Submission submission() const;
  };
  using Group = std::vector<Parcel*>;

  Status update_queue();
  Status send_group();
  /// The number of the last file that the gateway may have, or zero.
  [[nodiscard]] uint64_t last_perhaps_sent() const;
  Result<Group> next_group();
  /// False if the file cannot be in the group.
  Result<bool> read(Parcel& parcel);
  Status identify(const Group& group);
  Status find_earlier_try(Parcel& parcel, const Batch* found, const Page& page);
  Status give_id(Parcel& parcel, const Batch* by_name, const Batch* by_content);
  Status submit(const Group& group);

  /// For the first of the accepted files, and as many after it as have one.
  Result<std::vector<boost::json::value>> fetch_receipts(Duration wait);
  /// Of the first files in the queue. `meanwhile` runs while the disk works, and may change all the others.
  Status file_as_sent(const std::vector<boost::json::value>& receipts, const Task& meanwhile);
  /// May run on another thread. Counts the files that it has moved.
  Status write_as_sent(const std::vector<boost::json::value>& receipts, const std::vector<Parcel>& parcels,
                       size_t& moved) const;
  Status file_as_failed(Parcel& parcel, std::string_view why);
  /// The same for a file that can go no further, and whose earlier try may have been accepted.
  Status give_up(Parcel& parcel, std::string_view why);
  Status set_aside_doubts();
  void doubt_accepted();
  /// Drops the files that are gone from the part of the queue that ends here, and counts the accepted ones.
  void tidy_queue(size_t end);

  Status find_position();
  Status follow(const Page& page);
  Status set_position(const Position& position);

  Client& client_;
  SendingFolder& folder_;
  std::filesystem::path private_folder_;
  /// What is in `sending/PEER`. The gateway has accepted the first `accepted_` of them.
  std::deque<Parcel> queue_;
  size_t accepted_ = 0;
  /// A file was not where the queue has it. Only a listing tells whether it was withdrawn, or its volume was away.
  bool misses_file_ = false;
  size_t next_to_seek_ = 0;
  Position position_;
  bool knows_position_ = false;
  /// One after a refusal, so that a gateway that takes nothing is not offered hundreds of files each second.
  size_t files_to_offer_ = 1;
  /// Why the oldest accepted file has no receipt, if something is wrong.
  std::string problem_;
};

}  // namespace relaymesh::bank
