# TLS, tokens and the check before a rotation step

**Problem.** The API's only token allowed everything and crossed networks in clear text. `keygen --retire` deleted keys without asking
whether any node still depended on them. The options were compared by analysis.

| Decision | Rejected | Why |
|---|---|---|
| One certificate authority for the fleet | A self-signed certificate for each node | Clients and monitoring would need a new trust file for each added node. The price is that replacing a stolen certificate replaces all. |
| `/health` and `/metrics` also answer plain HTTP on the TLS port | TLS only | They take no token, and existing Prometheus jobs keep working. |
| A node without its certificate starts | Refusing to start | An upgraded satellite must keep delivering. |
| Named tokens are in the data directory, as hashes | The key directory | The service cannot write there, and a revocation would need a file copy and a signal. The price is that a restored disk restores its tokens. |
| An unlisted operation needs `read` for GET and otherwise `admin` | A role in each route | A new route is safe without further thought. |
| The manifest names the submitting token | A local table | The ground and a rebuilt catalog then know it too. The node's own token is the empty value, so it adds no byte. |
| `keygen` refuses an unconfirmed step | A warning | Retirement deletes the secrets, so a warning comes too late. |

**Wrong guess.** Only `--retire` seemed dangerous. A satellite that missed the staging is already locked out by the activation, so that
step is checked too, and nodes report the keys that they accept as well as the one in use.
