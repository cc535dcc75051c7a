# An owner confirms what only its own disk has.
set(checker durability)
set(source src/group/replication/tenure.cc)
set(right [[return second_ == 0 ? copy_.settled() :]])
set(wrong [[return true ? copy_.settled() :]])
