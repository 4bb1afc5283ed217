# A token's prefix reached other streams

**Found by** three models, which tested fleet changes, the manual's caveats and the dashboard.

**How it showed.** A prefix covered a group's name, but not its members' stream. `pull groups/G/latest/0` delivered that stream's checkpoint, `ls` listed its
paths, and `retention set groups/G` deleted its files. `/metrics` named every stream without a token, unless the node served TLS. A restore's row named its
uncovered source, a member's row its uncovered group, and the counts were the fleet's.

**Cause.** The router authorized the names that a request spelled, before anything had resolved them. A group, `latest`, a standing rule and a pull's source
all resolve to other names later, and each handler had to remember that.

**Fix.** `covers_name()` is the one comparison. `authorize_transfer()` checks a resolved transfer, and `hide_uncovered_names()` edits every row of every
response. What resolves after the request has ended keeps the token's prefixes: a pull of a rank carries them in its signed request, and a retention rule
stores them. `/metrics` names streams only to a token that covers all.

| Decision | Why |
|---|---|
| The archive refuses an uncovered rank like an unknown one. | A satellite cannot resolve `latest`. My first plan, to check only at the gateway's API, missed pulls from orbit, and a step that completes between the request and its ticket. |
| A step with an uncovered member gives 403, instead of a filtered list. | `get` would have taken the covered ranks for the whole step. |
| A restore's row keeps its file name, size and SHA-256. | The file is in the covered stream's inbox, where the token may read it, and `get` needs the digest. |
| A group's steps and their states need only the group. | They name no stream. |

**The first fix lost data.** A model that tested it let a restricted token replace the operator's rule for a group. I had made a rule skip what its
prefixes do not cover, so the fleet's `--keep 1` took over, and deleted those members. A stream's rule also still reached an uncovered group. My test had
no default rule. Now a token can set or remove a rule only if it covers every file of the scope, and its rule keeps any uncovered file that follows.

**Cost.** A restricted token's counts take one index range for each prefix and category, and one pass over the pending transfers. Other tokens' counts
are unchanged. A scrape without a token loses the labels. The request has one more field, which nodes of 0.5.0 forward unread; a satellite of 0.5.0 does
not set it, so its own tokens reach a covered group's other streams until its upgrade. Rules that 0.5.0 stored have no prefixes.

**Test.** `test_token_prefixes.py` crosses every operation of `openapi.yaml` with every selector and transfer, on a satellite and a gateway. All four of its
tests fail on 0.5.0.
