# Intact pushes were `recovered` after more than 16 restarts and a loss of records

A limit of 23e9e9e that c35ca20 removed from the manual without a fix. The `journal` tester, a model, listed it, and a handwritten history reproduced it.

**How it showed.** Three pushes stayed pending through 21 restarts of their node. After a restore of the store and a wipe of the gateway, two went to
`recovered/`. With 14 restarts, all were published.

**Cause.** A node remembered only its last 16 decided chains, and the gateway used none of a list that was truncated.

**Fix.** The node also remembers each older chain that has a pending push. The list counts as truncated only if it lacks such a chain.

The `outcomes` tester, a model, then showed the same for a push whose predecessor had been published more than 16 restarts earlier. The restated outcome moved the
cursor into a chain without a link, which counted as the head. So the node keeps the chain of each stream's last visible push too.

**Cost.** 16 bytes in each chain report for each such chain. The list ends at 1,024 chains, so pushes that are pending from more processes than that can
still be `recovered` after these losses.

**Tests.** The histories `pending_pushes_outlast_many_restarts` and `predecessor_published_many_restarts_ago`.
