# `plan import` and the time parser misread input silently

Found by the `guards` tester (`stk_table_takes_previous_pair`, `stk_object_path_gives_wrong_name`, `ion_change_ignores_confidence`, and three leads) and the
`connectors` tester (deadlines), both models.

## How it showed

| Input | Was read as |
|---|---|
| An STK table without a recognized title | Passes of the previous section's station |
| An STK path with `Satellite` in the scenario's name | A node named `inks` |
| ION's `c contact` with the confidence 0 | A certain contact |
| ION's `add contact` and `delete contact`, which `ionadmin` reads by their first letter (the `clients` tester, a model) | Nothing, without a warning |
| Loopback, zero-rate and zero-length contacts; a row with the id `#2` | Nothing, without a warning |
| `2027-01-08T12:0105` | 12:01 at the offset +05 |
| `--deadline 20270108`, `2027010812` or `8.1.2027 12h` | 235 days, a time in 2034, and 12 hours |

## Cause

A section's title stayed in force, a class name was searched as a substring, and the parsers accepted an offset without a sign and a term without a unit.

## Fix

A title names one table. An ION command is read by its first letter. Paths are read from the component after the scenario. Each skipped contact has a warning. An offset needs a sign and at most 14 h, each term of
a duration needs a unit, and a deadline that reads as a compact date is rejected.

## Cost

An STK section that repeats its header needs its title again, unless its access numbers continue; the warning names the table.

## Test

`tests/format/plan/plan_import_test.cpp`, `tests/base/config/text_values_test.cpp`, `test_deadline_with_two_readings_is_rejected`. The warning for `#2` has no test.
