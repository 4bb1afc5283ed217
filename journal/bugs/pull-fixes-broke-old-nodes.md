# Two fixes of pulls broke orbital nodes that were not upgraded

Found by the `uplink` tester, a model, in the review of this round's fixes: `priority_is_never_confirmed_by_old_satellite` and
`restore_to_23e9e9e_is_named_latest`. No release had them.

**How it showed.** For a node of 0.3.0, the gateway repeated a priority command without end, and undid changes in orbit. On a node of 23e9e9e, a
restored file was named `latest`.

**Cause.** The offer put the command's nonce into the request, where the old node kept it as an unknown field. The gateway no longer renamed a ground
request to its file, and 23e9e9e names the file after the request.

**Fix.** The nonce is a field of the offer, which only a new node copies. Until its node has reported a version, an offer has the resolved name,
and the requested one in a new field.

**Cost.** None.

**Tests.** `test_old_node_confirms_a_priority_after_one_that_came_with_the_offer`, and `test_restore_has_its_file_name_on_a_node_of_23e9e9e`, which
needs `OBT_23E9E9E_BINARY`.
