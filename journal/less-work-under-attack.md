# Less work under attack

## Questions for a machine of 32 cores

The main job does not fit on eight cores, so its load tests need a borrowed machine.

1. Where does the processor time of the hostile close go, at full size?
2. What does each change below gain there, by itself?
