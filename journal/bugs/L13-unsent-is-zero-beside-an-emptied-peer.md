# L13. `unsent_writes` stays 0 when the only peer that confirmed comes back empty

Status: mended

Scripts: `unsent-is-zero-beside-an-emptied-peer`

## How it showed

`unsent_writes` stays 0 when the only peer that confirmed comes back empty. `unsent-is-zero-beside-an-emptied-peer`. Call `keepOnly` for trains too, and ignore superseded sessions.

## Cause

Only a depot's handshake took a confirmation back, and a link to an earlier run of it then confirmed everything again.

## Mend

A depot remembers which peer confirmed what, and saves one that confirmed it all. A train that links without what it may have confirmed takes that back. A link that a later one of the same name has superseded confirms nothing again.

## Test

`UnsentWritesTest.soAreThoseThatItsOnlyTrainHasLost` and `andThoseOfAFellow…` failed on the code before the mend. The script passes in its modes `train` and `fellow`.

## Attack

Only read, and its script was rerun and passed. Nothing was found.

A later attack: A train's `unsent_writes` counted its writes beside another depot that lacked them, an emptied one and an old one, and after restarts. Nothing was found. The script passes with `control`.

## Cost

A small map for each peer, on a depot, and one name in `memo`.
