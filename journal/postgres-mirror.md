# The PostgreSQL mirror

The mirror is an ordinary client of [the sync call](sync-checkpoints.md). Rows and checkpoint share a transaction, and it keeps no other state, so every failure has one remedy: roll back, read the checkpoint, and ask a replica.

| question | chosen | rejected, and why |
|---|---|---|
| How rows are sent | One `INSERT … ON CONFLICT` from arrays for each batch, in order of id. Parsing has its own thread, and waiting checkpoints are joined. | `COPY` cannot update, and needs a staging table. Several connections cannot share a transaction. Neither was built. |
| Where the tables are | A schema of their own, `tideline` by default. | They were first put in the current schema. A collection with the name of one of the office's own tables then stopped the mirror, and any writer can make a collection. |
| A reset | `DELETE`, in the same transaction as the new rows. | `TRUNCATE` would lock readers out for the whole copy. |
| Two mirrors of one scope | The later start wins, and each commit checks that. | A session's advisory lock outlives a dead machine, and blocks its replacement. |
| Another scope in the same tables | Refused without `--replace`. | Taking over in silence was built first. A tester ran a narrow mirror beside a wide one, and lost 295 of 300 rows with no word. |
| Values that `jsonb` refuses | The nearest value, with the exact JSON in a further column. | Skipping the row makes the table wrong, and stopping lets one record stop the mirror. |
| An id with U+0000 | Its bytes in hexadecimal are added, and it is padded beyond the longest legal id. | Any shorter escape collides with a real id, or changes ordinary ones. |
| `conflicts` | As in the export, so that the two can be compared. | The sync's form also has times and users. |

The driver logs a malformed URL with its password, which a test found, so its logging is off. Collections named `pg_class` or `notes_pkey` are why tables are qualified and indexes have hashed names.

## Measurements

These figures are from the first version, f4bca686. One run of `bench postgres --assets 2000000 --seconds 30` at `68b1e468`, with PostgreSQL 15 and `shared_buffers=4GB`, on ten shared cores of a busy machine. At 30,000 writes a second the lag was 1.16 s at the median and 1.64 s at p99, against a target of 5 s. The first copy took 28 s, and the mirror was level after 39 s. The depot used 2.2 cores, and the mirror 0.3. All 2,255,231 rows matched the export.

This version was run once with 200,000 assets and 10,000 writes a second, on three shared cores of a busy machine. The lag was 0.86 s at the median and 1.43 s at p99, and all 229,883 rows matched the export.

The default of 10 million assets has not been run, nor a table larger than PostgreSQL's cache, nor a record over 32 MB. The mirror's memory reached 3.2 GB, so its young generation is now capped, with an effect that is unmeasured.
