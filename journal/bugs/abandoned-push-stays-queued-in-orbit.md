# An abandoned push stayed `queued` in orbit, and kept its space

Found by the `core` tester, a model. 0.3.0 has it too.

## How it showed

The gateways listed the push as `abandoned`. Its node listed it as `queued` for any number of contacts, and refused new pushes for lack of storage.
The node had four or more older pending transfers, and either

- an operator had abandoned the push on a gateway between passes, or
- the push had been sent blind and abandoned in orbit, and the gateway decided after a pass.

## Cause

The gateway sends one final notice, which is dropped without a contact. Audits should replace it. But to save uplink, the rotation skipped each
push of which no custodian held a range, so only the four oldest were audited.

## Fix

A push whose abandonment was requested in orbit is audited like any idle transfer. The gateway alone is audited about each other unsent push
whose manifest has left the node, once in each contact and then every minute. These audits have a cursor of their own and a budget of 1% of the planned
uplink, which grows while they find final pushes. No message has changed.

## Cost

About 1% of the uplink while unsent pushes await an audit, and at least one id in each round. The node learns of an abandonment only when the cursor reaches the push:
at 2 Mbit/s, after 100 s of contact for each 10,000 queued pushes. It also stores the gateway's claim of each audited manifest, so a restart of the gateway causes one
audit of each, as a restart of a station does.

## Test

In `tests/programs/lab/simulated_backlog_test.cpp`: `AbandonmentBetweenPassesReachesAPushDeepInTheQueue` and `AbandonmentInOrbitEndsBehindOlderPendingPulls`.
`AuditsOfUnsentPushesTakeLittleOfASlowUplink` fails without the budget.
