# Attempts to refute the claims of impossibility

A model did this review, by reading only. It read documents, not source code, and no design here was tested.

## L29

The claim is that only a destroyed write could say which values it replaced.
I looked for other evidence. A surviving delete could log exactly what its writer had seen, much as outbox parcels record their needs. That separates the two histories, so the claim falls where a delete survives. It stands where no evidence survives. With today's log, keeping the value is safest.

## W3

The claim is that a replica whose disk recorded nothing must say `current` after restarting.
I tried withholding `current` after each start until every known depot is heard or retired, while serving reads and writes. That keeps all five promises, so the claim falls. It rests on an additional rule, that one dead depot leaves the others `current`. Recording each link before using it would narrow the wait. Today's default is not the safest, but spares `wait_for=current` from timeouts.

## W13

The claim is that nothing shows which of two disagreeing clocks is wrong.
That stands, but I tried avoiding the choice. A `latest` write could record what it had seen and replace only that, keeping concurrent values as conflicts unless both clocks were corroborated. This costs space and weakens `latest`, but loses no newer reading. The default rule, `keep`, is safest. Following one depot's clock only bounds the harm.

## W16

The claim is that a rolled-back disk looks like one that was switched off.
I looked for evidence outside the disk. A hardware counter works, as the bug admits. Clients also remember tags, and could send their last one in `wait_for` automatically, turning a stale answer into 503. Without an outside witness the claim stands, and the server's default is the safest that promise 3 allows.

## W54

The claim is that a keyless retry looks like a deliberate repeat.
That stands: dropping repeats breaks promise 1, and demanding keys breaks promise 5. But "no replica can help" goes too far. A `keep` write identical to a recent one could preserve any intervening value as a conflict. That is safer than today's default, though deliberate repeats would leave conflicts, and the misleading 412 remains.

## N3

The claim is that deleted values can return unless merging knows a copy's origin.
I tried that design, and found no promise against it. Each copy would carry its original tag, and removing either would remove both. Those tombstones must outlast absent holders. This is unbuilt work, as the bug implies. Today's waiting is sensible, but depending on one outbox is not safest.

## N5

The claim is that an unreadable receipt forces a choice between repeating a retry and refusing all keyed writes.
I tried redundancy. Receipts could be stored twice, as the outbox is, so the claim falls for one bad sector. If every copy is unreadable, N6's design applies. Today's default is not safest.

## N6

The claim is that an unlinked new disk cannot recognise a retry, and may not refuse it.
Both points hold, but it need not decide yet. It could save the write provisionally with its key, as it saves blind writes. Peers holding the original would apply the duplicate as an empty tick, and late discoveries would undo it. Keys must travel with writes and snapshots, and displaced values must be kept meanwhile. The client gets a second tag, but lasting damage is preventable while keys are retained. Today's default is not safest.
