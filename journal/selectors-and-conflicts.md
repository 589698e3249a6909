# Regular expressions, and a page that hides no danger

Trying Tideline as a new user would showed two things. Applications that come from PouchDB miss `$regex` and `$elemMatch` first, and their commonest selector, `{"$gt": null}`, silently matched nothing.
And our own examples modelled their data badly: both clients' docs taught a counter that loses updates, and the crews' page could drop a defect that a crew had just rated "stop trains".

## A linear-time library is not enough

`java.util.regex` backtracks, so any holder of a read token could stop a replica's scans with `(a+)+$`. We took RE2/J 1.8, and guessed that its linear time would settle the matter.
Trying it alone, before wiring it in, showed three more things to guard.

| what we tried | what happened | what `Regex` does |
|---|---|---|
| `(a{100}){100}` | 13 characters compiled to 10,202 steps. The library has no limit, and tells the size only after compiling. | It bounds the size from the text, compiles only what is within 20 times the limit, and then measures. |
| `(?:(?:){1000}){1000}` | It overflowed the stack. | The same. |
| `(?:.*){990}b`, of 1,983 steps, on 20,000 characters | It took 681 ms in one cold run, or 34 µs a character, and has no way to be interrupted. | It hands over the text as a `CharSequence` that looks, every 256 characters, whether the client is still there. |
| Following the library's case folding from every code point | For U+1C80 to U+1C88 it never comes back to where it began, and the compiler loops until it does. | It refuses a pattern that ignores case and could reach those. |

Multiplying all of a pattern's counts would have been a simpler bound, but it refuses the pattern of a UUID. So only a repeated *group* multiplies.
We also considered refusing a match whose text times steps is too large. A query would then fail or succeed by which records its plan happened to read, so the slow case is [a documented limit](../docs/limits.md#queries-and-indexes) instead.

Indexes needed no change. An entry settles a condition only if its value is one short scalar, which it holds whole, and the planner narrows only by equalities and ranges at the top of a selector.
`$all` offers the planner its first value.

Against mingo, seed 615624829 differed in 18 answers of 10,000. In those that we read, a one-valued `$all` met a scalar: MongoDB's manual defines `$all` as a conjunction of equalities, and mingo wants an array.
We follow the manual, and give mingo the equality. That seed then agreed in all 10,000, and seed 77123 in all 30,000.

## "Fixed" against "stop trains"

`"conflicts": "any"` alone does not mend the crews' page. One crew writes `severity` and the other `status`, so there is no conflict to find.

| option | why not, or why |
|---|---|
| List every defect of severity 5, fixed or not. | A dangerous defect could never be closed. |
| Keep both in one nested object. | It is the cleanest, but an office that patches only `status` would then be ignored. |
| Have every write set both fields. | Chosen. It causes a conflict even if only one of the two writers follows the rule. |

Two more ways to hide a defect turned up on the way. The page showed only the newest 50, and a crew's write replaced a rating that had reached the train a moment before, unseen.
So dangerous defects are fetched without a limit, and each write is conditional on what the crew was shown. [docs/modelling.md](../docs/modelling.md) has the general lessons.
