# L11. The command line merges ids, and spoils text

Status: open

Scripts: `command-line-merges-ids-in-a-missing-locale`

## How it showed

The command line merges ids, and spoils text, if `LANG` names a locale that is not installed. `command-line-merges-ids-in-a-missing-locale`. `bin/tideline` trusts the locale's name.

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
