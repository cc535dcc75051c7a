# A member that mends its copy asks for none of the parts that differ.
set(checker durability)
set(source src/group/replication/comparison.cc)
set(right [[difference.parts |= uint64_t{1} << part;]])
set(wrong [[]])
