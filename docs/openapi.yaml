openapi: 3.0.3
info:
  title: obt node API
  version: "1"
  description: >
    Every node serves this API at its `api` address, and this description at /openapi.yaml. Parameters are in
    the query string, and an empty value counts as absent. Below /v1/, an unknown parameter is an error. Times are
    ISO 8601 in UTC.
security: [{token: []}]
paths:
  /:
    get:
      summary: The dashboard. The page holds no data; it calls the API with the token.
      security: []
      responses: {"200": {description: The page, content: {text/html: {}}}}
  /health:
    get:
      summary: Answers once the store is open and while the event loop runs.
      security: []
      responses: {"200": {description: "`node`, `role`, `problems`, `has_queued_uploads`, and `status`: `critical` while a critical problem concerns this node, and otherwise `ok`", content: {application/json: {}}}}
  /metrics:
    get:
      summary: Prometheus metrics. They name streams and groups only for a token without prefixes.
      security: []
      responses: {"200": {description: The text exposition format, content: {text/plain: {}}}}
  /openapi.yaml:
    get:
      summary: This description.
      security: []
      responses: {"200": {description: OpenAPI 3.0, content: {application/yaml: {}}}}
  /v1/pushes:
    post:
      summary: Push the body, on an orbital node. Answers once the node holds it durably.
      description: >
        Send `Expect: 100-continue` to learn of a refusal before the upload. One that depends on how well the
        content compresses comes during it. An incomplete body leaves nothing.
      parameters:
        - $ref: "#/components/parameters/name"
        - $ref: "#/components/parameters/stream"
        - $ref: "#/components/parameters/directory"
        - $ref: "#/components/parameters/deadline"
        - $ref: "#/components/parameters/if_infeasible"
        - $ref: "#/components/parameters/priority"
        - $ref: "#/components/parameters/idempotency_key"
        - name: keep_latest
          in: query
          description: Abandon the stream's pushes that have not started, except this many of the newest, this one included.
          schema: {type: integer, minimum: 1}
        - &group {name: group, in: query, schema: {type: string}, description: The name of a group (docs/groups.md).}
        - {name: step, in: query, schema: {type: integer, format: int64}, description: Required with `group`.}
        - {name: attempt, in: query, schema: {type: integer, format: int64, default: 0}}
        - {name: run_id, in: query, schema: {type: string}, description: Required for several ranks.}
        - {name: rank, in: query, schema: {type: integer, default: 0}}
        - {name: rank_count, in: query, schema: {type: integer, default: 1}, description: Above 1 it excludes `keep_latest`.}
        - {name: history_id, in: query, schema: {type: string}, description: Steps are ordered only within one history.}
        - {name: lineage, in: query, schema: {type: string}, description: "The ids of this run and of those that it continues, with commas."}
      requestBody: {$ref: "#/components/requestBodies/Content"}
      responses: &submission_responses
        "200": &transfer {$ref: "#/components/responses/Transfer"}
        "422":
          description: The transfer is refused; `reason` says why.
          content: {application/json: {schema: {$ref: "#/components/schemas/Transfer"}}}
        default: &error {$ref: "#/components/responses/Error"}
  /v1/pulls:
    post:
      summary: Request a shard.
      parameters:
        - $ref: "#/components/parameters/name"
        - $ref: "#/components/parameters/stream"
        - {name: node, in: query, schema: {type: string}, description: The destination; required on an archive node.}
        - {name: prefix, in: query, schema: {type: string, example: corpus/}, description: The shard appears under its name without this prefix; by default under its last component.}
        - $ref: "#/components/parameters/prefetch"
        - $ref: "#/components/parameters/deadline"
        - $ref: "#/components/parameters/if_infeasible"
        - $ref: "#/components/parameters/priority"
        - $ref: "#/components/parameters/idempotency_key"
      responses: *submission_responses
  /v1/data_sets:
    post:
      summary: Request every shard below the prefix `name`, which ends with a slash.
      description: >-
        An error may come with `pull_counts` and `transfers`, which then say what was accepted. An orbital node returns
        the one transfer PREFIX/*, which ends with its last shard. It is `visible`, without a path or an event, only if all are.
      parameters:
        - $ref: "#/components/parameters/name"
        - $ref: "#/components/parameters/stream"
        - {name: nodes, in: query, schema: {type: string}, description: "Required on an archive node: at most 256 destinations, separated by commas."}
        - $ref: "#/components/parameters/prefetch"
        - {name: limit, in: query, schema: {type: integer, default: 10000}, description: "If there are more pulls, `transfers` has only the refusals. 0: no limit."}
        - $ref: "#/components/parameters/deadline"
        - $ref: "#/components/parameters/if_infeasible"
        - $ref: "#/components/parameters/priority"
        - $ref: "#/components/parameters/idempotency_key"
      responses:
        "200":
          description: The number of accepted pulls of each node, and the pulls in order.
          content:
            application/json:
              schema:
                properties:
                  pull_counts: {type: object, additionalProperties: {type: integer}}
                  transfers: {type: array, items: {$ref: "#/components/schemas/Transfer"}}
        default: *error
  /v1/batches:
    post:
      summary: Submit small pushes and pulls in order, sharing their disk syncs.
      description: >
        An item's error ends the batch too. If any item may have been submitted, the error has `failed_index`,
        and `transfers` with every item that was accepted.
      requestBody:
        description: >-
          At most 8 MiB and 20,000 items. Each item has the parameters of /v1/pushes or /v1/pulls as strings, `direction`
          (push or pull), and for a push its `content` in hexadecimal.
        content:
          application/json:
            schema: {type: array, items: {type: object, additionalProperties: {type: string}}}
      responses:
        "200":
          description: The durable transfers, in order. A refused one is the last; later items were not submitted.
          content:
            application/json:
              schema:
                properties:
                  transfers: {type: array, items: {$ref: "#/components/schemas/Transfer"}}
        default: *error
  /v1/shards:
    get:
      summary: The shards in the order of their names. An orbital node asks the archive, and omits `payload_bytes` and `put_time`.
      parameters:
        - {name: prefix, in: query, schema: {type: string}}
        - {name: wait, in: query, schema: {type: string, default: 3s}, description: "On an orbital node, which takes only this and `prefix`: how long to wait for a contact before 503."}
        - {name: name, in: query, schema: {type: string}, description: Only this shard. 404 if it does not exist.}
        - {name: deleted, in: query, schema: {type: boolean}, description: "List the deletions instead, oldest first, with `deletion_time`."}
        - {name: verify, in: query, schema: {type: boolean}, description: "With `name`: read all of the shard's stored data. 404 if that is lost or damaged."}
      responses:
        "200":
          description: "`shards` has the reply of `POST /v1/shards` for each."
          content:
            application/json:
              schema: {properties: {shards: {type: array, items: {type: object}}}}
        default: *error
    post:
      summary: Store the body as a shard, on an archive node. Replacing other content needs `admin`.
      parameters: [{$ref: "#/components/parameters/name"}, {$ref: "#/components/parameters/directory"}]
      requestBody: {$ref: "#/components/requestBodies/Content"}
      responses:
        "200":
          description: The shard is durable.
          content:
            application/json:
              schema:
                properties:
                  object: {type: string}
                  size_bytes: {type: integer, format: int64}
                  sha256: {type: string}
                  is_directory: {type: boolean}
                  payload_bytes: {type: integer, format: int64, description: The size after compression.}
                  put_time: {type: string, format: date-time, nullable: true}
        default: *error
  /v1/shards/content:
    get:
      summary: "A shard's bytes, or a directory's tar archive, with the headers of /v1/transfers/{id}/content."
      parameters: [{$ref: "#/components/parameters/name"}]
      responses:
        "200": {description: The bytes, content: {application/octet-stream: {}}}
        "206": {description: The range, content: {application/octet-stream: {}}}
        default: *error
  /v1/shards/delete:
    post:
      summary: Delete a shard. Pulls under way keep its content; 409 while one has yet to look it up.
      parameters: [{$ref: "#/components/parameters/name"}]
      responses: {"200": {description: The deleted shard.}, default: *error}
  /v1/shards/prune:
    post:
      summary: Delete the shards below PREFIX/ that both `keep` and `older_than` allow. At least one of the two is required.
      parameters:
        - {name: prefix, in: query, required: true, schema: {type: string}}
        - {name: keep, in: query, schema: {type: integer, default: 1}, description: The most recently put shards to keep.}
        - {name: older_than, in: query, schema: {type: string, example: 30d}}
        - {name: dry_run, in: query, schema: {type: boolean}}
      responses: {"200": {description: "`shard_count`, their `size_bytes`, and the `shards`."}, default: *error}
  /v1/status:
    get:
      summary: The newest matching transfers, oldest first. An archive node lists the fleet's.
      parameters:
        - $ref: "#/components/parameters/node_filter"
        - $ref: "#/components/parameters/stream_filter"
        - {name: name, in: query, schema: {type: string}}
        - {name: direction, in: query, schema: {type: string, enum: [push, pull]}}
        - {name: state, in: query, schema: {type: string}, description: "States, separated by commas."}
        - name: search
          in: query
          schema: {type: string}
          description: >
            Part of the name of the orbital node, a custodian, the stream or the file, in any letter case. A node's
            whole name selects no other node. Streams and
            files are searched in the unfinished and the last 100,000 final transfers.
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/before"
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema:
                allOf:
                  - $ref: "#/components/schemas/Paging"
                  - properties:
                      node: {type: string}
                      role: {type: string, enum: [orbital, station, archive]}
                      time: {type: string, format: date-time}
                      plan_version: {type: integer, format: int64}
                      is_catching_up: {type: boolean, description: "The node has not read all of the archive's records, so the list may be outdated."}
                      warning: {type: string, description: Why the list may omit transfers.}
                      problems: {type: array, description: "Each has `kind`, `severity`, `count` and `examples`."}
                      nodes: {type: array, description: "On the first page. Each has `name`, `role`, `state` and `has_current_fleet`, and once it has reported `version`, `fleet_version`, `key_id`, `public_keys_id`, `plan_version`, `has_current_plan` and `report_time`."}
                      storage: {type: object, description: "`capacity_bytes`, `used_bytes`, `evictable_bytes`"}
                      counts: {type: object, description: "All transfers on record, by state."}
                      transfers: {type: array, items: {$ref: "#/components/schemas/Transfer"}}
        default: *error
  /v1/transfers/{id}:
    parameters: &id_parameter [{name: id, in: path, required: true, schema: {type: string}}]
    get:
      summary: One transfer, with the ranges at each custodian.
      parameters:
        - {name: wait, in: query, schema: {type: string, example: 30s}, description: How long to wait for a final state or `failed`.}
      responses: &transfer_responses {"200": *transfer, default: *error}
  /v1/transfers/{id}/abandon:
    parameters: *id_parameter
    post:
      summary: Abandon the transfer. If another node decides, `reason` says that the request is pending.
      parameters:
        - name: predecessors
          in: query
          description: Keep the transfer, and abandon whatever is not final before it in its stream.
          schema: {type: boolean, default: false}
      responses: *transfer_responses
  /v1/transfers/{id}/priority:
    parameters: *id_parameter
    post:
      summary: Change the priority.
      parameters: [{name: priority, in: query, required: true, schema: {type: integer, format: int32}}]
      responses: *transfer_responses
  /v1/transfers/{id}/content:
    parameters: *id_parameter
    get:
      summary: The stored bytes of a visible file or of a complete failed push, or a directory's tar archive. Compare them with `sha256`.
      description: "For a visible file, a `Range` header may select one range, such as `bytes=1000-`. `If-Range` and `If-Match` take the ETag, which is the quoted `sha256`."
      responses:
        "200": {description: The bytes, content: {application/octet-stream: {}}}
        "206": {description: The range, content: {application/octet-stream: {}}}
        "412": {description: "`If-Match` names other content."}
        "416": {description: The range starts after the end of the file.}
        default: *error
  /v1/transfers/{id}/members:
    parameters: *id_parameter
    get:
      summary: The members of a visible directory. A `Range` of its content, from `offset`, reads one.
      parameters: [{name: name, in: query, schema: {type: string}, description: Only this member.}]
      responses:
        "200":
          description: >-
            `members`, each with `name`, `is_directory`, `is_executable`, `size_bytes`, `offset`, and `span` if the directory has checksums. The content from `span.begin` to
            `span.end` is intact if it takes the CRC-64/XZ from `span.begin_crc64` to `span.end_crc64`.
        default: *error
  /v1/transfers/{id}/delete:
    parameters: *id_parameter
    post:
      summary: Delete a visible or recovered file. 409 while a pull reads it. `path_shared_with` names another push that keeps its file at that path.
      responses: *transfer_responses
  /v1/prune:
    post:
      summary: Delete the files that both `keep` and `older_than` allow. At least one of the two is required, or `vanished`. No parameter may be empty.
      parameters:
        - $ref: "#/components/parameters/node_filter"
        - $ref: "#/components/parameters/stream_filter"
        - *group
        - &step {name: step, in: query, schema: {type: string, example: latest}, description: "`latest`, NUMBER, NUMBER@RUN_ID, or the end of a step's `path`."}
        - {name: keep, in: query, schema: {type: integer, default: 1}, description: "The newest files of each stream, and complete steps of each group, to keep."}
        - {name: older_than, in: query, schema: {type: string, example: 30d}, description: It needs a unit.}
        - {name: vanished, in: query, schema: {type: boolean}, description: Record the files that the store lacks as deleted.}
        - {name: dry_run, in: query, schema: {type: boolean}}
      responses:
        "200":
          description: >-
            `file_count`, their `size_bytes`, the first 10,000 `files`, and the cutoff `published_before`. `damaged_count` files stay but do
            not count toward `keep`; `damaged_files` has the `id`, `path` and `reason` of the first 10,000. An archive node may hash a kept file
            of each stream before it deletes from it, and stops if the client disconnects, so set no short timeout.
        default: *error
  /v1/groups:
    get:
      summary: The steps of a group after a read of all logs, on an archive node. Without `group`, the newest steps of each.
      parameters:
        - *group
        - *step
        - {name: usable, in: query, schema: {type: boolean}, description: "Answer 404 with the cause unless `step` selects a whole checkpoint."}
        - {name: limit, in: query, schema: {type: integer, default: 1000}, description: The newest steps; 0 for all.}
      responses: &step_responses
        "200":
          description: The `files` of a selected complete step are one for each rank, in order.
          content:
            application/json:
              schema:
                properties:
                  truncated: {type: boolean}
                  steps: {type: array, items: {$ref: "#/components/schemas/Step"}}
                  files: {type: array, items: {$ref: "#/components/schemas/Transfer"}}
        default: *error
  /v1/groups/delete:
    post:
      summary: Delete the members of the selected step.
      parameters: [*group, *step]
      responses: *step_responses
  /v1/retention:
    get:
      summary: The archive's standing retention rules.
      responses: {"200": {description: "`rules`, each with `node` and `stream` (null for all), `group`, `keep`, `older_than_s` and `is_suspended`."}, default: *error}
    post:
      summary: Create or replace the rule of these streams. It needs `keep`, `older_than` or both, as in /v1/prune.
      parameters:
        - $ref: "#/components/parameters/node_filter"
        - $ref: "#/components/parameters/stream_filter"
        - *group
        - {name: keep, in: query, schema: {type: integer, default: 1}}
        - {name: older_than, in: query, schema: {type: string, example: 30d}}
      responses: {"200": {description: The rule.}, default: *error}
  /v1/retention/remove:
    post:
      summary: Remove the rule that has exactly this `node` and `stream`, or this `group`.
      parameters:
        - $ref: "#/components/parameters/node_filter"
        - $ref: "#/components/parameters/stream_filter"
        - *group
      responses: {"200": {description: The removed rule.}, default: *error}
  /v1/standbys:
    get:
      summary: The standing requests that keep standbys at a stream's newest checkpoint.
      responses: {"200": {description: "`standbys`, each with the parameters of its request."}, default: *error}
    post:
      summary: Create or replace the standing request for a stream of a node's inbox.
      parameters:
        - &standby_node {name: node, in: query, required: true, description: The standby., schema: {type: string}}
        - &standby_stream {name: stream, in: query, required: true, description: The stream of its inbox., schema: {type: string}}
        - {name: source_node, in: query, required: true, schema: {type: string}}
        - {name: source_stream, in: query, required: true, schema: {type: string}}
        - {name: keep, in: query, description: How many checkpoints the inbox keeps., schema: {type: integer, default: 2}}
        - {name: priority, in: query, schema: {type: integer, default: 0}}
      responses: {"200": {description: The request.}, default: *error}
  /v1/standbys/remove:
    post:
      summary: Remove a standing request. Its pulls and files remain.
      parameters: [*standby_node, *standby_stream]
      responses: {"200": {description: The removed request.}, default: *error}
  /v1/archive:
    get:
      summary: What a ground node last knew of the fleet's store.
      responses: {"200": {description: "The mirror's `attachment_id`, which is 0 without one and null if unknown, the `epoch` and the `move_count`."}, default: *error}
  /v1/archive/accept:
    post:
      summary: Continue an archive that has lost records, in a new epoch for the whole fleet.
      responses: {"200": {description: The `store`.}, default: *error}
  /v1/archive/abandon_lost:
    post:
      summary: Abandon every published file that the store has lost.
      parameters: [{name: dry_run, in: query, schema: {type: boolean}}]
      responses: {"200": {description: The `file_count` and the first `files`.}, default: *error}
  /v1/transfers/{id}/verify:
    parameters: *id_parameter
    post:
      summary: Hash the stored bytes of a visible file again.
      responses:
        "200":
          description: The result.
          content:
            application/json:
              schema:
                properties:
                  id: {type: string}
                  path: {type: string}
                  sha256: {type: string, description: The manifest's hash.}
                  ok: {type: boolean}
                  reason: {type: string}
        default: *error
  /v1/files:
    get:
      summary: The newest visible files of the archive or of an orbital node's inbox.
      parameters:
        - $ref: "#/components/parameters/node_filter"
        - $ref: "#/components/parameters/stream_filter"
        - {name: sequence, in: query, schema: {type: string}, description: "A number, or `latest`."}
        - {name: state, in: query, schema: {type: string, enum: [visible, recovered, deleted, reappeared], default: visible}}
        - {name: name, in: query, schema: {type: string}}
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/before"
      responses:
        "200":
          description: One page, sorted by node, stream and sequence.
          content:
            application/json:
              schema:
                allOf:
                  - $ref: "#/components/schemas/Paging"
                  - properties: {files: {type: array, items: {$ref: "#/components/schemas/Transfer"}}}
        default: *error
  /v1/events:
    get:
      summary: Each publication, refusal and abandonment once, in the order in which this node learned of them.
      description: The event of a file that was deleted or lost since stays `visible`, with `is_deleted`.
      parameters:
        - {name: after, in: query, schema: {type: integer, default: 0}, description: The last cursor processed. 400 if other events precede it on this node.}
        - {name: limit, in: query, schema: {type: integer, default: 1000, maximum: 10000}}
        - {name: wait, in: query, schema: {type: string, example: 30s}, description: How long to wait for an event.}
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema:
                properties:
                  cursor: {type: integer, description: The `after` of the next request.}
                  expired_count: {type: integer, description: Always 0.}
                  events: {type: array, items: {$ref: "#/components/schemas/Transfer"}}
        default: *error
  /v1/advice:
    get:
      summary: When to push the next checkpoint, on an orbital node.
      parameters:
        - {name: size, in: query, required: true, schema: {type: string}, description: "Bytes, or a size such as 40GB."}
        - {name: within, in: query, required: true, schema: {type: string}, description: "The longest delay: seconds, or a duration such as 1h."}
        - {name: stream, in: query, schema: {type: string}, description: Expect the compression ratio of this stream.}
      responses:
        "200":
          description: >-
            `time` and `delay_s` say when to push. `eta` and `wait_s` result from that, and `immediate_eta` from a push
            now; each is null if the plan ends first. `payload_bytes` is the expected compressed size.
          content: {application/json: {}}
        default: *error
  /v1/plan:
    get:
      summary: The plan in use.
      responses:
        "200": {description: "`version`, `csv` with the text of plan.csv, and `crosslinks_csv`", content: {application/json: {}}}
        default: *error
    post:
      summary: Replace the fleet's plan, on an archive node.
      parameters:
        - {name: allow_empty, in: query, schema: {type: boolean, default: false}, description: Accept a plan without contacts.}
        - {name: crosslink_bytes, in: query, schema: {type: integer}, description: The body ends with a crosslink table of this size. Without it the fleet keeps its crosslinks.}
      requestBody: {description: "plan.csv, up to 2,000,000 lines and 256 MiB", content: {text/csv: {}}}
      responses:
        "200": {description: "`version` and `contact_count`", content: {application/json: {}}}
        default: *error
  /v1/fleet:
    get:
      summary: The node's fleet document.
      responses:
        "200": {description: "`version`, and `document` in hexadecimal; or with version 0 the running `nodes` and their `keys`", content: {application/json: {}}}
        default: *error
    post:
      summary: Load a signed fleet document, on a ground node.
      requestBody: {description: "`keys/fleet_document`, up to 64 MiB", content: {application/octet-stream: {}}}
      responses:
        "200": {description: "`version`", content: {application/json: {}}}
        default: *error
  /v1/decommission:
    post:
      summary: On an archive node, declare a node gone for good, with whatever only it held.
      parameters: [{name: node, in: query, required: true, schema: {type: string}}]
      responses:
        "200": {description: "`node` and `decommissioned`", content: {application/json: {}}}
        default: *error
  /v1/drain:
    get:
      summary: The progress of a station's drain.
      responses:
        "200": {description: As for POST., content: {application/json: {}}}
        default: *error
    post:
      summary: Make a station hand over its data and take no new custody.
      parameters: [{name: cancel, in: query, schema: {type: boolean, default: false}}]
      responses:
        "200": {description: "`node`, `draining` and `remaining_bytes`; `pending` until the archive has recorded the drain", content: {application/json: {}}}
        default: *error
  /v1/tokens:
    get:
      summary: This node's named tokens.
      responses: {"200": {description: "`tokens`, each with `name`, `role`, `stream_prefixes` and `creation_time`."}, default: *error}
    post:
      summary: Create a token for this node.
      parameters:
        - &token_name {name: name, in: query, required: true, schema: {type: string, maxLength: 64}}
        - {name: role, in: query, required: true, schema: {type: string, enum: [read, submit, admin]}}
        - {name: stream_prefixes, in: query, schema: {type: string}, description: "Separated by commas. By default, all streams."}
      responses: {"200": {description: "Its fields, and the secret as `token`, which is not shown again."}, default: *error}
  /v1/tokens/revoke:
    post:
      summary: Reject a token from the next request on.
      parameters: [*token_name]
      responses: {"200": {description: The revoked token.}, default: *error}
  /v1/inhibit:
    post:
      summary: Stop all of this node's transmissions on space links, also after a restart.
      parameters: [{name: cancel, in: query, schema: {type: boolean, default: false}}]
      responses:
        "200": {description: "`node` and `inhibited`", content: {application/json: {}}}
        default: *error
  /v1/overview:
    get:
      summary: What the dashboard shows.
      parameters:
        - &pass_node {name: node, in: query, schema: {type: string}, description: Only this orbital node's or station's passes.}
        - &pass_search {name: search, in: query, schema: {type: string}, description: The same for part of a name.}
      responses:
        "200": {description: "`counts`, `deleted_count` (of the visible transfers), `is_token_restricted`, `problems`, `nodes`, `passes` and `warning` (null unless an archive node did not reply)", content: {application/json: {}}}
        default: *error
  /v1/risks:
    get:
      summary: For each stream and group of each orbital node, the newest checkpoint on the ground and the bytes with one copy.
      parameters:
        - {name: node, in: query, schema: {type: string}, description: Only this orbital node.}
        - {name: search, in: query, schema: {type: string}, description: "Part of a node's, stream's, group's or checkpoint's name."}
        - {name: order, in: query, schema: {type: string, enum: [risk, age, bytes], default: risk}, description: The worst row is first.}
        - {name: limit, in: query, schema: {type: integer, default: 100}, description: 0 for all.}
        - {name: offset, in: query, schema: {type: integer, default: 0}}
      responses:
        "200":
          description: >
            `time`, `row_count` (of all pages), `warning`, `is_token_restricted` and `rows`. A row has `node`, `stream` or `group`,
            `checkpoint` (`name`, `id`, `size_bytes`, `submit_time`, `age_s`), `is_checkpoint_known`, `lacks_checkpoint` (it has data,
            but no checkpoint), `exposure_s` (the time whose work may exist only in orbit), `pending_count`, `single_copy_bytes`,
            `unknown_bytes` (whose copies are unknown), `report_time` and `report_age_s`. An unknown number is null.
          content: {application/json: {}}
        default: *error
  /v1/passes:
    get:
      summary: Recorded passes. An archive node lists the fleet's.
      parameters:
        - *pass_node
        - *pass_search
        - {name: within, in: query, schema: {type: string, example: 6h}}
        - {name: order, in: query, schema: {type: string, enum: [newest, lost], default: newest}}
        - {name: limit, in: query, schema: {type: integer, default: 1000}, description: 0 for all.}
        - {name: pass, in: query, schema: {type: string}, description: "Only the pass with this id, with its `samples`."}
      responses:
        "200":
          description: >
            `passes`, each with `id`, `node`, `station`, `planned`, `actual`, `is_open`, `is_missed`, `cause`, `cause_text`,
            `lost_bytes`, `late_start_s` and `cutoff_s`; and after `downlink_` and `uplink_`: `bytes`, `efficiency`, `mbps`,
            `loss`, `idle_s` and `lost_bytes`. `relayed` has the part of `bytes` that each other `source` sent or received.
          content: {application/json: {}}
        default: *error
  /v1/links:
    get:
      summary: State, rates, loss and byte totals of this node's links.
      responses:
        "200": {description: "`links`, `counters`, and on an orbital node its open `crosslinks` and its `routes` over them", content: {application/json: {}}}
        default: *error
components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: "The API token in the node's key directory, or one from /v1/tokens."}
  parameters:
    name: {name: name, in: query, required: true, schema: {type: string}, description: A push's file name or a shard's object name.}
    stream: {name: stream, in: query, required: true, schema: {type: string}}
    directory:
      name: directory
      in: query
      schema: {type: boolean, default: false}
      description: The body is a directory, as a tar archive of regular files and directories.
    prefetch: {name: prefetch, in: query, schema: {type: string, example: 20GB}, description: The most that the stream may have in the inbox or under way. It excludes `deadline`.}
    deadline: {name: deadline, in: query, schema: {type: string, format: date-time}}
    if_infeasible: {name: if_infeasible, in: query, schema: {type: string, enum: [queue, refuse], default: queue}}
    priority: {name: priority, in: query, schema: {type: integer, format: int32, default: 0}}
    idempotency_key:
      name: idempotency_key
      in: query
      schema: {type: string, maxLength: 256}
      description: A retry returns the first transfer, or 409 if its stream, name or content differs. On an archive node, each `node` has its own keys, and so has each shard below a `prefix`.
    node_filter: {name: node, in: query, schema: {type: string}, description: Only this orbital node.}
    stream_filter: {name: stream, in: query, schema: {type: string}}
    limit: {name: limit, in: query, schema: {type: integer, default: 10000}, description: 0 lists all.}
    before: {name: before, in: query, schema: {type: string}, description: The previous page's `next_before`.}
  requestBodies:
    Content:
      description: The bytes, with Content-Length or chunked.
      content: {application/octet-stream: {schema: {type: string, format: binary}}}
  responses:
    Transfer:
      description: The transfer.
      content: {application/json: {schema: {$ref: "#/components/schemas/Transfer"}}}
    Error:
      description: 400 bad input, 401 wrong token, 403 not allowed for the token, 404 unknown, 409 conflict, 500 I/O error, 503 retry, 507 disk full.
      content: {application/json: {schema: {properties: {error: {type: string}}}}}
  schemas:
    Paging:
      properties:
        truncated: {type: boolean, description: Older matches exist.}
        next_before: {type: string, nullable: true}
        expired_count: {type: integer, description: Always 0.}
    Step:
      description: "`group_steps` of /v1/status has the newest ones of each recent group."
      properties:
        name: {type: string, description: The group.}
        step: {type: integer, format: int64}
        attempt: {type: integer, format: int64}
        run_id: {type: string}
        history_id: {type: string}
        lineage: {type: string}
        rank_count: {type: integer}
        path: {type: string, description: It selects only this step.}
        state: {type: string, enum: [complete, incomplete, conflict]}
        size_bytes: {type: integer, format: int64}
        awaited_ranks: {type: array, items: {type: integer}}
        conflicting_ranks: {type: array, items: {type: integer}}
    Transfer:
      properties:
        group: {type: object, description: "Of a member, and of its pull by a path below groups/: `name`, `step`, `attempt`, `run_id`, `history_id`, `lineage`, `rank` and `rank_count`."}
        group_step: {$ref: "#/components/schemas/Step"}
        completed_step: {type: string, description: "Only in the event of the member that completes a step: that step's path."}
        id: {type: string}
        node: {type: string, description: The orbital node.}
        direction: {type: string, enum: [push, pull]}
        stream: {type: string}
        name: {type: string}
        prefix: {type: string, description: The part of a pull's name that its path omits; only if it was requested.}
        prefetch_bytes: {type: integer, format: int64, description: Of a pull that was requested with `prefetch`.}
        size_bytes: {type: integer, format: int64, nullable: true, description: Null until the archive answers a pull.}
        sha256: {type: string, nullable: true, description: Null until the content is known.}
        state: {type: string, enum: [queued, active, failed, visible, refused, abandoned, recovered]}
        reason: {type: string}
        reason_code: {type: string, nullable: true, description: "The kind of `reason`, for programs."}
        is_directory: {type: boolean}
        payload_bytes: {type: integer, format: int64, nullable: true, description: The size after compression.}
        compression_ratio: {type: number, description: "`size_bytes` over `payload_bytes`, once both are known."}
        base_sequence: {type: integer, format: int64, description: Of a delta. The file of its stream that it is encoded against.}
        notice: {type: string, description: "Only in the response to a push, if the file's own compression hides its tensors."}
        base_object: {type: string, description: "Of a delta whose base is from another stream: that restored file's path, or that shard's name."}
        custody_bytes: {type: integer, format: int64, description: Payload bytes in custody across the space link.}
        neighbor_bytes: {type: object, additionalProperties: {type: integer, format: int64}, description: "Of a pull: the bytes that each other satellite has supplied, of the payload or of the plain file. The rest crossed an uplink."}
        eta: {type: string, format: date-time, nullable: true}
        priority: {type: integer}
        deadline: {type: string, format: date-time, nullable: true}
        deadline_status: {type: string, enum: [none, on_track, infeasible, late]}
        submitted_by: {type: string, description: The name of a token.}
        abandoned_by: {type: string, description: "The name of a token, once abandoned, if this node knows it."}
        submit_time: {type: string, format: date-time}
        final_time: {type: string, format: date-time, nullable: true, description: Once final.}
        sequence: {type: integer, description: Once visible.}
        path: {type: string, description: Once visible.}
        is_deleted: {type: boolean, description: Once visible.}
        custodians:
          type: array
          description: Until final.
          items:
            properties:
              node: {type: string}
              bytes: {type: integer, format: int64}
              ranges: {type: array, items: {type: array, items: {type: integer}}, description: "Pairs of begin and end."}
        single_copy_bytes: {type: integer, format: int64, description: Bytes on one machine only.}
        blocked_by: {type: string, nullable: true, description: The predecessor that it waits for.}
        report_time: {type: string, format: date-time, nullable: true, description: When the other end last reported.}
        abandon_command: {type: string, description: Only in the status of a failed transfer.}
        next_pass:
          description: Omits the passes of unreachable stations, and the rest of a pass that has been cut off.
          type: object
          nullable: true
          properties: {station: {type: string}, start: {type: string, format: date-time}}
        time: {type: string, format: date-time, description: The node's clock; only for a single transfer.}
        cursor: {type: integer, description: Only in events.}
