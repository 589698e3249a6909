# N907. A write outside a scope is hidden by an older one

Status: mended

Found by: a model tester, on df9984c0.

Scripts: none

## How it showed

A scoped train whose clock was an hour fast put a `latest` reading outside its scope. After its clock was put right, its next reading got 200 and was never shown. The same happened if the first reading was a full train's.

## Cause

While a store has a stamp from far ahead, a write follows only the stamps of its own record, and outside the scope there is no record to read.

## Mend

`OutsideWrites` stands in for that record. The train's own far stamps come from `FarStamps`, which already listed them from the log for blind writes, and which now catches up before such a write. Others' come from its depot, which sends a filter of the keys that are ahead in field 20 of `Standing`. A write to a key in that filter follows the highest stamp that the train has seen.

Our first plan was the proposed one, to follow the highest stamp in every write outside the scope. `BlindStampsTest` shows why that is worse. One fast clock anywhere in the fleet would carry its stamp into every record that any scoped train writes, where it would hide later writes from replicas that had not seen it. Remembering only the train's own stamps would have left the other train's case.

## Test

Three cases in `OutsideWritesTest`, each of which also checks that the stamp does not spread to a second record. `StampAudit` cannot know the one right stamp of such a write, so outside a scope it now also takes a higher one, up to one span above the highest that was shown.

## Cost

Nothing while no stamp is far ahead. Otherwise a depot sends each scoped train up to 4 KiB when the set of such records changes. With 1,000 such records, 3% of other keys are taken for them.

## What is left

The filter comes about a second after the write, is not saved, and does not come from a depot of 0.5.0. Until a train has it, another replica's far stamp ranks as that of any concurrent write does.
