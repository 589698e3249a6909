# Sources of the README's comparison

All were opened on 8 January 2027, as stored copies. "Excerpt" means that only the first 1,500 characters or so of the page could be read. None of the four systems was installed or measured.

| system | claim | source | read |
|---|---|---|---|
| Couchbase Lite | One version of a document wins, and a delete always does. | <https://docs.couchbase.com/couchbase-lite/current/c/conflict.md> | excerpt |
| | Devices sync with each other over IP, without a server. | <https://docs.couchbase.com/couchbase-lite/current/c/landing-p2psync.html> | excerpt |
| | It syncs with Sync Gateway, which filters by channel. | couchbase/couchbase-lite-core at `01ed1f65`, `modules/docs/pages/replication-protocol.adoc`, which describes version 2.0 | first half |
| Ditto | It is an SDK whose devices form a mesh over Wi-Fi and Bluetooth LE. | <https://docs.ditto.live/key-concepts/mesh-networking.md> | excerpt |
| | Devices subscribe by query, and sync with the mesh or a server. | <https://docs.ditto.live/data-types/attachment>, whose stored text is about synchronisation | excerpt |
| | Each field is a register, in which the last write wins. Counters keep concurrent increments. | <https://docs.ditto.live/v4-5/legacy/data-types/register>, <https://docs.rs/dittolive-ditto/4.5.4/dittolive_ditto/types/index.html> | excerpts |
| PowerSync | An SDK keeps SQLite in step with a central database, and your backend applies the writes. | <https://docs.powersync.com/architecture/client-architecture>, <https://docs.powersync.com/handling-writes/write-path/overview> | excerpts |
| | By default the last write to each field wins. | <https://docs.powersync.com/handling-writes/custom-conflict-resolution> | excerpt |
| | Clients sync buckets of rows. | powersync-ja/powersync-docs at `22952ce8`, `architecture/powersync-protocol.mdx` | whole |
| CouchDB | Any two databases replicate, PouchDB included, with selectors or filters. | apache/couchdb at `48a312d9`, `src/docs/src/replication/intro.rst` | whole |
| | Conflicting revisions of the whole document are kept, and every peer shows the same one. | apache/couchdb at `0b2d8ef0`, `src/docs/src/replication/conflicts.rst` | first half |

**What was left out.** The table has no column for speed, since a figure from another workload would only flatter one side. It has none for consistency either: Ditto and PowerSync both document causal consistency, so promise 2 does not set Tideline apart.
Licences and prices were not checked.
