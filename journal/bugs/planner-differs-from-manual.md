# The forecast misjudged its period, and a replan omitted a cancellation

Found by the `fleet` tester, a model, at the start of the round (`forecast_rounds_period_up`, `replan_omits_cancellation`).

## How it showed

A plan of 37 hours had a quarter less daily capacity than one of 24 with the same passes. A running contact at an unavailable station left the plan without a `cancel` row.

## Cause

The plan's span was rounded to the nearest day. The replan shortened the contact in the plan with which it then compared the new one.

## Fix

The period is the span and one more gap between contacts. It is whole days only if the plan's longest gap reaches them. The lost part of a running contact is listed as cancelled.

## Cost

None.

## Test

`DailyRateDoesNotDependOnTheLengthOfThePlan` and `test_replan_cancels_the_remainder_of_a_running_contact`.
