#include "custody/loaded_store.h"

#include "custody/room/commons.h"

namespace relaymesh::custody {

Loader::Loader(Runtime& runtime, std::string bank, const Options& options)
    : bank(std::move(bank)), totals(options.commons->budgets->totals), plan(runtime), is_member(options.is_member) {}

Result<std::unique_ptr<Books>> Loader::read(store::Disk& disk, const std::shared_ptr<store::Segments>& segments,
                                            std::shared_ptr<SharedBytes> shared) const {
  RM_ASSIGN(std::unique_ptr<Books> books, Books::load(disk, segments, totals, std::move(shared)));
  if (!books->owner().empty() && books->owner() != bank) {
    return fail("{} belongs to {}, not to {}. Give each gateway a data directory of its own", disk.path_of("journal"),
                books->owner(), bank);
  }
  books->set_owner(bank);
  books->infer_names_kept_for(plan.now);
  return books;
}

Result<LoadedStore> Loader::load(store::DiskPtr disk) const {
  const auto segments = std::make_shared<store::Segments>();
  RM_ASSIGN(std::unique_ptr<Books> books, read(*disk, segments));
  RM_TRY(books->survey(*disk));
  if (const std::optional<Error>& loss = books->loss(); loss && is_member)
    return fail("{}. {}", loss->message, store::kDamageAdvice);
  RM_ASSIGN(store::Store::Start start, store::Store::prepare(*disk, *books, plan));
  return LoadedStore{std::move(disk), std::move(books), {std::make_shared<store::Pool>(segments)}, std::move(start)};
}

}  // namespace relaymesh::custody
