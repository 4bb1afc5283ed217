# A satellite bypasses a healthy station while the gateway spills to a slow store

**Open.** It costs downlink (80 KiB in the history below), and loses no data.

**How it showed.** Seed 7300047. The only gateway's disk was nearly full, and its store was slow. It acknowledged none of gs-2's ranges of one push from 19.5 s to 25.8 s.
At 24.5 s the satellite sent them again through gs-1, whose ranges of that push waited just as long.

**Likely cause.** `PushForwarder::do_gateways_accept_data` recognizes a [stalled archive](bypass-during-archive-stall.md) only if no gateway can publish or grants credit.
A gateway that spills slowly does both, so the station takes the store's delay for its own. This was read from the event log and the code, and no fix has confirmed it.

**Test.** None. This history fails with its own seed, and with 1 of seeds 1 to 40. c632f83c also fails with 1 of those 40.

```
settings seed=7300047 duration=21.346 drain=1800 must_drain=true maximum_work_delay=0.00005 is_store_on_gateway_disk=true
drain_passes
node name=sat-1 role=orbital
node name=sat-2 role=orbital
node name=gs-1 role=station
node name=gs-2 role=station storage_bytes=890382 backhaul_delay=0.04
node name=archive-1 role=archive storage_bytes=325561
plan node=sat-1 station=gs-2 start=1.856 end=4.277 downlink_mbps=1.486 uplink_mbps=1.955
plan node=sat-1 station=gs-2 start=6.765 end=8.905 downlink_mbps=1.527 uplink_mbps=1.076
plan node=sat-2 station=gs-2 start=1.156 end=2.779 downlink_mbps=4.081 uplink_mbps=2.248
plan node=sat-2 station=gs-2 start=4.398 end=6.727 downlink_mbps=4.879 uplink_mbps=1.282
contact node=sat-2 station=gs-2 start=16.382436778 end=18.200960809 downlink_mbps=1.287702 uplink_mbps=2.525038 loss_fraction=0.08 delay=0.03
transfer row=1 time=0 node=sat-2 direction=pull stream=b size_bytes=64
transfer row=2 time=0 node=sat-2 direction=push stream=b size_bytes=4565
transfer row=3 time=0 node=sat-2 direction=push stream=a size_bytes=174842
transfer row=4 time=16.23 node=sat-2 direction=push stream=a size_bytes=308411
event action=rollback time=2.036 node=sat-2 duration=0.1 snapshot_time=0.084
event action=wipe time=4.584 node=archive-1 duration=1.65
device_fault type=lost_store_replies time=18.185 node=archive-1 duration=1.781
device_fault type=slow_store time=12.351 node=archive-1 duration=0.918 waits_for_activity=true
device_fault type=lost_block time=9.073 node=archive-1 duration=4.724
device_fault type=slow_store time=2.571 node=archive-1 duration=55.316
```
