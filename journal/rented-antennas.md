# Planning with rented antennas

## Problem

The planner took the fleet's plan for the truth about bookings. A provider can reject a booking, and the plan is loaded only after the
bookings stand, so the two differ during the daily loop. `tests/system/test_rented_antennas.py` runs that loop.

## What was tried

| Step | Result |
|---|---|
| Offers as an ordinary visibility file | Rejected on paper: a provider stops offering a booked contact, so every booking would be cancelled. Offers now include the booked contacts, and a contact that the listing omits is kept. |
| Only provider-side failures count as rejections | The second round cancelled our own cancellations again, without an id, because the fleet's plan still had them. Cancelled contacts now count too. The cost is that the planner never books such a pass again. |
| The mean wait as the only objective | With 64% of the pushes beyond capacity, one of six nodes had no contact for 45 hours, and two for over 24. That is optimal for the mean. A last step now shortens gaps above 12 hours whenever that lowers their total excess. |

A penalty for gaps inside the annealer was not built: it would add a walk of a node's contacts to every move, for a case that only overload produces.

Contacts in which a node can learn a plan are taken from the fleet's plan, not from the provider's bookings, because the node expects only those.

## A cancellation before a rejected replacement

After a refactoring changed the order of the mock provider's draws, one node of the three-day test had no contact for a day. I first blamed the mock, which had rejected five of its six
usable offers, and excused such nodes in the test. A second reader traced it: the planner had cancelled the sixth, a confirmed one, in favor of an offer that was then rejected.

The test is as it was. The last step of the search now first minimizes the gaps above 12 hours that remain if every new whole pass is rejected, and then those if none is. With 40% of the
bookings rejected, some node lacked a day's contact in 10 of 60 seeds before, and in 8 after. That difference is within noise, and I did not count in how many of them every offer was rejected.
