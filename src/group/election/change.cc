#include "group/election/change.h"

#include <utility>

#include "group/codec.h"

namespace relaymesh::group {
namespace {

const std::string kDirectoryKey = "members";
/// One that does not run yet is listed all the same, and stands aside if its disk proves too small.
constexpr Duration kNewcomerAnswersWithin = kMostPatience;
constexpr Duration kLookInterval = 10ms;

}  // namespace

Change::Change(MemberContext& context, Listing wanted, Hooks hooks)
    : context_(context),
      wanted_(std::move(wanted)),
      hooks_(std::move(hooks)),
      began_(context.now()),
      timer_(context.runtime, [this] { await_newcomer(); }) {
  timer_.set_after(0ms);
  context.on_news();
}

std::optional<Listing> Change::newcomer() const {
  if (wanted_.is_removed || context_.listed.contains(wanted_.member) || wanted_.member == context_.self)
    return std::nullopt;
  return wanted_;
}

void Change::await_newcomer() {
  if (newcomer() && context_.heard(wanted_.member) == nullptr && context_.now() < began_ + kNewcomerAnswersWithin)
    return timer_.set_after(kLookInterval);
  read([this](const Result<Register::Value>& found) {
    found || !context_.needs_register() ? write(found.value_or(std::nullopt)) : end(tl::unexpected(found.error()));
  });
}

void Change::read(std::function<void(const Result<Register::Value>&)> then) {
  context_.shared.get(
      kDirectoryKey, lifetime_.guard([this, then = std::move(then)](const Result<Register::Value>& found) {
        if (const auto stored = found && *found ? decode_fields<Directory>(Buffer::copy_of(**found)) : std::nullopt)
          hooks_.adopt(*stored);
        then(found);
      }));
}

void Change::write(const Register::Value& expected) {
  Result<Directory> next = changed(context_.book.pledges.directory, wanted_);
  if (!next) return end(tl::unexpected(next.error()));
  if (const Status allowed = check_change(hooks_.census(), context_.book.pledges.directory, *next); !allowed)
    return end(allowed);
  const auto stand = [this, next] {
    hooks_.adopt(*next);
    end({});
  };
  // With no answer it may yet be written, so it stands, as if the register had been emptied.
  const auto on_swapped = [this, stand, own = listing_of(*next, wanted_.member)](const Result<bool>& swapped) {
    if (swapped.value_or(true)) return stand();
    // A request that was sent twice may have lost to a change that was made on top of it.
    read([this, stand, own](const Result<Register::Value>& found) {
      if (!found || std::ranges::count(context_.book.pledges.directory.listings, own) > 0) return stand();
      end(fail("another change came first. Try again"));
    });
  };
  context_.shared.swap(kDirectoryKey, expected, encode_fields(*next), lifetime_.guard(on_swapped));
}

void Change::end(Status outcome) { std::exchange(hooks_.done, nullptr)(std::move(outcome)); }

}  // namespace relaymesh::group
