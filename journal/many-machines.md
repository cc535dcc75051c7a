# On many machines

On one machine the main job's 640 processes fill 32 cores, so its p99 shows that machine as much as the product. Processors that are a quarter slower take it from 0.9 s to 8.

## The questions

1. What are the main job's p99 and stall when no node waits for a processor? What is left is the protocol's own.
2. Does hostile `spread` hold 24 Gbit/s on 1,000 relays, with a p99 under 1 s? Its links carry about 200 Gbit/s, which is over four times what one machine can. Measure the bare network first, and start at 12.
3. Does a clearing house keep its promises when it loses a data centre at its peak? That needs members with their own machines and disks, and real power cuts.
