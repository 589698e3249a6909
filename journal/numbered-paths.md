# Numbers in a selector's path

**The problem.** The manual promises MongoDB's meaning. A comparison with MongoDB 8.3 found that 85 of 564 selectors with a number in the path answered otherwise. Our own check had missed that: its oracle was mingo, and it left out the cases in which mingo and MongoDB differ.

**The rules**, which `FieldPath` now follows. At an array, the next name

1. is looked up in each element that is an object, even if it is a number. An object that lacks it gives "missing", so `{"parts.0.n": null}` matches any array of ordinary objects. That is surprising, but it is what MongoDB answers.
2. also picks an element, if it is a number. Beyond the end, or within a scalar element, the path gives nothing at all, and not "missing".
3. does not look inside an array that it picks last: `{"a.0": 1}` does not match `{"a": [[1]]}`. `$size` and `$elemMatch` still see that array.

**The check.** `audit/mongodb` replaces `audit/mingo`. It asks a real MongoDB 8.3.7 on loopback, and a replica with and without indexes, on 400 random records.

| build | seed | answers | differing |
|---|---|---|---|
| 0.3.0 | 1 | 6,000 | 1,000 |
| now | 1 | 6,000 | 0 |
| now | 2 and 3 | 60,000 | 0 |

It leaves out what the manual lists as different: the order of an object's members, objects and arrays as bounds, and sorts by arrays. The suite has no MongoDB, so it replays 500 recorded answers.

**Sorts.** By rule 1, `parts.0.n` leads to several values, nearly all missing, and a sort would have taken them for an array. A sort therefore drops the missing ones, and goes by the picked element as it did before.

**Stored indexes** hold the values that a path led to, so they had the old meaning.

| option | result |
|---|---|
| Raise the checkpoint's format. | Tried first, and landed. It rebuilt every index of every replica, and so failed the test that an older release's index answers without a rebuild. The test was right. |
| Change the folder's name only if a path has a number. | Chosen. The old folder is deleted at the start, as any unclaimed one is. A replica that goes back to 0.3.0 rebuilds in the same way. |

**The cost.** An index on a position in an array of objects (`parts.0.n`), or beyond the end of short arrays, now holds those records as it does arrays. It still serves equality, but reads the record to confirm it, and does not order such records. That was not timed. A position in an array of scalars, such as `coordinates.0`, is indexed as before.
