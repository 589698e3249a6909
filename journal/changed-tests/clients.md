# Tests that changed with the clients and the selectors

| old test | what it demanded | why it changed | what replaces it |
|---|---|---|---|
| `audit/mingo/check.js` | Random queries agree with mingo, with and without indexes. | The manual promises MongoDB's meaning. The check left out null through an array, where mingo differs from MongoDB, and had no nested arrays. | `audit/mongodb/check.js` makes the same comparisons (pages, order, counts, with and without indexes) against a real MongoDB, on more shapes. `MongoDbAnswersTest` replays 500 of MongoDB's answers in the suite. |
| `audit/known/unseen-resend-undoes-a-later-write` | A put that is resent with no key does not undo a later write. It was expected to fail. | No replica can tell that resend from a deliberate repeat. The fix is that generated clients must send a key. | The same resend and the same demand, with a key only if the served OpenAPI file requires one. It also demands that a repeat with no key is saved. It fails on 0.3.0. |
| `errors.test.ts`, "a read whose wait is misspelt…" | `live` refuses the option `waitFor`, which it lacked. | `live` now has `waitFor`. | It must refuse the misspelt `wait_for`, as the other reads there do. |
| `TidelineTest.aScanFollowsPages…` | Paging, of records whose empty bodies were read as a class with an `int`. | A missing `int` is now an error. | The same requests and ids, read as `Json`. |
