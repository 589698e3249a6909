# L22. In `client-js`, a patch with an invalid date removes the field

Status: mended

Scripts: none

## How it showed

The tester of the clients and the API found it. A patch that set a field to `new Date("31/01/2026")` removed it, and a `Set` or a `Map` was saved as `{}`. `count({line: undefined})` counted every record, and `{line: NaN}` matched those without the field.

## Cause

`JSON.stringify` changes all of these in silence. [L9](L9-java-condition-vanishes-without-an-etag.md)'s mend looked only for numbers, and only in writes.

## Mend

`json.ts` throws a `TypeError` for each, and for `undefined` in an array, before anything is sent. A field of a write that is `undefined` is still left out.

## Test

"a value that JSON would change" in `client-js` failed without the mend.

## Attack

The tester tried each kind of value, also nested and in a live query. A `RegExp` in a selector still became `{}`, so now any object of a built-in kind other than a plain one or an array is refused, unless it has `toJSON`.
A second tester still removed a field with an invalid date of another library or frame, and dropped a condition that was a function or a symbol. Whatever only becomes `null`, and those two, are now refused too. The test has those cases, and that tester's script passes.

## Cost

Code that passed `undefined` in a selector to mean "any" must leave that member out.
