# The checker reported a range from a neighbor as not held

Found by a sweep of seeds, and met again in CI's seeds when a change shifted their timing.

**Cause.** A range that becomes durable just before a power loss has no `stored` event. The checker allows for that only after a `sent` event, which a neighbor does not trace.

**Fix.** The receiver traces `offered` when it begins the write. The audit of the disk still checks each signalled range.

**Tests.** The stored history `neighbor_range_precedes_power_loss`.
