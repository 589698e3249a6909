# Changes to the outside checks since df9984c0

A model that wrote none of the product's code made these changes to `audit/strict-history`.

| rule | before | now |
|---|---|---|
| a file's 410 | It passed if any upload to that record may have been lost with disks, or if the read took longer than the grace period. | The client reads the record before the file, and again after a 410. Only the loss of a value that was shown then excuses it, and a slow read does only if that value changed. A file that got 410 must not be served later without a new upload. |
| tablets | They only counted and patched. | They also delete, upload and view files, and have their tokens revoked. Six more falsifications guard the new rules. |
| rules and history | No write had `replaces`. | A third of the puts, patches and deletes have it. They may get the README's 503 from a restoring replica, and no other new refusal. |
| an edit that stays `uncertain` | It passed only if we had seen its request go to a disk that was then replaced. | **Wider.** It also passes if we saw no request to its replica at all, and that replica's disk was replaced after the edit was made. That is allowed for two edits of a tablet for each such disk. |
| a feed ends with its user's rights | Every feed that got 200 had to end. | **Narrower in what it looks at.** A feed counts only if its `Tideline-Scope` shows the old rights. |

The row for `uncertain` corrects a false alarm of seed 90022. The tablet had stored the edit as `sent` to a depot, which was wiped a second later, and the browser dropped the request before we saw it. The tablet cannot know that, and [the manual](../../docs/tablets.md) calls such an edit uncertain.

Seed 90033 failed twice, and we changed the checker for both:

- A feed stayed open, and empty, after its user's role had changed. It was probably opened just after the change, with the new rights, but that record does not show it. We then raced 1,140 feeds against 60 such changes. All 598 that began with the old rights ended, and 513 began with the new ones.
- Our new rule for deletes demanded that every value which the user saw is removed. Twice a delete followed the same tablet's unsent patch, and left others' values that the record had shown as conflicts. The manual allows that, so the rule now excuses others' conflicting values if the record was `pending`. It is still a surprise for a user, who sees a record, deletes it, and gets it back.

Seed 90046 was a false alarm too. The judge demands that a new disk holds each write of its predecessor that the fleet has in the end. Here a depot was wiped with the only copy of one write, and 28 s later its folder was replaced again, by an old copy that brought that write back. Every map in the record lacks it in between. A disk now owes its own name's writes only if a lasting disk showed them before its successor started. That is **wider** only for a disk that is replaced in turn, and the corrected judge passes the record.
