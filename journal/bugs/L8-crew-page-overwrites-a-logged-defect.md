# L8. The crews' page overwrites a logged defect

Status: open

Scripts: `crew-page-overwrites-a-logged-defect`

## How it showed

The crews' page overwrites a logged defect. `crew-page-overwrites-a-logged-defect`
After a stall, "Weeds" replaces "Broken rail", since `crew.js` keeps its id until it gets an answer. Trap: a new id for every press duplicates defects, and taking 412 for success drops one.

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
