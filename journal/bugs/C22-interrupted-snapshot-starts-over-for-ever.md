# C22. An interrupted whole snapshot starts over for ever

Status: open

Scripts: `interrupted-snapshot-starts-over-for-ever`

## How it showed

An interrupted whole snapshot starts over for ever, if it is spread over more than `--reclaim-after`. `interrupted-snapshot-starts-over-for-ever`. Trap: just removing the check brings deleted records back.

## Cause

As above, from reading the source at 0b2edc2.

## Mend

Not tried yet. The check itself is right: the first piece may hold a value whose tombstone the next source has dropped.
What would do is for depots not to reclaim past the map at which a transfer began, for as long as that transfer advances, and up to some bound. The train would have to tell each depot that map, since a depot that it comes to later cannot know it.

## Test

None yet but its scripts.

## Attack

None yet.

## Cost

None yet.
