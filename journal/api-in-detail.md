# Using a replica, in detail

These passages were shortened or left out when [the manual's page](../docs/api.md) was rewritten for release 0.5.0. They keep its thresholds and rare cases.

## Records

The answer to a write is its **tag**, which names that write throughout the fleet. A tag has the form `writer:clock:tick`: the replica's name, an id for its current run, and a sequence number.
A record that you read has the tag of its newest write, that write's time in `written_at_millis`, and its [user](../docs/users.md) in `written_by`. The time comes from the writer's wall clock, moved forward if necessary to follow the writes that it had seen.

## When two replicas write the same record

The API lists a conflict even if both writers chose the same value. The status page and the commands hide such conflicts. Exports, digests and ETags leave out `winners` and the times.

A new value replaces only the value in `body`, so a conflict stays until somebody resolves it or removes the field. Until every member is upgraded, [one limit](../docs/known-issues.md) applies to writes without a condition. Find conflicts with `GET /v1/conflicts`, read the record, and write your choice, naming the tags that you reject:

### Keeping both clients' values

A put, patch, delete or upload then removes only those writes' values, in the fields that it touches. A batch line takes `"replaces":[…]`, and an empty list removes nothing. A tag that the replica has not received removes nothing either, so that value becomes a conflict when it arrives.
If one replica has added to a counter several times, and the client saw only some of those increments, the sum may be uncertain. It is then shown with all of that replica's increments, and as a conflict with none.

## How fresh is an answer?

| state | means |
|---|---|
| `current` | The replica has caught up with the depots. A depot stays `current` while a train uploads. In a fleet of ten depots or more, it does not wait for a [straggler](../docs/protocol.md#large-fleets), which is a depot so slow that it counts as cut off. A depot's status names its `stragglers`. |
| `offline` | It has no link to a depot, or its depot is cut off from the other depots. A depot is also `offline` if it reaches only restoring depots while another is out of reach. A replica that has always been alone is not `offline`. |
| `restoring` | Its disk was empty, old or damaged, and it [refuses most reads](../docs/api.md#while-a-replica-is-restoring) until it has caught up and finished any [roll call](../docs/runbook.md#replacing-a-depot). |

## While a replica is restoring

A restoring replica may lack any record, so an empty list or a 404 could be wrong. It answers 503 to reads by id, lists, queries, exports, backups and conditional writes, and it ends live queries. Plain writes, the change feed, the status and the metrics still work.
You can also read back the last 10,000 records that were put there since restoring began, if they show no older values.
That does not apply after damage. A write is then saved, but each replica hides it until that replica holds [all that the damaged one had shown](../docs/disk-faults.md#the-refill).

With `?allow_partial=true`, the replica answers from what it holds, though never with 404. Tell your user that the answer is incomplete. `If-None-Match: *` then also succeeds for a record that has merely not arrived yet. After damage, a conditional write gets 503 even so.
The option is `allowingPartial()` in Java, `allowPartial` in TypeScript and `--allow-partial` in the shell.

## Errors, retries and tokens

A write may have been saved if it gets no answer, a 500, or an answer without `Tideline-State`, which comes from a proxy. A plain retry is a second write, and could replace a newer value.
To retry safely, send the same `Idempotency-Key` header with the same writes. The order and spacing of their JSON do not matter, but a number must be written the same way. The replica then returns the first request's tags, or their new ones if `accept-loss` has reissued them, and saves nothing more. Other writes under the same key count as a new request. The replica keeps about 10,000 keys, even across a crash, which costs each such write a second fsync.
Retry at the same replica, and within 15 minutes of the first attempt, unless you send [a mark](../docs/tablets.md#other-clients-with-a-queue).
A refusal says in `Tideline-Keys-Kept-Millis` how far back those keys reach, or 0 if this key's first request may have been saved. Both clients then throw `NoAnswer`.

A replica that was started with `--tokens` needs `Authorization: Bearer TOKEN`. A proxy must pass the path on without decoding it. In nginx, give `proxy_pass` no path, and set `proxy_http_version 1.1` and `client_max_body_size 16m`.
A proxy may give a proper end to an export that was cut short. Both clients detect that by sending `Accept: application/x-ndjson; end=empty-line`, for which the export ends with an empty line. An `ETag` to which a proxy has added its coding, such as `-gzip`, still matches.

### Retries on a new disk

A replica's backups carry its keys, and its peers keep copies. But a disk that is new or restored can never be sure that it has them all back, so for a time it refuses a key that it does not know. It does so while it is `restoring`, and then until the replica has run for 15 minutes on end. A disk that turns out to be the first of its name stops as soon as it has left `restoring`. A disk that cannot read all its keys at a start also refuses them for 15 minutes.

A write without a key is never refused in this way. Nor is one with `allow_partial=true` and no `Tideline-Disk-Id`, which may therefore be saved twice. Tideline's clients send that header with every retry.

The clients take a key for new unless their own process has sent it. If your keys outlive the process, for example in a queue, also give the time at which each was made: `withIdempotencyKey(key, created)` in Java, or `keyCreated` in TypeScript.

## From Java

`bin/tideline example` runs [a longer example](../lab/src/main/java/tideline/lab/example/CrewInTunnel.java) against two real replicas.

A record that does not fit your class throws `MistypedRecordException`, which names the record and the field. `skippingMistyped` gives a view whose queries report such records and go on.
Any field can be missing, so use `Integer` in place of `int`. A missing `int` is an error, unless your class gives that field an initial value other than 0.
A call throws `NoAnswer` if it gets no connection in 5 s, or if the replica then neither takes nor sends a byte for a minute, on top of any wait that you asked for. Queries and lists of conflicts get 30 minutes. A feed or a live query ends after three missed keep-alives.
To retry a write safely, make both attempts through a view of the client with the same key, as in `train.withIdempotencyKey(key).records(…).put(…)`.

## From the shell

`tideline get`, `put`, `patch`, `update`, `delete`, `scan`, `query`, `index`, `rules`, `history`, `conflicts`, `import`, `export`, `fleet` and `status` take `--url`, `--token` and `--ca`, or read them from the replica's own `--config` file.
The variables `TIDELINE_URL`, `TIDELINE_TOKEN`, `TIDELINE_CA` and `TIDELINE_CONFIG` do the same. `--json` prints JSON. Put `--` before an id that starts with `-`.

| exit code | means |
|---|---|
| 0 | Done. |
| 1 | The replica refused. |
| 2 | The arguments are wrong. |
| 3 | There is no such record. |
| 4 | A wait timed out (a write is still saved), or a read cannot be answered yet. |
| 5 | The replica did not answer (a write may have been saved). |
| 6 | `--if-match` or `--if-none-match` failed. |

`export` and `backup` replace a file only with `--overwrite`. They write through a symbolic link, and also take a pipe, or `-` for standard output. [`import`](../docs/import.md) also takes CSV, JSON, GeoJSON and MongoDB dumps. It makes new writes, without the old tags and conflicts, so use `tideline backup` to save a replica exactly.
