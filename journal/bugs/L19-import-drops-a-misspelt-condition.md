# L19. `import` drops a key that it does not know

Status: open

Scripts: `import-drops-a-misspelt-condition`

## How it showed

`import` drops a key that it does not know, such as `if-match`, and overwrites the record. `import-drops-a-misspelt-condition`. Trap: an export's own keys must still pass.

## Cause

As above, from reading the source at 0b2edc2.

## Mend

Not tried yet.

## Test

None yet but its scripts.

## Attack

None yet.

## Cost

None yet.
