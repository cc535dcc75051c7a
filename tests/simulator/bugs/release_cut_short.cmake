# A download ends after its first chunk.
set(checker exactness)
set(scenario crashes)
set(source src/custody/inbox/stored_download.cc)
set(right [[while (next_chunk_ < payload_->extents().size()]])
set(wrong [[while (next_chunk_ < std::min<size_t>(1, payload_->extents().size())]])
