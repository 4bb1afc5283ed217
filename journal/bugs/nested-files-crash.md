# An administrator's file crashed a node or a command

Found by the `guards` tester, a model, at the start of the round (`nested_toml_key_crashes_node`, `nested_aws_listing_crashes_import`,
`plan_line_exhausts_memory`).

## How it showed

A TOML key of 200,000 components, and a JSON value of as many levels, ended in SIGSEGV. A plan with 20 MiB of commas took 1.2 GB.

## Cause

toml++ recurses over the components of a key, and nlohmann's `dump()` over levels. A CSV row kept any number of fields.

## Fix

A TOML file may have 4,096 dots beyond the first 32 of each line, a JSON plan 100 levels, a CSV row 256 KiB, and any line 16 MiB. Text in memory is split without copies.

## Cost

Larger input is refused.

## Test

`RejectsAKeyWithTooManyComponents`, `RejectsDeeplyNestedJson` and `RejectsAnOversizedRow`.
