#include "group/network/group_settings.h"

#include "io/address.h"
#include "node/settings.h"

namespace relaymesh::node {

GroupSettings read_group_settings(SettingsFile& file, std::string_view bank) {
  // Whoever can write to etcd can misdirect the members, so plain HTTP across a network must be asked for.
  const bool allow_plain = file.flag("group.allow_plain_etcd", false);
  GroupSettings group{
      .member = static_cast<group::MemberId>(file.integer("group.member", 0, 1, group::kMaxMembers)),
      .listen = file.text("group.listen", ""),
      .etcd = {.urls = allow_plain ? file.texts("group.etcd") : read_coordinator_urls(file, "group.etcd"),
               .prefix = file.text("group.prefix", fmt::format("relaymesh/{}/", bank)),
               .ca_file = file.path("group.etcd_ca_file", ""),
               .certificate_file = file.path("group.etcd_certificate_file", ""),
               .key_file = file.path("group.etcd_key_file", ""),
               .user = file.text("group.etcd_user", ""),
               .password_file = file.path("group.etcd_password_file", "")}};
  if (group.member == 0 && group.listen.empty() && group.etcd.urls.empty()) return {};
  if (group.member == 0)
    file.reject("group.member", fmt::format("must be this machine's number, from 1 to {}", group::kMaxMembers));
  if (!io::parse_host_port(group.listen))
    file.reject("group.listen", "must be host:port, where the other members reach this one");
  if (group.etcd.urls.empty()) file.reject("group.etcd", "must list the client URLs of etcd");
  if (group.etcd.certificate_file.empty() != group.etcd.key_file.empty()) {
    file.reject("group", "needs both `etcd_certificate_file` and `etcd_key_file`, or neither");
  }
  if (group.etcd.user.empty() != group.etcd.password_file.empty())
    file.reject("group", "needs both `etcd_user` and `etcd_password_file`, or neither");
  return group;
}

}  // namespace relaymesh::node
