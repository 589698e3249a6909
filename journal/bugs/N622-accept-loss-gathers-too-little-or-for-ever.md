# N622. `accept-loss` gathers too little, or for ever

Status: mended

Found by: a model that tried to break the fixes of N540 and N541, on real processes with TLS. No released build has these faults in this form, since none gathers.

## How it showed, and why

| what happened | cause | fix |
|---|---|---|
| At 50 kB/s, a depot answered 404 for writes that a train was uploading to another depot. | The upload was one frame of over 20 s, and only logged writes counted as delivery. | A long frame counts too. |
| The same, if the depots' link was reset for under a second. | A peer that was no longer linked was given up at once. | A depot gets the usual 20 s to link again. One that asks again gets the answer that it was owed. |
| Commands on two depots both copied the same writes, if some train entered a tunnel in mid-upload. | The wait for that train used up the first command's turn. | A turn counts from the end of its gathering. |
| A command that was repeated every 10 s never ended, beside a train that could not deliver. N540's fix caused this. | Each repeat began the 20 s again. | A repeat joins the open gathering. |
| A single command never ended beside such a train, if the depots' link was reset every 15 s. The second fix above caused this. | The asked depot dropped its gathering with the link, and began the 20 s again. | A depot's request outlives its link. |

All five fixes are in `Gathering` and `Gatherings`.

## Tests

`LossBehindALongFrameTest`, `ReissuedOnceTest.andDoThoughAnotherTrainEntersATunnelInTheMiddleOfItsUpload`, and in `LossBeyondTheLinksTest`, `andThoughTheLinkBetweenTheDepotsIsResetMeanwhile`, `aCommandThatIsRepeatedAllTheTimeStillEndsBesideATrainThatCannotDeliver` and `soDoesOneWhoseLinkKeepsBeingReset`. Each fails without its fix. Our first test of the long frame did not, because the train sent a snapshot.

## Cost

The command takes 20 s longer if a depot leaves while it runs. No message changes.
