# L19. `import` drops a key that it does not know

Status: mended

Scripts: `import-drops-a-misspelt-condition`

## How it showed

`import` drops a key that it does not know, such as `if-match`, and overwrites the record. `import-drops-a-misspelt-condition`. Trap: an export's own keys must still pass.

## Cause

As above, from reading the source at 0b2edc2.

## Mend

`ImportLine` refuses unknown and repeated keys, values of the wrong type, and a condition or a delete on an index. `"if_match":null` is refused too, here and in a batch, since the attacker got it from a listed record. It lets pass the keys that an export or `--json` prints.

## Test

`CommandLineIT.anImportRefusesALineThatItDoesNotUnderstand`. The script passes in both modes.
The tests of the first mend were run on the code from before it, and failed.

## Attack

Two objects on a line, a put without a body and a delete with one were refused, and an export was imported again. `"if_match":null`, which a script gets from a listed record, was dropped, and the record overwritten. That was mended and rechecked.

A later attack: `import` took `"op":null` for a put, where a batch refuses it. That was mended and rechecked. A record that is split keeps its condition and its nulls.

## Cost

A file with keys of its own must be stripped of them first.
