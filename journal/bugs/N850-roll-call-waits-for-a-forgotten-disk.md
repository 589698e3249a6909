# N850. A train's roll call waits for a depot's disk that only trains remember

Status: partly mended

Found by: the simulator, in seed 569027631322 on df9984c0. Seeds 954645070126 on 501eec97 and `--scopes` 707605688650 had ended in the same way, and were not replayed. By reading, release 0.4.0 has it too.

## How it showed

A depot gets a new disk, and saves no write of its own there. It is then rolled back to an image of its first disk, and no other depot remembers the second. It says `current` without the writes that the second disk had taken from trains that are now away. A train that later holds a roll call stays `restoring` for good, waiting for a depot that it is linked to.

## Cause

The trains' rosters have the dead disk as the depot's latest. A depot believes no train about depots, so it never learnt of that disk, and never outbid it.

## Mend

A depot still takes no entry of a depot from a train. But if a train lists a later disk of the depot's own name, the depot outbids it, and treats the train as it does one that holds writes which the depot has forgotten: it holds a roll call, once in a boot, and that ends if the train's key is revoked (`OwnEntry.noteLaterDisks`). By reading, a thief gains nothing, since it can already make that other claim.

| option | verdict |
|---|---|
| The train accepts the living disk's answer. | Not built. That disk is old, and has asked nobody for what its successor held, so the train could deny a write that it once saved. |
| The depot merges the train's listing of its name. | Not built. A thief could then retire the depot, or end its targets. |
| Only a fleet's only depot does it. | This was our first plan. The fresh seed then showed the bug with two depots, both rolled back. |
| Only a dead disk that had ended its own roll call counts. | Built first. The seed still failed, because its dead disk was calling and had the later edition. |

A disk of the same generation is only outbid. Our second form held a roll call for that too, and `OfflineTest` caught it.

`ForgottenDiskTest` has five cases, and each fails without the mend. The seed passes on its own commit with only this change.

## What is left

The train must link to that very depot, once the depot has finished joining. A train that uses only other depots still waits for the dead disk, until `accept-loss --without` ends the wait. We did not test that case.
