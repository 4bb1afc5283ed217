# Where the main job's time goes

## Questions for separate machines

1. How long does one checkpoint of 40 GB take at true rates, and in which phase? No run has used that size: its copies need about 120 GB, more than our one machine has free.
2. With 48 satellites and 12 stations that are all busy at 1,200 Mbit/s, the archive gets 20 Gbit/s of file bytes. Does the ground keep up, and what makes the last files last?
