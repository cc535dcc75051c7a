# An owner answers without asking its second holder whether it still is one.
set(checker fence)
set(source src/group/replication/tenure.cc)
set(right [[if (second_ == 0) return answer_checks(]])
set(wrong [[if (true) return answer_checks(]])
