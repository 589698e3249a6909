# Keeping the clients level with the API

**The problem.** TypeScript's `count` could not take `conflicts: "any"`, so it missed disputed records, and neither client let its user choose an `Idempotency-Key`. Both were written by hand beside a growing API, and nothing noticed an option that they lacked.

**The test.** Each client makes every call, with every option, to a stand-in that refuses and records them. What was sent is subtracted from the OpenAPI file's calls, parameters and body members. The rest must match a short list of reasons, and a reason that matches nothing fails too.
Comparing names alone would have missed the bug, because `query` did send `conflicts`. So a count is treated as a call of its own. The types that are generated from the file did not help either: they stop an option that the API lacks, and not the reverse.

Listing the file's options showed more gaps than the two. Java lacked bookmarks, live counts, conflicts and feeds of one collection, feeds from the oldest write, waits on feeds, status and index changes, and the lists of collections and clocks. TypeScript lacked live counts, waits on streams and index changes, and seven calls.

**Keys.** `update` and `resolve` refuse a key. They read before they write, so a retry makes other edits, which the replica would rightly save again. The Java client sends no key unless asked: it never resends, and a key costs a second fsync.
`status()` still never waits, because programs call it on a waiting view to learn why the wait failed. `awaitStatus()` does.

**Typed reads in Java.** Jackson read a missing `int` as 0, 2.7 as 2, and 1 as an enum's second constant. Each is now an error that names the record and the field. Jackson's own switch for fractions also refuses 4.0, which other languages write for a whole number, so `WholeNumbers` checks the value instead.
A query still stops at a mistyped record by default, since skipping it unasked would be a wrong answer. A field of a class with setters keeps its initial value when it is missing: the client cannot tell `int n;` from a default that the programmer chose.

**Shipping.** The Java client's pom named a parent that was not shipped, so the build now flattens it. The TypeScript package bundles its one dependency and is shipped both packed and unpacked, because npm links to a folder and installs nothing in it.
`bin/check-release` uses an empty Maven repository. With the usual one, a parent pom left by a local build could have hidden the fault.

**Linters.** For `audit/`, Ruff and Pyflakes were tried first. They give up on undefined names in a file with `import *`, which about fifty scripts have. Pylint follows those imports, and takes about twenty seconds. It found no bug, and needed two type hints and three exemptions. ESLint found no bug either, only untyped values.
