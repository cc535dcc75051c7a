# Tight disks, careless banks, and a cut

A review found that a refused collection could delete unread batches. No seed had shown it, because the simulated banks never gave a wrong number and no disk was small.
The scenario `tight` adds those, in a series of seeds of its own so that earlier seeds keep their runs. On the custody of 0.2.0, 117 of its first 200 seeds fail: 11 because a
refused collection had an effect, 31 because an accepted batch was denied after its session left the map, and 75 because a session stopped for good.

`--cut` ends a run with a broken cut. On the old blame, 66 of 200 seeds were still accepting after 3 s. The first version of the trial was wrong: it failed z relays where
there were only z+1, which must never bring about a refusal. It now fails more than z, and leaves at least one so that the peer can answer.
