# Replacing a shard needs `admin`

## Problem

A `submit` token could not `rm` a shard, but could `put` an empty file over it. The collector then deleted the content, and the next backup dropped it. So any
training job's token could destroy a data set.

A check before the put is not enough. Versions are ordered by numbers that each put chooses before it writes, so a put that found the name free can still end above
a concurrent one that was confirmed first.

## Options

| Option | Why not |
|---|---|
| One fixed version for "the first put of this name", so that `create_record` arbitrates | The version also orders `prune --keep`, and a key would be used twice after a deletion. |
| The exclusive put aborts every pending put below it | The collector removes the abort's record once it is superseded. A paused put then commits, is confirmed, and is hidden. |
| The exclusive put fails while any other is pending | A dead gateway's intent would block the name until that gateway returns. |
| Each side looks for the other (chosen) | It costs every put one more listing of its name. |

The exclusive put marks its version, writes its intent, and then reads the name. Every put lists the name after its commit, and starts again with a higher version if
it finds a marked intent of other content above its own. One of the two must see the other, and neither waits.

**Limit.** Of two racing `submit` puts, the one that is refused may have been visible for a moment. It was never confirmed.

## Tests

`ExclusivePutTest` runs three puts and a collector under 600 seeded schedules, with repeated, late and failed requests. It fails without the listing after the commit.
