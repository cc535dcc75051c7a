# A holder that has restarted takes over on its own copy alone.
set(checker durability)
set(source src/group/replication/copy.cc)
set(right [[copy->is_sealed_ = true;]])
set(wrong [[copy->is_sealed_ = copy->is_live = true;]])
