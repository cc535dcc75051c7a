#include "custody/history/name_search.h"

#include "custody/history/vault_keeper.h"
#include "store/checksum.h"

namespace relaymesh::custody {
namespace {

/// About a millisecond of the loop.
constexpr uint64_t kMostRecentNamesInTurn = 65'536;
/// Whatever is still to be found is older than what has been, so it is not worth a long wait.
constexpr Duration kSearchAfterMatch = 1s;

/// An archived page as another thread can read it.
struct PageToSift {
  uint64_t after = 0;
  uint64_t last = 0;
  uint64_t checksum = 0;
  std::vector<Stretch> stretches;

  /// A damaged one may have anything, until it has been mended.
  [[nodiscard]] bool may_have(std::string_view name) const {
    Bytes bytes;
    for (const Stretch& stretch : stretches) {
      bytes.resize(bytes.size() + stretch.size);
      if (!stretch.file->read(stretch.offset, MutableBytes(bytes).last(stretch.size))) return true;
    }
    return store::checksum(bytes) != checksum || as_text(bytes).find(as_text(Writer().text(name).view())) != name.npos;
  }
};

class BookSearch : public std::enable_shared_from_this<BookSearch> {
 public:
  BookSearch(StoreContext& context, const Book& book, Sought sought, SearchDeadline deadline,
             std::function<void(Namesakes)> reply)
      : context_(context),
        book_(book),
        sought_(std::move(sought)),
        deadline_(std::move(deadline)),
        reply_(std::move(reply)) {}

  void search_names(uint64_t through) {
    const History& chain = book_.chain();
    through = std::min(through, chain.last());
    if (through <= chain.base().seq) {
      found_.lacks_through = book_.vault().lacks_before(chain.base().seq);
      searched_after_ = chain.base().seq;
      return search_vault(std::nullopt);
    }
    if (through > chain.archived()) {
      const uint64_t after = std::max(chain.archived(), through - std::min(through, kMostRecentNamesInTurn));
      return read_step([] {}, nullptr,
                       [this, after, through] { take_names(after, through) ? search_names(after) : end(); });
    }
    if (!may_go_on()) return end();
    sift_slice(through);
  }

 private:
  /// `job` runs off the loop, and `then` on it.
  void read_step(Task job, store::PayloadPtr payload, Task then) {
    context_.store->run_read(
        [job = std::move(job)] {
          job();
          return store::DiskStatus();
        },
        [self = shared_from_this(), then = std::move(then)](bool) { then(); }, std::move(payload));
  }

  void sift_slice(uint64_t through) {
    const std::vector<PageInfo> infos = book_.chain().pages_of_slice(through);
    const auto pages = std::make_shared<std::vector<PageToSift>>();
    for (const PageInfo& info : infos) {
      pages->push_back({info.after, std::min(info.last(), through), info.checksum,
                        stretches_of(*info.slice, info.offset, info.size)});
    }
    const auto sift = [pages, name = sought_.text] {
      std::erase_if(*pages, [&](const PageToSift& page) { return !page.may_have(name); });
    };
    read_step(sift, infos.front().slice->payload, [this, pages, after = infos.back().after] {
      const auto take = [this](const PageToSift& page) { return take_names(page.after, page.last); };
      std::ranges::all_of(*pages, take) ? search_names(after) : end();
    });
  }

  /// Returns whether to go on.
  bool take_names(uint64_t after, uint64_t through) {
    const History& chain = book_.chain();
    for (uint64_t seq = std::min(through, chain.last()); seq > std::max(after, chain.base().seq); --seq) {
      const Read<EntryPtr> entry = chain.at(seq);
      if (!entry) return fall_short(entry.error().message);
      if (!sought_.matches((*entry)->label)) continue;
      const std::optional<SignedHead> head = chain.head_over(seq).value_or(std::nullopt);
      const auto stored_at = head && head->sent ? std::optional(head->stored.time) : std::nullopt;
      if (!take({(*entry)->info(seq), Namesake::Place::kBook, stored_at})) return false;
    }
    return true;
  }

  /// The last volume that ends before that place.
  void search_vault(std::optional<ReceiptCursor> before) {
    const Vault& vault = book_.vault();
    const Volume* volume = &vault.open_volume();
    if (before || vault.open_bytes().empty()) {
      const auto& closed = vault.volumes();
      const auto later = before ? std::ranges::lower_bound(closed, *before, {}, &Volume::end) : closed.end();
      volume = later == closed.begin() ? nullptr : &*std::prev(later);
    }
    if (volume == nullptr || !may_go_on()) return end();
    // A volume is read only once it is synced.
    if (const std::optional<std::string>& shortage = context_.store->shortage()) {
      fall_short("the store has to wait: " + *shortage);
      return end();
    }
    const bool is_former = volume->era != vault.era_after(book_.chain().base().seq);
    sift_volume(context_, vault, *volume,
                {.filter = {.id = sought_.text, .property = sought_.property}, .most = SIZE_MAX},
                [this, self = shared_from_this(), place = volume->end(), is_former](const Outcome<RunReceipts>& read) {
                  if (!read) fall_short(read.error().message);
                  !read || take_receipts(*read, is_former) ? search_vault(place) : end();
                });
  }

  bool take_receipts(const RunReceipts& read, bool is_former) {
    // The receipts that a fork cut off go to the vault ahead of those before them, which are then no gap.
    found_.lacks_through = std::max(found_.lacks_through, std::min(read.lacks_through, searched_after_));
    searched_after_ = std::min(searched_after_, read.start);
    return std::all_of(read.receipts.rbegin(), read.receipts.rend(), [&](const Receipt& one) {
      return take({one.info(), is_former ? Namesake::Place::kFormerChain : Namesake::Place::kVault,
                   one.sent ? std::optional(one.filed_at()) : std::nullopt});
    });
  }

  bool take(Namesake next) {
    const auto is_same = [&](const Namesake& taken) { return taken.batch.chain == next.batch.chain; };
    if (std::ranges::any_of(found_.batches, is_same)) return true;
    if (found_.batches.size() == kMostNamesakes)
      return fall_short(fmt::format("only the latest {} of that name are shown", kMostNamesakes));
    found_.batches.push_back(std::move(next));
    *deadline_ = std::min(*deadline_, context_.runtime.now() + kSearchAfterMatch);
    return true;
  }

  bool may_go_on() { return context_.runtime.now() < *deadline_ || fall_short("there was no time to search them all"); }

  bool fall_short(std::string cause) {
    found_.shortfall = std::move(cause);
    return false;
  }

  void end() { reply_(std::move(found_)); }

  StoreContext& context_;
  const Book& book_;
  Sought sought_;
  SearchDeadline deadline_;
  std::function<void(Namesakes)> reply_;
  Namesakes found_;
  uint64_t searched_after_ = 0;
};

}  // namespace

void search_book(StoreContext& context, const Book& book, Sought sought, SearchDeadline deadline,
                 std::function<void(Namesakes)> reply) {
  std::make_shared<BookSearch>(context, book, std::move(sought), std::move(deadline), std::move(reply))
      ->search_names(kMaxSeq);
}

}  // namespace relaymesh::custody
