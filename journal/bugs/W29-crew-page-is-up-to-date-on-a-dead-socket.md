# W29. The crews' page says "Up to date" beside a list that no longer changes

Status: mended

Scripts: none

## How it showed

The tester of the clients and the API found it. The replica's machine lost power and came back. A minute after a defect had been logged, the page still said "Up to date" and "Nothing is open on this line".

## Cause

The list comes over a WebSocket on which the page sends nothing, and it opened another only when that closed. A machine that loses power closes nothing. The page's polls recovered, and vouched for the old list.

## Mend

The page opens the socket again after 15 s of silence, since the replica sends something every five, and as soon as the replica answers after a failed poll. Until a fresh result has come it still shows the old list, but says "Catching up", and not that nothing is open.
If even the first answer is late the query may just be slow, so that wait doubles.

`current` may outlast a cut by only 10 s. So the page stops vouching after 7 s of silence on the socket, and begins again if that speaks. It also stops 7 s after it asked for the status that it shows, however long that poll or the next one takes.

The two clients have no such words to get wrong, and are unchanged. TCP's keep-alive ends their live queries: on a link that was cut without a sign, Java threw after 19 s, and Node reported it after about a minute.
Behind a relay that keeps its own end open they wait for 30 and 5 minutes, since a live query says nothing while it runs.

## Test

`CrewPageIT.aLiveQueryThatFallsSilent…` and `afterAnOutage…` failed without the mend. The tester's script passes. `aSilentSocketIsDoubted…`, `thePageIsNotUpToDateWhileItsPollHangs` and `norOnceASlowPoll…` each failed without its part of the 7 s.

## Attack

The tester only read the change, and ran its script again. Nothing more was found.

A second tester put the page behind nginx, and paused, killed and stopped the replica. A new defect was listed within 0.1 s each time.

A third found that a poll of 13 s brought "Up to date" back after the replica had said `offline`, because the 7 s were counted from its end. That is mended, and the script passes.

## Cost

The page says "Catching up" for up to a second after it is loaded, or its line is changed. So it does while a query or a poll takes several seconds.
