# A member takes over on what it held in an old term.
set(checker durability)
set(source src/group/shard_owning.cc)
set(right [[pledge().record.is_held_by(context_.self) && holding().counts_for(pledge().record)]])
set(wrong [[holding().stamp != Term{}]])
