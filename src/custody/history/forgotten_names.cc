#include "custody/history/forgotten_names.h"

#include "custody/history/vault_keeper.h"

namespace relaymesh::custody {

uint64_t ForgottenNames::find(uint64_t seq, Duration collected_since, const std::function<void(const Chain*)>& found) {
  met_damage_ = false;
  return search(seq, collected_since, found);
}

uint64_t ForgottenNames::search(uint64_t seq, Duration collected_since,
                                const std::function<void(const Chain*)>& found) {
  const Vault& vault = book_.vault();
  // An earlier era may be of another chain.
  const uint64_t era = vault.era_after(book_.chain().base().seq);
  const auto is_too_early = [&](const Volume& volume) {
    return volume.era < era || volume.last < seq || volume.collected_at.value_or(volume.added_at) < collected_since;
  };
  const auto closed = std::ranges::partition_point(vault.volumes(), is_too_early);
  const auto give = [this, seq, found] {
    const auto stretch = std::ranges::lower_bound(names_.stretches, seq, {}, &Chain::last);
    found(stretch != names_.stretches.end() ? &*stretch : nullptr);
  };
  if (closed == vault.volumes().end()) {
    names_ = read_names(is_too_early(vault.open_volume()) ? ByteView() : ByteView(vault.open_bytes()));
    give();
    return 0;
  }
  if (!names_.stretches.empty() && names_.stretches.back().last() == closed->last && era == era_) {
    give();
    return 0;
  }
  read_volume(context_, *closed, lifetime_.guard([=, this, last = closed->last](const Outcome<Bytes>& runs) {
    met_damage_ = met_damage_ || !runs;
    if (!runs) return void(search(last + 1, collected_since, found));
    names_ = read_names(*runs);
    era_ = era;
    give();
  }));
  return closed->bytes;
}

}  // namespace relaymesh::custody
