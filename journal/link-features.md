# A release to upgrade from, and messages that can grow

## Naming the old release

Commit `2329f324` still called itself 0.2.0, but the fixtures of 0.2.0 predate three link versions and most of the files that record damage. A migration tested against them would have missed exactly the folders that are hard to migrate.
So that code became release 0.3.0, in a commit (`452e4509`) that changes only the number, and was recorded before anything else changed.

The old recorder made only healthy folders. It now also kills three trains with work outstanding: one behind a backlog, one that has lost its store and then deleted and patched records, and one with unsent writes behind a damaged sector.
It lets the old release finish each case, and keeps the export. `OutstandingWorkTest` demands the same export of this build, so the expected answer comes from the old program and not from us.

Two things in the recorder had gone stale unnoticed: it did not pass `--new-fleet`, and it could not cut frames that have checksums. Its relay now removes the offer of checksums, so the recorded links do not cover them.

## Numbered fields

Version 6 froze every message's fields. New signals were therefore hidden in old numbers, such as a hop count of 31, or became messages of their own, of which there were 64. Each one also meant edits to `Message`, `Codec` and `Session`.

| option | why not, or why |
|---|---|
| Protobuf | It brings a code generator. Maps are coded against the link's previous map, and every field needs a bound, so most fields would have been opaque bytes with checks written around them. Not built. |
| Optional fields at the end | Stored files did this nine times. It cannot drop a field, and a missing tail looks like a cut one. |
| Protobuf's tagging alone, in two small classes | Chosen: `FieldWriter` and `FieldReader`. |

The reader keeps no index, and passes over the whole message for each field. That is quadratic in the number of fields, which is small, and a frame of a million unknown fields then costs no memory.

Each feature has one file of messages (a `Family`) and one `LinkFeature` for each link. The first sketch gave each message a `family()` method, which would have made a cycle of classes, so the table of families looks a message up by its type.
