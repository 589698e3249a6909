# S19. Made-up clocks end all linking again, after any revocation

Status: mended

Scripts: none. `StolenTrainTest` and `StolenKeyTest` hold it.

The scripts for the parts that are mended are not kept in the project: `made-up-clocks-after-a-revocation`.

Found by: an attack on the mend of S3.

## How it showed

At 85565ec, in the hour after a depot had been revoked to be replaced, a stolen train gave two depots 60,000 made-up writers each. Their union was "too large" for every link, for good.

## Cause

The mend of [S3](S3-made-up-clocks-end-all-links-for-ever.md) gave every caller room for 80,000 heads in that hour, and each depot 1,000 more every day. Nothing bounded the union of maps that had each passed, but a link took only 100,000.

## Mend

That room is now only for depots that were known before the revocation. Other callers get 4,000, which at 60 depots makes 240,000. The daily room ends at 20,000 heads, after which each name has its 100.
A link takes 450,000, which is all that fits in a message.

**Still open.** The union is not bounded in every case (`false-depot-overfills-the-map`). A thief gets there if it has passed for a depot at six depots before somebody else is revoked, or if it visits all 60 every day for two months.
The first shows in the view of the fleet, and the second in `clock_map_entries`. No depot can do better alone, since it cannot tell an honest depot that passes on a thief's heads from the thief.

**An attempt that failed.** The room for known depots was cut from 80,000 to 7,000, which at 60 depots fits in a link. The script then passed, but only because its blocks are larger than that.
With blocks of 980 writers the thief gave each of six depots 6,860, and 80 s after its revocation the hub still refused some of its fellows, with maps of 13,722 and 20,583 heads. So a smaller theft parted the depots, and `MapGrowthTest` failed too. It was undone.
No size will do, nor any other rule that a depot applies alone. Let *b* be the most that an unlisted depot takes from a caller that says it is a depot, after a revocation. A thief can then leave *b* at each of *k* depots.
Once it is revoked, an honest depot that has gathered those must bring *k·b* to the next, or the two stay parted. But the thief could have sent that one the very same messages, after somebody else's revocation, since a certificate names no role and a list does not say who is a thief.
So *b* is at least *k·b*: either some theft parts the depots, or nothing bounds the map. The present sizes only choose which thefts those are.
What would mend it is a certificate that says which role its holder has, so that only a real depot gets the room. That is a new feature, and needs every certificate issued again.

## Test

`ExtremeFieldsTest.theMapsThatAThief…` fails without the mend. The two cases of `MapGrowthTest` fail if every caller gets the fellows' room, and if the daily limit has no ceiling. `made-up-clocks-after-a-revocation` passes.

## Attack

The first script passes since the mend, which refuses all the thief's blocks. Nothing more was tried.

## Cost

A link may have to remember maps of 7 MB, where it was 1.6. A depot that first links within the hour after a revocation, and brings over 4,000 of a thief's heads, is refused until the next revocation or until it is listed with `--peer`.

## With roles and signatures

At feature level 1 [a train cannot pass for a depot or make up a writer](../signatures.md), and each replica takes 64 concurrent clocks from it. The script passed. The daily allowance of writers is deleted, so below that level nothing limits them, which is part of S1.
