# W39. The crews' page vouches for urgent defects that it has not fetched

Status: mended

Found by: the tester of the clients and the API.

Scripts: none

## How it showed

After a change of line the page said "Up to date" and "These are the newest 50, and all that are urgent or worse", while an older defect that stops trains was not listed. That lasted under a second, and 3.8 s on a first load beside 12 million records.

## Cause

The newest defects come from a live query, and the urgent ones from a poll. The words went by the first alone.

## Mend

They also need a recent poll that was made for this line. A change of line polls at once.

## Test

`CrewPageIT.norIsALineVouchedFor…` failed without the mend. The tester's script passes.

## Attack

A second tester found that the note stayed for 15 s while a poll hung. It now goes after 7 s, as in [W29](W29-crew-page-is-up-to-date-on-a-dead-socket.md).

## Cost

The page says "Catching up" a little longer after a change of line.
