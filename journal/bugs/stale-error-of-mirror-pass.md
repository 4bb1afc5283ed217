# `mirror_incomplete` outlasted an outage by a minute

Found by a sweep of simulator seeds.

**How it showed.** The problem named an error of the mirror 35 s after the mirror had returned.

**Cause.** Only a successful pass clears a pass's error, and the next one was due only after its usual interval.

**Fix.** A pass follows a failed one after the retry delay.

**Cost.** None.

**Test.** None: the seed needs one exact timing, and its meaning has changed since. The simulator checks every history for false problems.
