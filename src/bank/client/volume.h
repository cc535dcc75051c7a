#pragma once

#include <filesystem>
#include <string>

#include "base/result.h"

// What the file system under a folder can be trusted for. These calls block.

namespace relaymesh::bank {

/// There, a sync of the folder that a file has left stores its whole move. One of the other may store only the new
/// name.
bool is_on_btrfs(const std::filesystem::path& path);
/// Syncs all of the folder's file system. On btrfs, that also empties the log of single syncs.
Status sync_volume(const std::filesystem::path& folder);
/// Names the kernel's present copy of the folder's file system. While that stays the same, no change to the folder is
/// lost, synced or not. It differs after a reboot, and after the volume has been mounted anew.
std::string mounting_of(const std::filesystem::path& folder);
/// Whether `identity_of_folder` tells this folder from the next of its name. sshfs makes it up from the path.
bool has_lasting_identity(const std::filesystem::path& folder);

}  // namespace relaymesh::bank
