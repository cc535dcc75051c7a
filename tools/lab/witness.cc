#include "lab/witness.h"

#include <sys/socket.h>

#include "io/log.h"

namespace relaymesh::lab {
namespace {

constexpr Duration kGatherFor = 50ms;
/// These keep a message well within a socket's buffer.
constexpr size_t kMostPlans = 16;
constexpr size_t kMostSmallNotes = 256;

}  // namespace

Witness::Witness(Runtime& runtime, const Board& board, Descriptor socket)
    : board_(board), socket_(std::move(socket)), timer_(runtime, [this] { flush(); }) {}

Observations& Witness::notes() {
  const size_t small_notes = notes_.crossings.size() + notes_.seizures.size() + notes_.strandings.size() +
                             notes_.sightings.size() + notes_.holds.size();
  if (notes_.launches.size() + notes_.views.size() >= kMostPlans || small_notes >= kMostSmallNotes) flush();
  timer_.set_within(kGatherFor);
  return notes_;
}

void Witness::flush() {
  timer_.cancel();
  const std::string message = encode(std::exchange(notes_, {}));
  while (send(socket_.get(), message.data(), message.size(), MSG_NOSIGNAL) < 0) {
    if (errno == EINTR) continue;
    io::log_error("lab_note_lost", {{"reason", cannot("write to", "the supervisor").value().message}});
    return;
  }
}

}  // namespace relaymesh::lab
