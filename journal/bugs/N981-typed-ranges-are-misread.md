# N981. Ranges with a comma, or typed loosely, are misread in silence

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

`mirror postgres --scope defects/D020..D039,alerts` exited with 0, and had copied no alert and nothing of line D039. `user put --read` and `export --scope` did the same. In a config file, a space or a semicolon between two ranges left a train `current` without the second.

## Cause

Only `serve` split its flag at commas. Any text is a legal prefix, so `D039,alerts` and `D039 alerts` passed for one, which sorts before every real id of that line.

## Mend

`TypedRanges` reads every range that a person types. It splits at commas and refuses what is doubtful. `TypedRangesTest` shows that, and `PostgresMirrorIT.replacingAScopeEmptiesTheTablesThatOnlyItHad` uses a comma through the real command.

| option | verdict |
|---|---|
| Refuse every space | Rejected. A train whose scope is `jobs/Line 12` would no longer start after its upgrade. |
| Split at spaces too | Rejected. That same train would silently hold other records. |
| Refuse a space only where a second range could start, or beside a prefix's end | Chosen. A backslash vouches for the character, so no prefix has become impossible but one with a comma. |
| Check in `RecordRange.parse` | Rejected. Stored rights and checkpoints go through it, and must still open. |

It costs one upgrade step, for a scope such as `jobs/north line`.

## What is left

The API takes each element of a list exactly as it is given, commas included, since a program has no reason to join ranges.
