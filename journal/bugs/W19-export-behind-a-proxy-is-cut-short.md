# W19. Behind nginx's defaults, an export that is cut short can pass for whole

Status: open

Scripts: `export-behind-a-proxy-is-cut-short`

## How it showed

Behind nginx's defaults, an export that is cut short can pass for whole. `export-behind-a-proxy-is-cut-short`. HTTP/1.0 has no end mark. Trap: an export's bytes define the digest.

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
