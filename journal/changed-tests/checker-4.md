# Changes to the histories' oracle, with grants, PostgreSQL and tablets

These are by a model that wrote none of the product's code. The first four make the repairs that [the third verdicts](verdicts-3.md) ask for.

| before | now | why |
|---|---|---|
| D47 was skipped on any train that might have become full since the last rest. | The first status that shows every record held counts as an install, and excuses only what an install does. | Stricter. In `check-the-oracle`, the old rule passes "but only once", and the new rule fails it. |
| A lost disk revived every earlier scope, also the time of being full after a full replica's backup. That train's map counted as a copy until the next rest. | A lost disk revives only scopes that were given or asked for. A copy of its own folder from while it was full is full until the next rest. Its map counts only if a status beside the confirmation shows every record held. | Stricter. The old rules pass "but an empty disk after it must not" and "but not once it has narrowed". |
| D44 demanded nothing of a read that spanned damage. | It demands what had been confirmed when the read began. | Stricter. |
| A read had to show the writes that its replica's feed had given. | It must also show their causes. | Stricter. A scoped train's feed has no order between writers, so nothing checked that. |
| The record ended a moment after the last round had let writes start again. | It ends before that. | A write that was under way could be read, and never be recorded (run 19001). No fault falls in that moment. |
| A value that was shown under a second tag broke B3. | It is reported apart, as `B3-raised`, if its write may have been blind and a wrong clock had written its record by then. | **Weaker, because the design changed on purpose** in d9f1fd2c: a replica that admits such a write adds a copy with a higher stamp. The value must still show only once (D11), go when it is replaced (D14), and be fed as it was made. A feed does give that write twice, so this is an exception to promise 3. |
| `K3-blind` excused any blind reset whose source had gone on. | It does so only if some full replica's oldest map covered an unseen increment, at the first poll in which that replica had the reset. | Stricter, since 11aeb7b8 made the reset exact while the log has the increments. The maps are used in place of ages and installs, because nearly every reset has some restart beside it. |
| The increments in a sum bound no read. | They bound that read's other sums, and that replica's later ones. | Stricter. The spoiler "an increment is shown and then is not" needs it. |
| The holder of a grant had to check any user's token unless its disk had been harmed. | Its 503 counts as `B14-user` if it stopped, since the last rest, while its disk was full or within 2 s of that. | It gave 401 there (run 19007), and the fix makes that a refusal. A full disk cannot keep the new list, and the old one may have a removed user. |

`grants`, `postgres` and `tablets` run only when they are named. Two of the three scopes gained the collection `notes`, which is empty without tablets.

The new checks excuse these cases:

- A tablet's edits may be lost in a round that destroyed both a depot's disk and the disk of one of that tablet's replicas. No increment may count twice even then, and no deleted record may come back.
- The mirror's tables are not judged while `as_of` comes from a wrong clock.

## Two scenarios of the audit

Both failed in run 19005, because they demand what this release changes on purpose.

| scenario | before | now |
|---|---|---|
| `json_grammar` | A field's name with two zero characters in a row had to be saved. | It must get 400, as the changelog says. A folder of 0.3.0 with three such names gave the same export and digest after an upgrade. |
| `mixed_fleet` | One upgraded train had to start on the previous release. | That release must refuse the folder, as the runbook says. The train then starts on this release, and is judged as before. |
