# L11. The command line merges ids, and spoils text

Status: mended

Scripts: `command-line-merges-ids-in-a-missing-locale`

## How it showed

The command line merges ids, and spoils text, if `LANG` names a locale that is not installed. `command-line-merges-ids-in-a-missing-locale`. `bin/tideline` trusts the locale's name.

## Cause

As above, from reading the source at 0b2edc2.

## Mend

The launcher uses `C.UTF-8` whenever that works, whatever the environment names. If an argument still has bytes that the JVM could not decode, the command exits with 2 and does nothing.

## Test

`CommandLineIT.argumentsAreSavedAsGivenOrNotAtAllWhateverTheLocale`. The script passes.
The tests of the first mend were run on the code from before it, and failed.

## Attack

Arguments and import lines that are not UTF-8, half a surrogate pair, a missing Latin-1 locale, a real U+FFFD, and ids with `@`, quotes or `${}` were tried. Each was saved as given, or refused.

A later attack: Only its script was run, with `control`, and it passed.

## Cost

None.
