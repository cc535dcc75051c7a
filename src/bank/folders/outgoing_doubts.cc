#include "bank/folders/outgoing_doubts.h"

#include "bank/folders/peer_keys.h"

namespace relaymesh::bank {
namespace {

/// Gives the file the id under which the gateway has its bytes, and says so. Otherwise it gets one that is free.
bool take_id_from(const Page& page, Parcel& file) {
  const auto same = std::ranges::find(page.batches, to_hex(file.content.sha256), &Batch::sha256);
  if (same != page.batches.end()) {
    file.separator = same->id == file.name ? kNameIsId : kNameIsReused;
  } else if (file.separator != kNameIsReused) {
    file.separator = page.batches.empty() ? kNameIsId : kNameIsReused;
  }
  return same != page.batches.end();
}

}  // namespace

Status OutgoingDoubts::check_not_forked(Client& client) const {
  RM_ASSIGN(const auto fork, client.in_doubt(to_));
  if (!fork) return {};
  return fail("the session is forked, so nothing was done: see `relaymesh fork list {}`", to_.arguments());
}

Result<std::vector<std::string>> OutgoingDoubts::unsettled(Client& client) const {
  RM_ASSIGN(std::vector<Parcel> files, places_.load());
  if (!files.empty()) RM_TRY(check_not_forked(client));
  std::vector<std::string> names;
  for (Parcel& file : files) {
    if (is_absent(file.path)) continue;
    RM_ASSIGN(const Page page, client.find_sent(to_, possible_ids(file)));
    if (!take_id_from(page, file)) names.push_back(file.path.filename());
  }
  return names;
}

Status OutgoingDoubts::give_up(const std::set<std::string>& names) const {
  RM_ASSIGN(const std::vector<Parcel> files, places_.load());
  for (const Parcel& file : files) {
    if (names.contains(file.path.filename())) RM_TRY(places_.give_up(file));
  }
  return {};
}

Status OutgoingDoubts::send(Client& client, const std::set<std::string>& names, bool are_picked) const {
  RM_ASSIGN(const std::string peer_keys, load_peer_keys(root_, to_.label()));
  if (peer_keys.empty())
    return fail("nothing records which firm these files are for: see `relaymesh files release --help`");
  RM_TRY(check_not_forked(client));
  RM_ASSIGN(std::vector<Parcel> files, places_.load());
  RM_ASSIGN(const auto sending, list_numbered(root_ / "sending" / to_.label()));
  while (!files.empty() && !names.contains(files.back().path.filename())) files.pop_back();
  std::string after;
  for (Parcel& file : files) {
    RM_ASSIGN(const Page page, client.find_sent(to_, possible_ids(file)));
    if (!take_id_from(page, file)) {
      if (!are_picked && page.names_as_dropped(to_hex(file.content.sha256)))
        return fail("`relaymesh fork resolve` has dropped {}: settle that one by its name first", file.path.string());
      if (!names.contains(file.path.filename()))
        return fail("{} is in doubt too, and comes first: settle it", file.path.string());
      if (!sending.empty() && sending.front().number < file.number) {
        return fail("{} comes before {}, which is not sent yet: run this again once that has its receipt",
                    sending.front().path.string(), file.path.filename().string());
      }
      RM_ASSIGN(const Content content, hash_file(file.path));
      if (content.sha256 != file.content.sha256)
        return fail("{} has changed since it was held, so it is not sent: say `done` for it", file.path.string());
      file.content = content;
      const Submission submission = submission_of(file);
      const Submitted done = client.submit(to_, {&submission, 1}, after, peer_keys);
      if (done.accepted.empty()) return fail("{} is still in doubt: {}", file.path.string(), done.stop.error().message);
    }
    after = submission_of(file).id;
  }
  return {};
}

}  // namespace relaymesh::bank
