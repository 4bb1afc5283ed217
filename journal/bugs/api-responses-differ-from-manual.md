# Two responses of the API differed from its manual

Found by the `clients` tester (`refusal_follows_100_continue`) and the `connectors` tester, both models.

## How it showed

A push with a deadline in the past got "100 Continue" before its refusal. A 403 of the S3 store reached the client as 401, as if its token were wrong.

## Cause

The node read a sample of the body before any check. The S3 client used the error code of a wrong token.

## Fix

With `Expect: 100-continue` the node first admits the push as if it compressed well, and again if the sample does not. A denial by the store is an I/O error, 500.

## Cost

An incompressible push is admitted twice.

## Test

`test_refusal_that_holds_for_any_content_precedes_100_continue` and `test_denial_by_the_store_is_not_blamed_on_the_token`.
