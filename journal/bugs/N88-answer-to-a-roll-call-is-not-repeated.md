# N88. An answer to a roll call that cannot count is not repeated

Status: mended

Found by: a model that read a failing random simulation.

Scripts: none

## How it showed

In `--damage` seed 574512626858 on dad90c6d, a train stayed `restoring` for over a minute after `accept-loss`, and waited for the depot to which it was linked. The unreleased work found a second case, in which a depot waited for a train for ever.

## Cause

An answer counts once the caller holds all that it names, parked writes included. Some of those were then reissued. The answer was repeated only once the outbox named no clock but the log's heads, and a logged parcel of an earlier run can stay for five minutes.

In the second case, a train answered through a depot that had not yet heard of the call, and that depot ignored the answer.

## Mend

`StateExchange` remembers what its answers named beyond the log, and repeats them when any of that is neither logged nor kept. A train also repeats its answers when its depot tells it of an open call.

## Test

`RollCallAmidFaultsTest.anAnswerIsGivenAgain…` and `aTrainAnswersAgain…`.

## Cost

A few more answers are sent during a roll call.
