# L28. Salvage skips sound blocks between two bad ones

Status: mended

Found by: a tester who followed up the leads of the tester of the operator's tools.

Scripts: none

## How it showed

A table with a train's only copies had two bad sectors. `tideline salvage` printed 445 of its 5,000 records, and said that one part was unreadable. Either sector alone cost about 50.

## Cause

After a bad block it tried ever further keys, and walked back from the first that answered. A second bad block ended that walk, and all between the two was skipped. The walk also lost the first row of the block at which it ended.

## Mend

`GapSearch` seeks the end of the keys that fail with the same message, which names the block, and goes on from there. Nothing walks back.

The first form of this lost more than the old code, and the tester's script passed all the same, since it compares two bad sectors with one. RocksDB's iterator can repeat a failure for the block after, so each probe now first moves it to the end.

## Test

`TableRemainsTest` spoils two to six blocks, for three shapes of id. Each must cost at most one block's rows, and together no more than apart. All three cases failed without the mend. The tester's script passes.

## Attack

A tester tried six shapes of record with five to seven zeroed or refused sectors, starts with four refused sectors, and 82 refusals that passed. No sound block was skipped.

## Cost

Many reads of a bad sector: that tester counted up to 380 in a start, and 1,219 in a salvage. On a disk that takes seconds to refuse, that is slow. The old code was not counted.
