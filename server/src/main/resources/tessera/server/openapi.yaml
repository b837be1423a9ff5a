openapi: 3.1.0
info:
  title: Tessera
  version: "1"
  description: |
    A replicated search index for marketplaces. Every node serves this whole API.

    Each read is answered from one snapshot, and each write becomes visible whole or not at all.
    A request with an unknown member or parameter is refused. Answers may gain members.

    Any request may have a header `Tessera-Cluster` with a `cluster_id`. A node of another cluster
    refuses it with `wrong_cluster`, and does nothing.
servers:
  - url: /
# A cluster that runs without secrets needs no key.
security:
  - apiKey: []
  - {}

paths:
  /v1/search:
    options:
      operationId: preflightSearch
      tags: [reads]
      summary: A browser's CORS preflight, which passes if some key has its origin
      security: []
      responses:
        "200":
          description: Empty.
          content:
            text/plain:
              schema: {type: string}
    post:
      operationId: search
      tags: [reads]
      summary: Search
      requestBody:
        content:
          application/json:
            schema: {$ref: "#/components/schemas/SearchRequest"}
      responses:
        "200": {$ref: "#/components/responses/Page"}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: simpleSearch
      tags: [reads]
      summary: Search, with the members as parameters
      parameters:
        - {name: q, in: query, schema: {type: string}}
        - {name: in, in: query, description: Names with commas between., schema: {type: string}}
        - {name: preset, in: query, schema: {type: string}}
        - {name: prefix, in: query, schema: {type: boolean}}
        - {name: typos, in: query, schema: {type: boolean}}
        - {name: match, in: query, schema: {type: string, enum: [all, most]}}
        - {name: synonyms, in: query, schema: {type: boolean}}
        - {name: scope, in: query, description: As JSON., schema: {type: string}}
        - {name: filter, in: query, description: As JSON., schema: {type: string}}
        - {name: exclude, in: query, description: As JSON., schema: {type: string}}
        - {name: sort, in: query, description: One key or several with commas between them., schema: {type: string}}
        - {name: distinct, in: query, schema: {type: string}}
        - {name: count_distinct, in: query, schema: {type: boolean}}
        - {name: members, in: query, schema: {type: integer, minimum: 1, maximum: 100}}
        - {name: window, in: query, schema: {type: integer, minimum: 1, maximum: 1000}}
        - {name: weights, in: query, description: As JSON., schema: {type: string}}
        - {name: boosts, in: query, description: As JSON., schema: {type: string}}
        - {name: candidates, in: query, description: As JSON., schema: {type: string}}
        - {name: also, in: query, description: As JSON., schema: {type: string}}
        - {name: similar, in: query, description: As JSON., schema: {type: string}}
        - {name: score, in: query, schema: {type: string}}
        - {name: params, in: query, description: As JSON., schema: {type: string}}
        - {name: spread, in: query, description: As JSON., schema: {type: string}}
        - {name: rules, in: query, schema: {type: boolean}}
        - {name: scores, in: query, schema: {type: boolean}}
        - {name: pinned, in: query, explode: false, schema: {type: array, items: {type: string}}}
        - {name: highlight, in: query, explode: false, schema: {type: array, items: {type: string}}}
        - {name: suggest, in: query, schema: {type: integer, minimum: 0, maximum: 20}}
        - {name: explain, in: query, explode: false, schema: {type: array, items: {type: string}}}
        - {name: offset, in: query, schema: {type: integer, minimum: 0, maximum: 10000}}
        - {name: limit, in: query, schema: {type: integer, minimum: 0, maximum: 1000}}
        - {name: after, in: query, schema: {type: string}}
        - {name: newest, in: query, schema: {type: boolean}}
        - {name: profile, in: query, schema: {type: boolean}}
        - {name: count_up_to, in: query, schema: {oneOf: [{type: integer, format: int64, minimum: 0}, {type: string, const: all}]}}
        - {name: facets, in: query, explode: false, schema: {type: array, items: {type: string}}}
        - {name: facet_limit, in: query, schema: {type: integer, minimum: 0, maximum: 1000}}
        - $ref: "#/components/parameters/fields"
        - $ref: "#/components/parameters/token"
        - $ref: "#/components/parameters/at"
        - $ref: "#/components/parameters/fresh"
        - $ref: "#/components/parameters/wait_ms"
      responses:
        "200": {$ref: "#/components/responses/Page"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/searches:
    options:
      operationId: preflightSearches
      tags: [reads]
      summary: A browser's CORS preflight, which passes if some key has its origin
      security: []
      responses:
        "200":
          description: Empty.
          content:
            text/plain:
              schema: {type: string}
    post:
      operationId: searches
      tags: [reads]
      summary: Answer several searches from one snapshot
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/SearchesRequest"}
      responses:
        "200":
          description: A result for each search, in their order.
          content:
            application/json:
              schema:
                type: object
                required: [snapshot, token, results]
                properties:
                  snapshot: {$ref: "#/components/schemas/Seq"}
                  token: {$ref: "#/components/schemas/Token"}
                  results: {type: array, items: {$ref: "#/components/schemas/Result"}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/suggest:
    options:
      operationId: preflightSuggest
      tags: [reads]
      summary: A browser's CORS preflight, which passes if some key has its origin
      security: []
      responses:
        "200":
          description: Empty.
          content:
            text/plain:
              schema: {type: string}
    post:
      operationId: suggest
      tags: [reads]
      summary: Complete what a shopper has typed so far, from the listings that match it best
      requestBody:
        content:
          application/json:
            schema: {$ref: "#/components/schemas/SuggestRequest"}
      responses:
        "200": {$ref: "#/components/responses/Suggestions"}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: simpleSuggest
      tags: [reads]
      summary: The same, with the members as parameters
      parameters:
        - {name: q, in: query, schema: {type: string}}
        - {name: in, in: query, explode: false, schema: {type: array, items: {type: string}}}
        - {name: typos, in: query, schema: {type: boolean}}
        - {name: scope, in: query, description: As JSON., schema: {type: string}}
        - {name: filter, in: query, description: As JSON., schema: {type: string}}
        - {name: exclude, in: query, description: As JSON., schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 0, maximum: 20}}
        - $ref: "#/components/parameters/token"
        - $ref: "#/components/parameters/at"
        - $ref: "#/components/parameters/fresh"
        - $ref: "#/components/parameters/wait_ms"
      responses:
        "200": {$ref: "#/components/responses/Suggestions"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/gets:
    post:
      operationId: getListings
      tags: [reads]
      summary: Read many listings from one snapshot, in the order asked
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/GetsRequest"}
      responses:
        "200":
          description: The listings that exist and the ids of the others, each in the order asked.
          content:
            application/json:
              schema:
                type: object
                required: [snapshot, token, listings, missing]
                properties:
                  snapshot: {$ref: "#/components/schemas/Seq"}
                  token: {$ref: "#/components/schemas/Token"}
                  listings: {type: array, items: {$ref: "#/components/schemas/Listing"}}
                  missing: {type: array, items: {type: string}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/export:
    post:
      operationId: exportListings
      tags: [reads]
      summary: Stream every match, in rank order
      requestBody:
        content:
          application/json:
            schema: {$ref: "#/components/schemas/ExportRequest"}
      responses:
        "200":
          description: One object on each line. The export is whole only if the last has `done`.
          content:
            application/x-ndjson:
              schema: {type: string}
              x-line-schema: {$ref: "#/components/schemas/ExportLine"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/listings/{id}:
    parameters:
      - name: id
        in: path
        required: true
        description: A proxy may rewrite an id that has a slash, or is `.` or `..`. For those use `/v1/listings?id=`.
        schema: {type: string, minLength: 1}
    get:
      operationId: getListing
      tags: [reads]
      summary: Read one listing
      parameters:
        - $ref: "#/components/parameters/fields"
        - $ref: "#/components/parameters/token"
        - $ref: "#/components/parameters/at"
        - $ref: "#/components/parameters/fresh"
        - $ref: "#/components/parameters/wait_ms"
      responses:
        "200": {$ref: "#/components/responses/Found"}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: putListing
      tags: [writes]
      summary: Create a listing, or replace all of it
      description: Needs an `Idempotency-Key` or a `version`, and the id in the body or the query too.
      parameters:
        - $ref: "#/components/parameters/idAgain"
        - $ref: "#/components/parameters/idempotencyKey"
        - $ref: "#/components/parameters/deadline"
        - $ref: "#/components/parameters/version"
      requestBody: {$ref: "#/components/requestBodies/Fields"}
      responses:
        "200": {$ref: "#/components/responses/Written"}
        default: {$ref: "#/components/responses/Problem"}
    patch:
      operationId: patchListing
      tags: [writes]
      summary: Set some of a listing's fields, and remove those that are null
      description: Needs the id in the body or the query too.
      parameters:
        - $ref: "#/components/parameters/idAgain"
        - $ref: "#/components/parameters/idempotencyKey"
        - $ref: "#/components/parameters/deadline"
        - $ref: "#/components/parameters/version"
      requestBody: {$ref: "#/components/requestBodies/Fields"}
      responses:
        "200": {$ref: "#/components/responses/Written"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteListing
      tags: [writes]
      summary: Remove a listing
      description: Needs an `Idempotency-Key` or a `version`, and the id in the query too.
      parameters:
        - $ref: "#/components/parameters/idAgain"
        - $ref: "#/components/parameters/idempotencyKey"
        - $ref: "#/components/parameters/deadline"
        - $ref: "#/components/parameters/version"
      responses:
        "200": {$ref: "#/components/responses/Written"}
        default: {$ref: "#/components/responses/Problem"}

  # The same, with the id where no proxy rewrites its slashes and dots.
  /v1/listings:
    parameters:
      - {name: id, in: query, required: true, schema: {type: string, minLength: 1}}
    get:
      operationId: getListingByParameter
      tags: [reads]
      summary: Read one listing
      parameters:
        - $ref: "#/components/parameters/fields"
        - $ref: "#/components/parameters/token"
        - $ref: "#/components/parameters/at"
        - $ref: "#/components/parameters/fresh"
        - $ref: "#/components/parameters/wait_ms"
      responses:
        "200": {$ref: "#/components/responses/Found"}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: putListingByParameter
      tags: [writes]
      summary: Create a listing, or replace all of it
      description: Needs an `Idempotency-Key` or a `version`.
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
        - $ref: "#/components/parameters/deadline"
        - $ref: "#/components/parameters/version"
      requestBody: {$ref: "#/components/requestBodies/Fields"}
      responses:
        "200": {$ref: "#/components/responses/Written"}
        default: {$ref: "#/components/responses/Problem"}
    patch:
      operationId: patchListingByParameter
      tags: [writes]
      summary: Set some of a listing's fields, and remove those that are null
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
        - $ref: "#/components/parameters/deadline"
        - $ref: "#/components/parameters/version"
      requestBody: {$ref: "#/components/requestBodies/Fields"}
      responses:
        "200": {$ref: "#/components/responses/Written"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteListingByParameter
      tags: [writes]
      summary: Remove a listing
      description: Needs an `Idempotency-Key` or a `version`.
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
        - $ref: "#/components/parameters/deadline"
        - $ref: "#/components/parameters/version"
      responses:
        "200": {$ref: "#/components/responses/Written"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/writes:
    post:
      operationId: writeBatch
      tags: [writes]
      summary: Apply a batch, all at once or not at all
      parameters:
        - name: invalid
          in: query
          description: With `skip`, the valid lines are the batch, and `rejected` lists the others.
          schema: {type: string, enum: [refuse, skip], default: refuse}
        - name: dry_run
          in: query
          description: Say what the batch would do now, and change nothing. The idempotency key is ignored.
          schema: {type: boolean, default: false}
        - $ref: "#/components/parameters/idempotencyKey"
        - $ref: "#/components/parameters/deadline"
      requestBody:
        required: true
        description: One operation on each line; up to 10,000 and 32 MiB.
        content:
          application/x-ndjson:
            schema: {type: string}
            x-line-schema: {$ref: "#/components/schemas/Operation"}
      responses:
        "200": {$ref: "#/components/responses/Written"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/writes/settle:
    post:
      operationId: settle
      tags: [writes]
      summary: Get a key's final answer, and make sure that no later try is applied
      description: >-
        Returns the answer of the batch or the change that used the key within 10 minutes. If there is
        none, it commits the refusal `settled` under the key. Only 200, or a refusal with `remembered`, is final.
      parameters:
        - $ref: "#/components/parameters/requiredKey"
        - name: age_ms
          in: query
          description: The time since the key's first use.
          schema: {type: integer, format: int64, minimum: 0}
      responses:
        "200": {$ref: "#/components/responses/Written"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/offsets:
    post:
      operationId: raiseOffsets
      tags: [writes]
      summary: Raise and read how far a feed has written each of its logs
      description: >-
        The cluster keeps the highest offset of each log, with its `leader_epoch`, and answers with those of the
        logs that are named. An offset of 0 only reads. It keeps the 10,000 logs that were named last.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Offsets"}
      responses:
        "200":
          description: The offsets, which are durable.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Offsets"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/config:
    get:
      operationId: getConfig
      tags: [configuration]
      summary: Read a snapshot's configuration
      parameters:
        - $ref: "#/components/parameters/token"
        - $ref: "#/components/parameters/at"
        - $ref: "#/components/parameters/fresh"
        - $ref: "#/components/parameters/wait_ms"
      responses:
        "200":
          description: The configuration.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Config"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/config/synonyms:
    get:
      operationId: getSynonyms
      tags: [configuration]
      summary: Read a snapshot's synonyms
      parameters:
        - $ref: "#/components/parameters/token"
        - $ref: "#/components/parameters/at"
        - $ref: "#/components/parameters/fresh"
        - $ref: "#/components/parameters/wait_ms"
      responses:
        "200":
          description: The rules, and the seq that set them.
          content:
            application/json:
              schema:
                type: object
                required: [snapshot, token, since, synonyms]
                properties:
                  snapshot: {$ref: "#/components/schemas/Seq"}
                  token: {$ref: "#/components/schemas/Token"}
                  since: {$ref: "#/components/schemas/Seq"}
                  synonyms: {$ref: "#/components/schemas/Synonyms"}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: setSynonyms
      tags: [configuration]
      summary: Replace the synonyms, at one snapshot on every node
      description: Needs an `Idempotency-Key` or `if_since`.
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [synonyms]
              properties:
                synonyms: {$ref: "#/components/schemas/Synonyms"}
                if_since:
                  type: integer
                  format: int64
                  description: Refuse unless the rules in force were set by this seq.
                token:
                  type: string
                  description: The token of the read that gave `if_since`. A restored or founded cluster needs it.
      responses:
        "200": {$ref: "#/components/responses/Reconfigured"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/config/ranking:
    get:
      operationId: getRanking
      tags: [configuration]
      summary: Read a snapshot's presets, models and rules
      parameters:
        - $ref: "#/components/parameters/token"
        - $ref: "#/components/parameters/at"
        - $ref: "#/components/parameters/fresh"
        - $ref: "#/components/parameters/wait_ms"
      responses:
        "200":
          description: All of them, and the seq that last changed any.
          content:
            application/json:
              schema:
                allOf:
                  - $ref: "#/components/schemas/Ranking"
                  - type: object
                    required: [snapshot, token, since]
                    properties:
                      snapshot: {$ref: "#/components/schemas/Seq"}
                      token: {$ref: "#/components/schemas/Token"}
                      since: {$ref: "#/components/schemas/Seq"}
        default: {$ref: "#/components/responses/Problem"}
    patch:
      operationId: setRanking
      tags: [configuration]
      summary: Set or remove some presets, models and rules, at one snapshot on every node
      description: Needs an `Idempotency-Key` or `if_since`.
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/Ranking"
                - type: object
                  properties:
                    if_since: {type: integer, format: int64, description: Refuse unless this seq made the last change.}
                    token: {type: string, description: The token of the read that gave `if_since`. A restored or founded cluster needs it.}
      responses:
        "200": {$ref: "#/components/responses/Reconfigured"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/config/models:
    put:
      operationId: setModel
      tags: [configuration]
      summary: Store a tree model from its library's file
      description: Needs an `Idempotency-Key` or `if_since`, which is that of `/v1/config/ranking`.
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
        - {name: name, in: query, required: true, schema: {type: string}}
        - {name: if_since, in: query, schema: {type: integer, format: int64}}
        - {name: token, in: query, schema: {type: string}}
      requestBody:
        required: true
        content:
          text/plain:
            schema: {type: string, description: "What `save_model` wrote: LightGBM's text, or XGBoost's JSON."}
      responses:
        "200": {$ref: "#/components/responses/Reconfigured"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/config/limits:
    patch:
      operationId: setLimits
      tags: [configuration]
      summary: Change some of the cluster's limits
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Limits"}
      responses:
        "200": {$ref: "#/components/responses/Reconfigured"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/config/schema:
    patch:
      operationId: addFields
      tags: [configuration]
      summary: Begin to add fields, which come into force once every listing is indexed for them
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [fields]
              properties:
                fields: {$ref: "#/components/schemas/NewFields"}
      responses:
        "200": {$ref: "#/components/responses/Reconfigured"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/config/adding:
    delete:
      operationId: cancelFields
      tags: [configuration]
      summary: Give up the fields that are being added, and any re-index
      parameters:
        - $ref: "#/components/parameters/requiredKey"
      responses:
        "200": {$ref: "#/components/responses/Reconfigured"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/config/reindex:
    post:
      operationId: reindex
      tags: [configuration]
      summary: Begin to index every listing again, for changed fields or another analysis
      description: The change comes into force at one snapshot. It gets `unavailable` if the primary lacks the disk space.
      parameters:
        - $ref: "#/components/parameters/idempotencyKey"
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                fields: {$ref: "#/components/schemas/NewFields"}
                analysis: {type: integer, minimum: 1, maximum: 6, description: The newest by default.}
                index_by_field: {type: boolean}
                rank: {type: string, description: "It cannot change, but a whole schema file may be sent."}
      responses:
        "200": {$ref: "#/components/responses/Reconfigured"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: cancelReindex
      tags: [configuration]
      summary: Give up the re-index, and any fields that are being added
      parameters:
        - $ref: "#/components/parameters/requiredKey"
      responses:
        "200": {$ref: "#/components/responses/Reconfigured"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/config/codebooks:
    post:
      operationId: trainCodebook
      tags: [configuration]
      summary: Train a vector field's codebook now, and begin the re-index that puts it in force
      description: The cluster does this by itself as a field grows. The answer may take a minute.
      requestBody:
        content:
          application/json:
            schema: {type: object, required: [field], properties: {field: {type: string}}}
      responses:
        "200": {$ref: "#/components/responses/Reconfigured"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/status:
    get:
      operationId: getStatus
      tags: [operations]
      summary: Describe this node
      responses:
        "200":
          description: The node.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Status"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/storage:
    get:
      operationId: getStorage
      tags: [operations]
      summary: List this node's segments and pinned snapshots
      responses:
        "200":
          description: What the node holds.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Storage"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/cluster:
    get:
      operationId: getCluster
      tags: [operations]
      summary: Describe every node
      responses:
        "200":
          description: The cluster, as this node finds it.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Cluster"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/cluster/handover:
    post:
      operationId: handOver
      tags: [operations]
      summary: Have the primary pass its role to a standby
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                successor: {type: string, description: "A standby's name. One of a partition becomes its builder. Default: one of the primary's."}
      responses:
        "200": {$ref: "#/components/responses/Primary"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/cluster/remove:
    post:
      operationId: removeNode
      tags: [operations]
      summary: Stop listing a node, or another cluster, that has gone for good
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                name: {type: string, description: It must be neither running nor in the group.}
                cluster: {type: string, description: "In place of `name`: the `id` of one of `other_clusters` that does not answer."}
      responses:
        "200":
          description: It is no longer listed, unless it starts again.
          content:
            application/json:
              schema:
                type: object
                required: [removed]
                properties:
                  removed: {type: string}
        default: {$ref: "#/components/responses/Problem"}

  /v1/cluster/source:
    post:
      operationId: describeAsSource
      tags: [operations]
      summary: Give what `tessera init --follow` needs
      responses:
        "200":
          description: How a new follower reaches this cluster. Nothing has changed here.
          content:
            application/json:
              schema:
                type: object
                required: [id, cluster_id, partitions, peers]
                properties:
                  id: {type: string, description: "What its nodes know it by, which after a promotion is not its `cluster_id`."}
                  cluster_id: {type: string}
                  partitions: {type: integer}
                  peers: {type: array, items: {type: string}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/cluster/promote:
    post:
      operationId: promote
      tags: [operations]
      summary: Have this follower cluster take the writes over from its source
      description: Without `accept_data_loss` it loses nothing. After `unavailable`, which says what it waits for, repeat it.
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                accept_data_loss: {type: boolean, description: "If the source does not hand over within 5 s, go on without it, under a new `cluster_id`."}
                source_is_gone: {type: boolean, description: "With `accept_data_loss`: the source and its other followers will never run again, and so need not be deposed."}
                give_up: {type: string, description: "With `accept_data_loss`: the `heir` in `following`, whose writes are lost. Without it, a follower that knows of one is refused."}
      responses:
        "200":
          description: This cluster takes the writes.
          content:
            application/json:
              schema:
                type: object
                required: [promotions, cluster_id]
                properties:
                  promotions: {type: integer, format: int64, description: How many its history has had.}
                  cluster_id: {type: string}
                  forced:
                    type: object
                    description: Only if the last of them went without the source.
                    required: [last_shared_seq, behind_ms, source_deposed]
                    properties:
                      last_shared_seq: {type: integer, format: int64, description: The source's writes after it are lost.}
                      behind_ms: {type: [integer, "null"], format: int64, description: "It has all that was acknowledged up to so long before it took over, if this request saw that."}
                      source_deposed: {type: boolean, description: Whether the source and its other followers are known to take no more writes.}
                      undeposed: {type: array, items: {type: string}, description: The ids of those that have yet to say so.}
        default: {$ref: "#/components/responses/Problem"}

  /v1/cluster/recover:
    post:
      operationId: recover
      tags: [operations]
      summary: Choose a primary without the awaited nodes, giving up writes that only they hold
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [accept_data_loss]
              properties:
                accept_data_loss: {type: boolean, const: true}
                give_up:
                  type: array
                  items: {type: string}
                  description: Lost pieces, silent nodes and old machines to go on without, as a refusal names them.
                new_cluster: {type: boolean, description: "Go on under a new `cluster_id`, when the old group cannot be fenced."}
                nodes:
                  type: array
                  items: {type: string}
                  description: With `new_cluster`, the running nodes that join it with their data. At least two.
      responses:
        "200": {$ref: "#/components/responses/Primary"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/backup:
    post:
      operationId: startBackup
      tags: [backups]
      summary: Hold one snapshot's files on this node, to be read
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                best_effort: {type: boolean, description: "Take the best logs of the nodes that answer. They may lack acknowledged writes."}
      responses:
        "200":
          description: The files.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Backup"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/backup/read:
    post:
      operationId: readBackup
      tags: [backups]
      summary: Read part of a held file
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [id, file]
              properties:
                id: {type: string}
                file: {type: string}
                offset: {type: integer, format: int64, minimum: 0}
                length: {type: integer, minimum: 0, maximum: 4194304}
                digest: {type: boolean, description: Asks for the SHA-256 of the bytes in their place.}
      responses:
        "200":
          description: The bytes.
          content:
            application/octet-stream: {}
        default: {$ref: "#/components/responses/Problem"}

  /v1/backup/end:
    post:
      operationId: endBackup
      tags: [backups]
      summary: Let go of a backup's files
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [id]
              properties:
                id: {type: string}
      responses:
        "200":
          description: They are no longer held.
          content:
            application/json:
              schema: {type: object}
        default: {$ref: "#/components/responses/Problem"}

  /health/live:
    get:
      operationId: isLive
      tags: [operations]
      summary: Whether the process answers at all
      security: []
      responses:
        "200":
          description: It does.
          content:
            application/json:
              schema: {type: object, required: [live], properties: {live: {type: boolean}}}

  /health/ready:
    get:
      operationId: isReady
      tags: [operations]
      summary: Whether the node serves reads
      security: []
      responses:
        "200":
          description: It does.
          content:
            application/json:
              schema: {type: object, required: [ready], properties: {ready: {type: boolean}}}
        default: {$ref: "#/components/responses/Problem"}

  /:
    options:
      operationId: isReadyByOptions
      tags: [operations]
      summary: The same as /health/ready, which is what HAProxy asks by default
      security: []
      responses:
        "200":
          description: The node serves reads.
          content:
            application/json:
              schema: {type: object, required: [ready], properties: {ready: {type: boolean}}}
        default: {$ref: "#/components/responses/Problem"}

  /metrics:
    get:
      operationId: getMetrics
      tags: [operations]
      summary: The node's metrics
      responses:
        "200":
          description: In Prometheus's text format.
          content:
            text/plain:
              schema: {type: string}
        default: {$ref: "#/components/responses/Problem"}

  /openapi.yaml:
    get:
      operationId: getOpenApi
      tags: [operations]
      summary: This file
      security: []
      responses:
        "200":
          description: This file.
          content:
            application/yaml:
              schema: {type: string}

components:
  securitySchemes:
    apiKey:
      type: http
      scheme: bearer
      description: A key's role is search, export, write or admin, and includes those before it.

  parameters:
    token: {name: token, in: query, schema: {$ref: "#/components/schemas/Token"}}
    at: {name: at, in: query, schema: {$ref: "#/components/schemas/At"}}
    fresh: {name: fresh, in: query, schema: {$ref: "#/components/schemas/Fresh"}}
    wait_ms: {name: wait_ms, in: query, schema: {$ref: "#/components/schemas/WaitMillis"}}
    fields:
      name: fields
      in: query
      explode: false
      schema: {$ref: "#/components/schemas/FieldNames"}
    version:
      name: version
      in: query
      schema: {$ref: "#/components/schemas/Version"}
    deadline:
      name: Tessera-Deadline
      in: header
      description: >-
        When the client gives up, in milliseconds since 1970. Past it the request gets `unavailable`
        with `now_ms`. Changes of the configuration and of the primary take it too. The manual
        describes `Tessera-Clock-Deadline`, which does not depend on the caller's clock.
      schema: {type: integer, format: int64}
    idAgain: {name: id, in: query, description: The same id as in the path., schema: {type: string}}
    requiredKey:
      name: Idempotency-Key
      in: header
      required: true
      schema: {type: string, minLength: 1, maxLength: 256}
    idempotencyKey:
      name: Idempotency-Key
      in: header
      description: A repeat within 10 minutes applies nothing, and gets the first answer.
      schema: {type: string, minLength: 1, maxLength: 256}

  requestBodies:
    Fields:
      required: true
      content:
        application/json:
          schema:
            type: object
            description: A listing's fields. An `id` must agree with the URL's.
            additionalProperties: true

  responses:
    Suggestions:
      description: The completions, the commonest first.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Suggestions"}
    Found:
      description: The listing. An absent one gets 404, which names its snapshot too.
      content:
        application/json:
          schema:
            type: object
            required: [snapshot, token, listing]
            properties:
              snapshot: {$ref: "#/components/schemas/Seq"}
              token: {$ref: "#/components/schemas/Token"}
              listing: {$ref: "#/components/schemas/Listing"}
    Page:
      description: A page of hits.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Page"}
    Written:
      description: The batch is durable.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Written"}
    Reconfigured:
      description: The change is committed.
      content:
        application/json:
          schema:
            type: object
            required: [seq, token]
            properties:
              seq: {$ref: "#/components/schemas/Seq"}
              token: {$ref: "#/components/schemas/Token"}
    Primary:
      description: The new primary.
      content:
        application/json:
          schema:
            type: object
            required: [primary]
            properties:
              primary: {type: [string, "null"]}
              builder: {type: string, description: Only after a handover or a recovery within a partition.}
              cluster_id: {type: string, description: Only of a new cluster.}
    Problem:
      description: A refusal.
      headers:
        Retry-After:
          description: Seconds, if it is retryable. Another node may succeed at once.
          schema: {type: integer}
      content:
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem"}

  schemas:
    Seq:
      type: integer
      format: int64
      description: A batch's place in the commit order, and the snapshot that ends with it.
    Token:
      type: string
      description: Opaque. A read that carries it sees at least what it names, or is refused.
    At:
      description: >-
        Answer from exactly this snapshot: the `token` that an earlier read returned, or its `snapshot`.
        A cluster that was restored or founded from another takes the number only beside that token.
      oneOf:
        - {type: string}
        - {type: integer, format: int64, minimum: 0}
    Fresh:
      type: boolean
      description: See every write that was acknowledged before the read arrived.
    WaitMillis:
      type: integer
      minimum: 0
      maximum: 60000
      description: "How long `token`, `at` and `fresh` may wait before `too_stale`. Default: 250."
    FieldNames:
      type: array
      items: {type: string}
      description: Return only these fields, and `id`.

    Listing:
      type: object
      description: Any JSON object. The cluster's schema gives the types of its indexed fields.
      required: [id]
      properties:
        id: {type: string}
      additionalProperties: true
    Change:
      type: object
      description: A listing, or the fields that a patch sets. `FIELD.NAME` is one attribute of a field of attributes.
      required: [id]
      properties:
        id: {type: [string, integer]}
      additionalProperties: true
    Version:
      type: integer
      format: int64
      minimum: 0
      description: The operation changes only the fields in which this is greater than any before it.
    Origin:
      type: object
      description: For connectors, the record that a versioned operation on one id came from. Among equal versions, the later record wins. While the listing exists, it also wins against a write with no origin; otherwise such a put is `stale` and `missing`.
      required: [log, offset]
      properties:
        log: {type: integer, format: int64, minimum: 0, description: Names the Kafka partition or other log.}
        offset: {type: integer, format: int64, minimum: 0, description: Orders the records of one log.}
        time: {type: integer, format: int64, minimum: 0, description: Orders those of two.}
        checksum: {type: integer, format: int64, minimum: 0, description: "Unless it is 0, a later record with the same version and checksum is stale."}
        epoch: {type: integer, format: int64, minimum: 0, description: Names the set of logs that the connector had when it read the record.}
        read: {type: integer, format: int64, minimum: 0, description: When that was.}
        after:
          type: array
          maxItems: 16
          description: Pairs of an `epoch` and a `read`. Whatever its `time`, the record is later than all that was read in that epoch by then.
          items: {type: array, minItems: 2, maxItems: 2, items: {type: integer, format: int64, minimum: 0}}
        overrides: {type: boolean, description: "`offset` and `after` count before the version. A lower version whose origin lacks this is then refused."}
        ahead: {type: boolean, description: "The time is known to lie after the record's sending, so it is no sign that the log has gone back."}
        formerly: {type: integer, format: int64, minimum: 0, description: "Against a version with no origin, the record must also be newer by this one."}
    Operation:
      properties:
        version: {$ref: "#/components/schemas/Version"}
        if:
          $ref: "#/components/schemas/Conditions"
          description: Unless it holds for each of the operation's listings, the batch gets `precondition_failed`. Its member `$stored` maps members to the values that they must be stored with.
        hold:
          type: boolean
          const: true
          description: Beside a `patch` with a `version`, and no `if` or `add`. It changes nothing.
        or_equal: {type: boolean, const: true, description: "Beside a `version`. While the listing exists, an equal version counts as newer."}
        origin: {$ref: "#/components/schemas/Origin"}
        at_most: {type: integer, format: int64, minimum: 0, description: "Beside a filter. If that selects more listings, the batch gets 412."}
        forget: {type: boolean, const: true, description: "Beside a delete with no `version`, drops the listing's versions too."}
        misfits:
          type: array
          items: {type: string}
          description: Beside `put`, `patch` or `restore`, fields whose values are stored even if they do not fit, as an exported listing may have them. Such a value is not indexed. A `FIELD.NAME` here is a stored member of just that name, and not the attribute.
        add:
          type: object
          description: Beside `patch` or `patch_where`, amounts to add to decimals, integers and numbers. The line may not have a `version`.
          additionalProperties: {type: number}
      oneOf:
        - type: object
          description: An exported listing with its versions, merged field by field with what the cluster has.
          required: [restore, versions]
          properties:
            restore: {$ref: "#/components/schemas/Change"}
            versions: {$ref: "#/components/schemas/Versions"}
        - type: object
          description: With a `version`, a filter of exact values is remembered, and an older put that it selects is `stale`.
          required: [delete_where]
          properties:
            delete_where: {$ref: "#/components/schemas/Conditions"}
        - type: object
          description: An export's `deleted_filter`, beside its `version`. It is remembered, and deletes nothing.
          required: [restore_filter]
          properties:
            restore_filter: {$ref: "#/components/schemas/Conditions"}
        - type: object
          required: [patch_where]
          properties:
            patch_where: {$ref: "#/components/schemas/Conditions"}
            set: {type: object, description: The fields to set. A null removes one., additionalProperties: true}
        - {type: object, required: [put], properties: {put: {$ref: "#/components/schemas/Change"}}}
        - {type: object, required: [patch], properties: {patch: {$ref: "#/components/schemas/Change"}}}
        - type: object
          required: [delete]
          properties:
            delete: {type: object, required: [id], additionalProperties: false, properties: {id: {type: [string, integer]}}}
    Written:
      type: object
      required: [seq, token, missing]
      properties:
        dry_run: {type: boolean, const: true, description: "Nothing was applied, and `seq` and `token` are the newest write's."}
        seq: {$ref: "#/components/schemas/Seq"}
        token: {$ref: "#/components/schemas/Token"}
        missing:
          type: array
          items: {type: string}
          description: The ids that a patch or a delete did not find, in line order.
        stale:
          type: array
          items: {type: string}
          description: The ids of the operations that were newer in no field, in line order. Present if any had a version.
        matched:
          type: array
          items: {type: integer}
          description: How many listings each `delete_where` and `patch_where` selected, in line order. Present if there is one.
        spared:
          type: array
          items: {type: integer}
          description: >-
            For each of those lines, how many listings a search with its filter finds that it did not select,
            because they lack the words as they were typed. Present if a filter has `words` or `phrase`.
        rejected:
          type: array
          description: The invalid lines, in order. Present with `invalid=skip`.
          items:
            type: object
            required: [line, code, detail]
            properties:
              line: {type: integer, minimum: 1}
              code: {type: string, description: "`invalid_request` or `too_large`."}
              detail: {type: string}

    Value:
      type: [string, number, boolean]
      description: A keyword, an id, a number, a boolean or an RFC 3339 time.
    Range:
      type: object
      additionalProperties: false
      properties:
        gt: {$ref: "#/components/schemas/Value"}
        gte: {$ref: "#/components/schemas/Value"}
        lt: {$ref: "#/components/schemas/Value"}
        lte: {$ref: "#/components/schemas/Value"}
    Condition:
      oneOf:
        - $ref: "#/components/schemas/Value"
        - $ref: "#/components/schemas/Range"
    Conditions:
      type: object
      description: >-
        For each field, or `FIELD.NAME` of attributes, a condition, or a list of which any must
        hold. Operators nest up to 16 deep.
      properties:
        $and: {type: array, items: {$ref: "#/components/schemas/Conditions"}}
        $or: {type: array, items: {$ref: "#/components/schemas/Conditions"}}
        $not: {$ref: "#/components/schemas/Conditions"}
        $stored:
          type: object
          additionalProperties: true
          description: Only at the top of an `if`. Members and the values that they must be stored with.
      additionalProperties:
        oneOf:
          - $ref: "#/components/schemas/Condition"
          - {type: array, items: {$ref: "#/components/schemas/Condition"}}
          - type: object
            required: [all]
            properties:
              all: {type: array, items: {$ref: "#/components/schemas/Condition"}}
          - {type: object, required: [exists], properties: {exists: {type: boolean}}}
          - type: object
            required: [near]
            properties:
              near: {type: array, minItems: 2, maxItems: 2, items: {type: number}, description: Latitude and longitude.}
              km: {type: number, minimum: 0}
          - {type: object, required: [words], properties: {words: {type: string, maxLength: 200}}}
          - {type: object, required: [phrase], properties: {phrase: {type: string, maxLength: 200}}}
    Selection:
      type: object
      description: What a search and an export have in common.
      properties:
        q: {type: string, description: Words that must each be in some searched field.}
        in:
          type: array
          minItems: 1
          items: {type: string}
          description: >-
            `q` is matched, scored and highlighted as if only these fields were searched. Unless the schema
            has `index_by_field`, they must be just the headline fields.
        prefix: {type: boolean, description: The last word may be the start of a word.}
        typos: {type: boolean, description: Words may be slightly misspelt.}
        match:
          type: string
          enum: [all, most]
          description: >-
            With `most`, words are given up until ten listings have the rest. Filters apply after
            that, so they never add a match.
        synonyms: {type: boolean, description: "Use the cluster's synonyms. Default: true."}
        scope:
          $ref: "#/components/schemas/Conditions"
          description: The answer is what it would be if there were only the listings that pass this.
        filter: {$ref: "#/components/schemas/Conditions"}
        exclude: {$ref: "#/components/schemas/Conditions"}
        fields: {$ref: "#/components/schemas/FieldNames"}
        after: {type: string, description: A cursor from the same request. It holds its snapshot.}
    Terms:
      type: object
      description: Which snapshot answers.
      properties:
        token: {$ref: "#/components/schemas/Token"}
        at: {$ref: "#/components/schemas/At"}
        fresh: {$ref: "#/components/schemas/Fresh"}
        wait_ms: {$ref: "#/components/schemas/WaitMillis"}
    SearchRequest:
      allOf:
        - $ref: "#/components/schemas/Search"
        - $ref: "#/components/schemas/Terms"
    SuggestRequest:
      allOf:
        - $ref: "#/components/schemas/Terms"
        - type: object
          properties:
            q: {type: string, description: What has been typed so far.}
            in: {type: array, minItems: 1, items: {type: string}, description: As in a search.}
            typos: {type: boolean, description: "Default: true."}
            scope: {$ref: "#/components/schemas/Conditions"}
            filter: {$ref: "#/components/schemas/Conditions"}
            exclude: {$ref: "#/components/schemas/Conditions"}
            limit: {type: integer, minimum: 0, maximum: 20, description: "Default: 5."}
    Suggestions:
      type: object
      required: [snapshot, token, suggestions]
      properties:
        snapshot: {$ref: "#/components/schemas/Seq"}
        token: {$ref: "#/components/schemas/Token"}
        corrected: {type: string, description: "`q` with its typos mended, if it had any."}
        suggestions: {type: array, items: {type: string}}
    SearchesRequest:
      allOf:
        - $ref: "#/components/schemas/Terms"
        - type: object
          required: [searches]
          properties:
            searches: {type: array, maxItems: 32, items: {$ref: "#/components/schemas/Search"}}
    Ids:
      type: array
      items: {type: [string, integer]}
    GetsRequest:
      allOf:
        - $ref: "#/components/schemas/Terms"
        - type: object
          required: [ids]
          properties:
            ids: {$ref: "#/components/schemas/Ids", description: "Up to 1,000."}
            fields: {$ref: "#/components/schemas/FieldNames"}
    Search:
      allOf:
        - $ref: "#/components/schemas/Selection"
        - type: object
          properties:
            preset:
              type: string
              description: >-
                A stored preset's name, or `shopper`, which stands for `"match": "most", "typos": true, "sort": "relevance"`. A member that is given
                overrides it. `q` may then have `"a phrase"` and `-unwanted` words.
            sort:
              description: >-
                `best_match`, which is the default, `relevance`, `FIELD:asc` or `FIELD:desc`. In a list, each
                key orders the ties of those before it. `best_match` may only be last, and `relevance` alone.
              oneOf:
                - {type: string}
                - {type: array, minItems: 1, maxItems: 8, items: {type: string}}
            window:
              type: integer
              minimum: 1
              maximum: 1000
              description: "How many matches `relevance` scores. Default: 100, or 300 if any lacks a word."
            weights: {$ref: "#/components/schemas/Weights"}
            boosts: {type: array, maxItems: 32, items: {$ref: "#/components/schemas/Boost"}}
            candidates:
              type: array
              maxItems: 8
              description: Further matches that `relevance` scores. The limits may add up to 1,000.
              items: {$ref: "#/components/schemas/Candidates"}
            score:
              type: string
              maxLength: 4000
              description: A formula of a score's parts, numeric fields, `params` and stored models. The sort is then `relevance` by default.
            params:
              type: object
              description: What a formula calls `params.NAME`. A string is an RFC 3339 time.
              additionalProperties: {type: [number, boolean, string]}
            rules: {type: boolean, description: "Apply the stored rules. Default: true."}
            spread:
              type: object
              description: No more than `max` in each `per` hits share a value of `field` while others match, in the first `depth` places.
              required: [field, max]
              properties:
                field: {type: string}
                max: {type: integer, minimum: 1, maximum: 1000}
                per: {type: integer, minimum: 1, maximum: 1000, description: "Default: `limit`."}
                depth: {type: integer, minimum: 1, maximum: 1000, description: "Default: 200."}
            also:
              type: array
              maxItems: 1000
              description: Listings that match if they pass the filters, whatever their words are.
              items:
                type: object
                required: [id]
                properties:
                  id: {type: [string, integer]}
                  points: {type: integer, minimum: -1000, maximum: 1000}
            similar:
              type: object
              description: Compares a vector field with a `vector`, or with that of the listing with an `id`. The sort is then `relevance` by default.
              required: [field]
              properties:
                field: {type: string}
                vector: {type: [array, string], items: {type: number}, description: "Numbers, or base64 of little-endian floats or of signed bytes."}
                id: {type: [string, integer], description: "It must be in the scope, and is left out."}
                points: {type: integer, minimum: -1000, maximum: 1000, description: "What a cosine of 1 adds to a score. Default: 1,000."}
                limit: {type: integer, minimum: 0, maximum: 1000, description: "So many of the nearest that pass the filters match too, and under `distinct` the nearest of as many groups. Default: 100."}
                least: {type: number, minimum: -1, maximum: 1, description: The lowest cosine of those.}
                effort: {oneOf: [{type: integer, minimum: 1, maximum: 1000000}, {const: all}], description: How many entries are scanned to find them.}
            scores: {type: boolean, description: "With `relevance`, give each hit's score and its parts."}
            pinned:
              $ref: "#/components/schemas/Pins"
              description: Up to 100 listings that come first, or at their positions, if they pass the filters, whatever `q` is.
            highlight: {type: array, items: {type: string}, description: Searched fields in which to mark the words.}
            suggest: {type: integer, minimum: 0, maximum: 20, description: "Give `corrected`, and up to so many `suggestions`."}
            explain:
              $ref: "#/components/schemas/Ids"
              description: Up to 20 listings, of which to say why they do or do not match.
            distinct:
              type: string
              description: A field, other than text and `id`, of which no two hits share a value, over all pages.
            count_distinct: {type: boolean, description: "With `distinct`, give `distinct_total`."}
            members:
              type: integer
              minimum: 1
              maximum: 100
              description: With `distinct`, give up to so many matches of each hit's group. Times `limit`, at most 10,000.
            offset:
              type: integer
              minimum: 0
              maximum: 10000
              description: Hits to pass over. It has no effect beside `after`.
            limit: {type: integer, minimum: 0, maximum: 1000, description: "Default: 20."}
            newest: {type: boolean, description: Go on from `after` in the newest snapshot.}
            profile: {type: boolean, description: "Adds `profile` to the answer, unless the key has a scope, fields or origins."}
            count_up_to:
              description: "How many matches to count and facet. Default: 1,000."
              oneOf:
                - {type: integer, format: int64, minimum: 0}
                - {type: string, const: all}
            facets: {type: array, items: {$ref: "#/components/schemas/Facet"}}
            facet_limit: {type: integer, minimum: 0, maximum: 1000, description: "Default: 10."}
    Weight: {type: integer, minimum: 0, maximum: 1000}
    Weights:
      type: object
      description: What each part of a score is multiplied by.
      properties:
        words: {$ref: "#/components/schemas/Weight"}
        headline: {$ref: "#/components/schemas/Weight"}
        whole_word: {$ref: "#/components/schemas/Weight"}
        exact_form: {$ref: "#/components/schemas/Weight"}
        adjacent: {$ref: "#/components/schemas/Weight"}
        title_share: {$ref: "#/components/schemas/Weight"}
        rank: {$ref: "#/components/schemas/Weight"}
    Boost:
      type: object
      description: It has `filter` and `points`, or `field` and `values`, or is a ramp with `field`, `from`, `to` and `points`.
      properties:
        values:
          type: object
          description: Points by keyword. A listing gets the greatest of its own.
          additionalProperties: {type: integer, minimum: -1000, maximum: 1000}
        candidates: {type: integer, minimum: 1, maximum: 1000, description: So many of its own matches are scored even beyond the window.}
        field: {type: string}
        from: {$ref: "#/components/schemas/Value"}
        to: {$ref: "#/components/schemas/Value"}
        filter: {$ref: "#/components/schemas/Conditions"}
        points: {type: integer, minimum: -1000, maximum: 1000}
    Position: {type: integer, minimum: 1, maximum: 1000, description: "Among the hits of all pages, from 1."}
    Pins:
      type: array
      maxItems: 100
      items:
        oneOf:
          - {type: [string, integer]}
          - type: object
            required: [id]
            properties:
              id: {type: [string, integer]}
              position: {$ref: "#/components/schemas/Position"}
    Candidates:
      type: object
      properties:
        sort: {oneOf: [{type: string}, {type: array, items: {type: string}}]}
        filter: {$ref: "#/components/schemas/Conditions"}
        limit: {type: integer, minimum: 1, maximum: 1000, description: "Matches, or groups under `distinct`. Default: 100, or with positions enough to fill them."}
        positions:
          type: array
          minItems: 1
          maxItems: 50
          description: Its first matches take these, and it adds none to the window.
          items: {$ref: "#/components/schemas/Position"}
    Ranking:
      type: object
      description: Each is by its name. In a change, null removes one.
      properties:
        presets:
          type: object
          additionalProperties: {oneOf: [{$ref: "#/components/schemas/Search"}, {type: "null"}]}
        models:
          type: object
          additionalProperties:
            type: [object, "null"]
            required: [features, base, trees]
            properties:
              features: {type: integer, minimum: 1, maximum: 200}
              base: {type: number}
              trees:
                type: array
                description: >-
                  A tree lists each split before its left subtree and then its right. A leaf is a number. A split is a
                  feature's index, the greatest value that goes left, and whether a missing one does.
                items: {type: array, items: {type: [number, array], items: {type: [number, boolean]}}}
        rules:
          type: object
          additionalProperties:
            type: [object, "null"]
            properties:
              q: {type: [string, array], items: {type: string}, description: It applies to a search for just these words.}
              contains: {type: [string, array], items: {type: string}, description: It applies to a search that has this phrase.}
              pinned: {$ref: "#/components/schemas/Pins"}
              filter: {$ref: "#/components/schemas/Conditions"}
              boosts: {type: array, items: {$ref: "#/components/schemas/Boost"}}
              candidates: {type: array, items: {$ref: "#/components/schemas/Candidates"}}
    Score:
      type: [object, "null"]
      description: Null for a hit that is pinned or beyond the window. The parts are from 0 to 1.
      required: [score, words, headline, whole_word, exact_form, adjacent, title_share, rank, boosts]
      properties:
        score: {type: number, description: "What the formula gives, or without one `relevance`."}
        relevance: {type: number, description: "With a formula: each part times its weight, and `boosts`."}
        words: {type: number}
        headline: {type: number}
        whole_word: {type: number}
        exact_form: {type: number}
        adjacent: {type: number}
        title_share: {type: number}
        rank: {type: number}
        similar: {type: number, description: "With `similar`, the cosine. It counts times that member's `points`."}
        boosts: {type: number}
    Highlight:
      type: object
      description: For each field asked for, its values as escaped HTML, with the words in `<mark>`.
      additionalProperties: {type: array, items: {type: string}}
    Explanation:
      type: object
      required: [id, exists, matches]
      properties:
        id: {type: string}
        exists: {type: boolean}
        matches: {type: boolean}
        missing_words: {type: array, items: {type: string}}
        failed_filters: {type: array, items: {type: string}, description: "The entries of `filter` that do not hold, and `$rules.NAME` for each such filter of a rule."}
        excluded_by: {type: array, items: {type: string}, description: The entries of `exclude` that hold.}
    Facet:
      oneOf:
        - {type: string, description: "A keyword field, a boolean, or attributes: `FIELD` for names, `FIELD.NAME` for values."}
        - type: object
          required: [field]
          properties:
            field: {type: string}
            ranges:
              type: array
              maxItems: 100
              items: {$ref: "#/components/schemas/Condition"}
              description: The ranges or values to count in a numeric or time field.
            buckets:
              type: integer
              minimum: 4
              maximum: 100
              description: For a decimal or an integer, up to so many round ranges from its least value to its greatest.
            prefix: {type: string, description: List only the keywords that start so.}
            depth: {type: integer, minimum: 1, maximum: 100, description: List only the paths of at most so many levels past `prefix`.}
            separator: {type: string, minLength: 1, maxLength: 200, description: "What parts the levels of a path. Default: `/`."}
            q: {type: string, maxLength: 200, description: "List only the keywords in which each of these words starts a word, whatever the case and accents."}
            limit: {type: integer, minimum: 0, maximum: 1000, description: "Default: `facet_limit`."}
            distinct: {type: boolean, description: Count the search's `distinct` values in place of listings.}
            ignore_own_filter:
              type: boolean
              description: Count as if `filter` did not name this field.
    Page:
      allOf:
        - type: object
          required: [snapshot, token]
          properties:
            snapshot: {$ref: "#/components/schemas/Seq"}
            token: {$ref: "#/components/schemas/Token"}
        - $ref: "#/components/schemas/Result"
    Result:
      type: object
      required: [hits, total]
      properties:
        hits: {type: array, items: {$ref: "#/components/schemas/Listing"}}
        scores: {type: array, description: One for each hit., items: {$ref: "#/components/schemas/Score"}}
        highlights: {type: array, description: One for each hit., items: {$ref: "#/components/schemas/Highlight"}}
        explanations: {type: array, items: {$ref: "#/components/schemas/Explanation"}}
        total: {$ref: "#/components/schemas/Total"}
        distinct_total:
          $ref: "#/components/schemas/Total"
          description: The hits of all pages, up to `count_up_to` and at most 1,000,000.
        members:
          type: array
          description: For each hit, the first matches that share its `distinct` value.
          items: {type: array, items: {$ref: "#/components/schemas/Listing"}}
        corrected: {type: string, description: "With `suggest`, `q` with its typos mended, if it had any."}
        suggestions: {type: array, items: {type: string}, description: What the hits complete `q` to.}
        fallback:
          type: boolean
          description: "With `match: most`, whether any match lacks a word."
        facets:
          type: object
          additionalProperties: {type: array, items: {$ref: "#/components/schemas/Bucket"}}
        facet_totals:
          type: object
          description: >-
            The matches that each facet was counted over. If they are not exact, they were only the
            first in rank order, so its counts may be too low and values may be missing. They are never exact
            if `similar` has a `limit`.
          additionalProperties: {$ref: "#/components/schemas/Total"}
        next: {type: string, description: The next page's `after`. Present just when this is full.}
        profile:
          type: object
          description: Where the search's time went, summed over the partitions. The names may change between releases.
          required: [micros, counts]
          properties:
            micros: {type: object, additionalProperties: {type: integer, format: int64}}
            counts: {type: object, additionalProperties: {type: integer, format: int64}}
    Total:
      type: object
      required: [value, exact]
      properties:
        value: {type: integer, format: int64}
        exact: {type: boolean, description: "If false, there are more."}
    Bucket:
      type: object
      required: [value, count]
      properties:
        value: {$ref: "#/components/schemas/Condition"}
        count: {type: integer, format: int64}
    ExportRequest:
      allOf:
        - $ref: "#/components/schemas/Terms"
        - $ref: "#/components/schemas/Selection"
        - type: object
          properties:
            part:
              type: array
              items: {type: integer}
              minItems: 2
              maxItems: 2
              description: "`[i, n]`: only the i-th of n disjoint slices, from 0."
            versions: {type: boolean, description: A listing that has versions comes with them.}
            deleted:
              type: boolean
              description: The part's remembered deletes follow the listings, whatever `q` and the filters say.
            misfits:
              type: string
              description: Only the listings whose value for this added field does not fit its type, and so is not indexed.
            since:
              type: string
              description: >-
                The `token` of an earlier export with the same `filter`, `exclude`, `scope` and `fields`. Only the listings that were changed or deleted after it come, in the order of their ids.
                It gets 410 unless all those changes are known, and cannot go with `q`, `versions`, `deleted` or `misfits`.
    Versions:
      type: object
      properties:
        deleted: {type: boolean, const: true, description: The listing is deleted and has only its id.}
        early: {type: boolean, const: true, description: "Beside `deleted`: there was no delete, only patches that wait for a put."}
        whole: {type: integer, format: int64, description: The version of the last put or delete.}
        fields:
          type: object
          description: The versions of the fields that newer patches have set or removed.
          additionalProperties: {type: integer, format: int64}
        origin: {type: string, description: The record that brought `whole`.}
        origins:
          type: object
          description: The records that brought `fields`.
          additionalProperties: {type: string}
        held:
          type: object
          description: >-
            Those fields' values, while the listing is deleted. One for a stored member that is named like an
            attribute may be wrapped, as `{"$stored": VALUE}`.
          additionalProperties: true
    ExportLine:
      oneOf:
        - type: object
          required: [snapshot, token]
          properties:
            snapshot: {$ref: "#/components/schemas/Seq"}
            token: {$ref: "#/components/schemas/Token"}
            version_floor: {type: integer, format: int64, description: 'With `deleted`, the version floor if it is above 0.'}
        - type: object
          required: [listing]
          properties:
            listing: {$ref: "#/components/schemas/Listing"}
            versions: {$ref: "#/components/schemas/Versions"}
        - type: object
          required: [deleted]
          properties:
            deleted: {type: string, description: 'With `since`, the id of a changed listing that is absent, or does not pass the filters.'}
        - type: object
          required: [cursor]
          properties:
            cursor: {type: string}
            deleted_filter: {$ref: "#/components/schemas/Conditions"}
            version: {type: integer, format: int64, description: "With `deleted`, that of the `delete_where` whose filter is remembered as `deleted_filter`."}
            early:
              type: object
              description: With `deleted`, an absent listing whose patches wait for its put. The cursor follows it.
              required: [listing, versions]
              properties:
                listing: {$ref: "#/components/schemas/Listing"}
                versions: {$ref: "#/components/schemas/Versions"}
        - type: object
          required: [done, count]
          properties:
            done: {type: boolean, const: true}
            count: {type: integer, format: int64}
        - {type: object, required: [error], properties: {error: {$ref: "#/components/schemas/Problem"}}}

    Problem:
      type: object
      required: [status, code, detail, retryable]
      properties:
        status: {type: integer}
        code:
          type: string
          enum:
            - invalid_request
            - unauthorized
            - forbidden
            - not_found
            - snapshot_expired
            - write_lost
            - precondition_failed
            - too_large
            - wrong_cluster
            - key_reused
            - settled
            - overloaded
            - internal_error
            - too_stale
            - lagging
            - unavailable
            - outcome_unknown
        detail: {type: string}
        retryable: {type: boolean}
        now_ms: {type: integer, format: int64, description: "The node's clock, if the deadline had passed."}
        remembered:
          type: boolean
          description: This refusal is the answer to every try under the write's Idempotency-Key.
        never_applied:
          type: boolean
          description: From `settle`. False unless `age_ms` shows that no applied try can have been forgotten.
        keys_kept_ms:
          type: integer
          description: From `settle`, after a recovery or restore. Older tries may have been forgotten.
        snapshot: {$ref: "#/components/schemas/Seq"}
        token: {$ref: "#/components/schemas/Token"}

    Limits:
      type: object
      properties:
        max_lag_ms: {type: integer, format: int64}
        pin_lease_ms: {type: integer, format: int64}
        max_pin_age_ms: {type: integer, format: int64}
        max_pinned_bytes: {type: integer, format: int64, description: 0 is half of the space that live data and the headroom leave free.}
        keep_deletes_ms: {type: integer, format: int64, description: 'How far the version floor stays behind the clock, if `version_unit` is not `none`.'}
        keep_changes_bytes: {type: integer, format: int64, description: 'How much each partition keeps of the ids of changed listings: 0, or from 1 MiB to 16 GiB.'}
        version_floor:
          type: integer
          format: int64
          minimum: 0
          description: It only rises. An absent listing whose versions are all below it is forgotten. An operation below it gets `precondition_failed`, unless the version of its listing's last put or delete is known.
        version_unit: {type: string, enum: [none, s, ms, us, ns], description: 'What versions count since 1970, if they are times.'}
        force: {type: boolean, writeOnly: true, description: Takes a `version_floor` that looks mistyped.}
    Field:
      type: object
      required: [type]
      properties:
        type: {type: string, enum: [id, text, keyword, decimal, integer, time, number, boolean, attributes, point, vector]}
        searched: {type: boolean}
        headline: {type: boolean}
        places: {type: integer, minimum: 0, maximum: 18}
        dimensions: {type: integer, minimum: 2, maximum: 4096}
        language: {$ref: "#/components/schemas/Language"}
    Language:
      type: string
      description: A synonym rule that names one applies only in the fields that do.
      enum: [ar, bg, bn, ca, ckb, cs, da, de, el, en, es, et, eu, fa, fi, fr, ga, gl, hi, hu, hy, id, it, ja, ko, lt, lv, ne, nl, "no", pl, pt, pt-br, ro, ru, sr, sv, ta, te, th, tr, uk, zh]
    Schema:
      type: object
      required: [fields, rank]
      properties:
        fields: {type: object, additionalProperties: {$ref: "#/components/schemas/Field"}}
        rank: {type: string}
        analysis: {type: integer, description: "The version of the rules for text. An answer leaves it out if it is 1, though in a file that means the newest."}
        index_by_field: {type: boolean, description: Whether `in` may name any searched fields. It is the default if fields name two languages or more.}
    Offsets:
      type: object
      required: [offsets]
      properties:
        offsets:
          type: array
          maxItems: 10000
          items:
            type: object
            required: [log, offset, leader_epoch]
            properties:
              log: {type: integer, format: int64, minimum: 0, description: The feed's name for one of its logs.}
              offset: {type: integer, format: int64, minimum: 0, description: No record from this one on has been written.}
              leader_epoch: {type: integer, format: int64, minimum: 0, description: The earlier records came from this leader of that log or one before it.}

    Config:
      type: object
      required: [snapshot, token, limits, schema, schema_since, adding]
      properties:
        snapshot: {$ref: "#/components/schemas/Seq"}
        token: {$ref: "#/components/schemas/Token"}
        limits: {$ref: "#/components/schemas/Limits"}
        pending_limits:
          type: [object, "null"]
          description: A lower lag limit, until the one in force has passed and it binds every replica.
          required: [max_lag_ms]
          properties:
            max_lag_ms: {type: integer, format: int64}
        schema: {$ref: "#/components/schemas/Schema"}
        schema_since: {$ref: "#/components/schemas/Seq"}
        has_versions: {type: boolean, description: Whether any listing or remembered delete has a version or the version floor is above 0.}
        adding:
          type: [object, "null"]
          description: The fields that are being added, if any.
          required: [fields, listings_left]
          properties:
            fields: {$ref: "#/components/schemas/NewFields"}
            listings_left: {type: integer, format: int64}
        reindex:
          type: [object, "null"]
          description: The schema for which the listings are being indexed, if any.
          required: [schema, listings, listings_left]
          properties:
            schema: {$ref: "#/components/schemas/Schema"}
            listings: {type: integer, format: int64}
            listings_left: {type: integer, format: int64}
    Synonyms:
      type: array
      items:
        oneOf:
          - type: object
            description: Each phrase finds the others.
            required: [words]
            properties:
              words: {type: array, minItems: 2, items: {type: string}}
              language: {$ref: "#/components/schemas/Language"}
          - type: object
            description: Each of `from` also finds each of `to`.
            required: [from, to]
            properties:
              from: {$ref: "#/components/schemas/Phrases"}
              to: {$ref: "#/components/schemas/Phrases"}
              language: {$ref: "#/components/schemas/Language"}
    Phrases:
      oneOf:
        - {type: string}
        - {type: array, minItems: 1, items: {type: string}}
    NewFields:
      type: object
      description: Definitions by name, as in a schema's `fields`.
      additionalProperties: {type: object, additionalProperties: true}

    Role: {type: string, enum: [primary, builder, standby, replica]}
    Partition: {type: [integer, "null"], description: "From 0. Null for the primary's group of a partitioned cluster, which holds no listings."}
    Lag:
      type: [integer, "null"]
      format: int64
      description: The most that a node may be behind, in ms. Null until it has first caught up.
    Formats:
      type: [object, "null"]
      description: Versions of the formats in which nodes talk and store.
      additionalProperties: {type: integer}
    Status:
      type: object
      required: [name, role, epoch, serving, snapshot, oldest_snapshot, lag_ms, listings, segments,
                 merges, disk_bytes, pinned_bytes, free_disk_bytes, short_of_disk, version_bytes, version_floor]
      properties:
        cluster_id: {type: [string, "null"], description: "Null until the node has joined a cluster."}
        name: {type: string}
        role: {$ref: "#/components/schemas/Role"}
        partition: {$ref: "#/components/schemas/Partition"}
        epoch: {type: integer, format: int64}
        serving: {type: boolean}
        snapshot: {$ref: "#/components/schemas/Seq"}
        oldest_snapshot: {$ref: "#/components/schemas/Seq"}
        lag_ms: {$ref: "#/components/schemas/Lag"}
        listings: {type: integer, format: int64}
        segments: {type: integer}
        merges: {type: integer, format: int64}
        disk_bytes: {type: integer, format: int64}
        pinned_bytes: {type: integer, format: int64}
        free_disk_bytes: {type: integer, format: int64}
        version_bytes: {type: integer, format: int64, description: What versions and remembered deletes take of the disk.}
        version_floor: {type: integer, format: int64}
        partitions: {type: integer, description: How many the cluster has. The other figures are of this node and its group.}
        short_of_disk: {type: boolean, description: 'As the primary, it would take only deletes.'}
        following: {$ref: "#/components/schemas/Following"}
        other_clusters: {$ref: "#/components/schemas/OtherClusters"}
    OtherClusters:
      type: array
      description: The followers, the source and its other followers, if there are any. While one does not answer, `settle` cannot say `never_applied`.
      items:
        type: object
        required: [id, answers, peers]
        properties:
          id: {type: string, description: What its nodes know it by.}
          answers: {type: boolean}
          peers: {type: array, items: {type: string}}
    Following:
      type: object
      description: Only in a follower cluster, as the node that answers sees it.
      required: [copying, source_primary, lag_ms]
      properties:
        copying: {type: boolean, description: Whether it has yet to finish its first copy.}
        source_primary: {type: [string, "null"], description: "The HTTP address of the source's primary, or null if that does not answer."}
        heir: {type: string, description: "Only if the source has handed over to another of its followers: that one's `id`."}
        deposed_after_seq: {type: integer, format: int64, description: "Only if a follower has taken this cluster's place by force: the last seq that the two share."}
        lag_ms: {$ref: "#/components/schemas/Lag"}
    Cluster:
      type: object
      required: [epoch, primary, can_fail_over, waiting_for, nodes]
      properties:
        cluster_id: {type: [string, "null"], description: "Null until the node has joined a cluster."}
        epoch: {type: integer, format: int64}
        primary: {type: [string, "null"]}
        listings: {type: [integer, "null"], format: int64, description: "In all partitions, or null if one has not said."}
        following: {$ref: "#/components/schemas/Following"}
        other_clusters: {$ref: "#/components/schemas/OtherClusters"}
        partitions: {type: integer}
        groups:
          type: array
          items:
            type: object
            properties:
              partition: {$ref: "#/components/schemas/Partition"}
              leader: {type: [string, "null"], description: "The primary, or a partition's builder."}
              epoch: {type: integer, format: int64}
              listings: {type: [integer, "null"], format: int64}
        can_fail_over: {type: boolean}
        can_lose_nodes: {type: integer, description: "How many nodes could be lost at once, with writes going on."}
        can_lose_zone: {type: boolean, description: "Whether all the nodes of any one zone could."}
        cannot_fail_over_because: {type: [string, "null"], description: "In words, and null while it can."}
        coordinators:
          type: array
          items:
            type: object
            required: [address, up]
            properties:
              address: {type: string, description: "HOST:PORT"}
              up: {type: boolean, description: "Whether it answers, and is part of a quorum."}
        waiting_for:
          type: array
          items: {type: string}
          description: The nodes without which no primary can be chosen, or `tessera recover --new-cluster` once the coordinators have lost their record.
        formats: {$ref: "#/components/schemas/Formats"}
        nodes:
          type: array
          items:
            type: object
            required: [name, role, http, serving]
            properties:
              name: {type: string}
              role: {$ref: "#/components/schemas/Role"}
              partition: {$ref: "#/components/schemas/Partition"}
              http: {type: string, description: "HOST:PORT"}
              serving: {type: boolean}
              lag_ms: {$ref: "#/components/schemas/Lag"}
              ready: {type: boolean, description: "Whether shoppers should be sent to it, as /health/ready says."}
              parent: {type: [string, "null"], description: The node from which it takes the log.}
              trouble: {type: [string, "null"], description: "Why it stands aside or is not ready, or that it does not answer, is stopping or is short of disk."}
              missing: {type: boolean, description: It did not answer. It stays listed until it is removed.}
              last_heard_ms:
                type: [integer, "null"]
                format: int64
                description: 0 if it answered; else how long ago the coordinators last heard from it, if that is known.
              reads:
                type: [object, "null"]
                properties:
                  oldest: {$ref: "#/components/schemas/Formats"}
                  newest: {$ref: "#/components/schemas/Formats"}
    Storage:
      type: object
      required: [index_memory_bytes, segments, pins]
      properties:
        index_memory_bytes: {type: integer, format: int64}
        index_memory_limit_bytes: {type: integer, format: int64}
        index_memory_use_bytes:
          type: object
          description: What takes that limit, by use.
          additionalProperties: {type: integer, format: int64}
        segments:
          type: array
          items:
            type: object
            properties:
              name: {type: string}
              listings: {type: integer}
              deleted: {type: integer}
              bytes: {type: integer, format: int64}
              loaded: {type: boolean}
              merging: {type: boolean}
        pins:
          type: array
          items:
            type: object
            properties:
              snapshot: {$ref: "#/components/schemas/Seq"}
              age_ms: {type: integer, format: int64}
              bytes: {type: integer, format: int64}
              readers: {type: integer}
    Backup:
      type: object
      required: [id, snapshot, token, listings, epoch, position, files]
      properties:
        id: {type: string}
        snapshot: {$ref: "#/components/schemas/Seq"}
        token: {$ref: "#/components/schemas/Token"}
        listings: {type: integer, format: int64}
        digests: {type: boolean, description: "The node takes `digest`."}
        log_format: {type: integer, description: The format of the log that the files are from.}
        best_effort: {type: boolean}
        first_torn_seq: {type: integer, format: int64, description: "With `best_effort`: some partition lacks the batches from this seq on. It is 0 if none does."}
        silent:
          type: array
          description: "With `best_effort`: the nodes that did not answer, if the coordinators did not either. A running node with a better log may then be unknown."
          items: {type: string}
        log_ends:
          type: array
          description: "With `best_effort`: where the best log of each group ends."
          items:
            type: object
            required: [epoch, position]
            properties:
              epoch: {type: integer, format: int64}
              position: {type: integer, format: int64}
        ancestors:
          type: array
          description: The clusters that this one was restored or founded from, and the last seq that each passed on.
          items:
            type: object
            required: [cluster_id, last_seq]
            properties:
              cluster_id: {type: string}
              last_seq: {$ref: "#/components/schemas/Seq"}
        epochs:
          type: array
          description: A seq belongs to the last of these that begins no later.
          items:
            type: object
            required: [epoch, first_seq]
            properties:
              epoch: {type: integer, format: int64}
              first_seq: {$ref: "#/components/schemas/Seq"}
        given_up:
          type: array
          description: The seqs whose writes a recovery has given up, wholly or in part.
          items:
            type: object
            required: [first_seq, last_seq]
            properties:
              first_seq: {$ref: "#/components/schemas/Seq"}
              last_seq: {$ref: "#/components/schemas/Seq"}
        epoch: {type: integer, format: int64}
        position: {type: integer, format: int64}
        files:
          type: array
          items:
            type: object
            required: [name, bytes, crc32c]
            properties:
              name: {type: string}
              bytes: {type: integer, format: int64}
              crc32c: {type: integer}
