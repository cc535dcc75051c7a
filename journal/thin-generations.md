# Three causes of a thin generation

[Five more](slowest-route.md) came with the datagram links.

Now and then a run failed with one thin generation, and [I had put it down](admission.md#one-starved-machine) to starved processors. Then two runs failed on a quiet machine:
hostile `close` at 6 Gbit/s, on one seed of five, and `crowded`, which has no faults at all.

The lab follows about one generation in 33, so a rerun mostly passed and showed nothing. Following every one, by setting `sample_one_in` to 1, made them
30 times as frequent. That build also logged each frame that was shed or rejected. There were three separate causes.

## The fair queue was not fair

On `crowded` the same session always lost the same two symbols of 120, on an 80 Mbit/s link. Its frames waited 10 s and were shed. The queue kept a flow's finishing time only while
the flow had a frame in it. So a session that queued one frame at a time began afresh with each, and always went first. In a test of two equal sessions the one with a backlog got 1 turn of 100.

Its sender did not slow down, because the other stripes decoded without these, and a mark that comes over 6 s late is dropped with its frame.

| `crowded`, two runs each in turn | Thin | Shed | Frames that queued over 2 s | Longest wait, s | p99, s |
|---|---|---|---|---|---|
| Before | 7, 1 | 7, 1 | 699, 609 | 10.0, 10.0 | 6.5 in the second |
| Finishing times last until the link's queue is empty (82d5981) | 0, 0 | 0, 0 | 18, 1 | 3.6, 2.0 | 6.1, 5.8 |

I had hoped that this also explained `crowded`'s long waits. It does not.

## The lab missed symbols that were sent

With that mended, six hostile runs still had two. In one, a link of a stripe had carried nothing, and the next link had carried its symbol. So the symbol was there, and the tap had not seen it.

A relay that drops everything also drops plans, and believes that it sent them. Once it behaves, its symbols go first, and the plan follows when the next node asks. The tap learns plans from what its node sends, so it
recorded nothing for those symbols. A log showed 200 to 350 such frames in a run, among them from both relays in those two examples. Nearly all fall within the 2 s of grace after the attack.
The tap now counts them if the plan follows to the same neighbour within the second for which they are held.

Before that I guessed at TCP's 10 s limit on unacknowledged bytes, since the first failure came 10.5 s after its relay was paused. No link closed for that reason in a logged run of the same seed.
That first failure had the same form, one link with nothing, but its logs were gone and it never came again. So its cause is not proven.

## A link stayed written off

Eight more runs had one: a mixer sent 18 symbols of 30 with all its inputs full, 2.5 s after a flipper had left two of the usual places beside it. A mixer did not wait for a link whose last tag had failed, however long ago.
The next generation on that plan left without it, and with no promise of a top-up. A test on virtual time shows this, and that it was that run's cause is an inference.

| Option | Verdict |
|---|---|
| Promise a top-up for such a link | Not built. Under a steady forger every generation would count against the session's top-ups, and move it to stripes |
| Wait for the link again 1.25 s after its last bad tag (3af1b9c) | Chosen. A forger that stays renews that with each frame, and one that falls silent costs what any silent relay does |

| Hostile `close` at 6 Gbit/s, every generation followed | Runs | Checked | Thin |
|---|---|---|---|
| With the fair queue | 7 | about 270,000 | 2 |
| And the tap | 8 | 315,667 | 1 |
| And the mixer | 7 | 278,172 | 0 |

So few cannot show that none is left. On another machine, four seeds at 4 Gbit/s in turn with the code before these changes gave a p99 of 307 to 422 ms against 301 to 484.
Within z it was 288 to 321 against 288 to 359.

## What a review of those changes found

- **Shed frames still counted against their session**, and now for longer than its queue lasted. After 20 MB were shed, its next frame waited 10 s and was shed too. One that kept sending through a stall had always had that debt, and got no turn for 16.7 s.
  A flow now pays as each frame is sent, and not as it is queued.
- **The tap had become less strict.** It kept the next node's limit of a second, but not its limits on frames and bytes. It now keeps all three, for each neighbour. It applies them as frames leave,
  and the node as they arrive. It also misses what a flood, or a plan that the neighbour has lost, takes from those limits. So for symbols that go ahead of their
  plan, the check is still a little weaker than it was.
- **A write-off could end between two readings of the clock**, which left a generation waiting with no deadline. It now ends only as a frame arrives.
