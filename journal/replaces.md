# Replacing only what a client saw

## The problem

A tablet edits a copy that may be hours old. A plain write replaces whatever its replica shows, so two tablets on one train overwrite each other in silence. A condition refuses the second edit, and an earlier attempt (f4bca686) then set it aside on the tablet, so a report of "unsafe" never arrived.

## What was chosen

`replaces` lists tags, and the write removes only their values. It needed no new format, because a *sparing* write and a *span* could already keep several values of one clock in a field ([N2](bugs/N2-write-erases-its-replicas-own-conflict.md)).

| question | chosen | rejected, and why |
|---|---|---|
| Which tags has the client seen? | A read or a sync lists them on request, as `tags`. | A record's `tag` names only its newest write, so older fields would all become false conflicts. Listing them always would cost every mirror about 35 bytes a tag. |
| A tag that has not arrived | It removes nothing, and its value becomes a conflict later. | Waiting would refuse a write in a tunnel, and a tag that was lost with a disk would block the tablet for ever. A tombstone ahead of its value would let a made-up tag remove a clock's future writes. |
| The same clock's other values | The write is always sparing. | Sparing only when the record has such a value fails outside a scope, where the train cannot see the record. |
| Earlier lines of the batch | They are not replaced. | A gateway may batch the edits of several tablets. |
| A replica that writes blind | 503. | A blind write can say "the shown value and these", but not "only these". |
| A counter whose replica has added more since | Exact if the client saw none or all of that replica's increments, or the first of two. Otherwise both extreme sums are shown, as a conflict. | Only the newest running total is stored. Cancelling it loses increments in silence, and keeping it counts some twice in silence. |

## A bug that the model found

We added `replaces` to the random edits of `MergeModelTest`, and it failed in the first run. When an edit is too large for one write, later ticks are renumbered, and that renumbered a span's end but not its start. Until then no commit could leave two of its own values in one field, so no span had started inside a commit.
