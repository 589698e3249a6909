# N631. A wait for own writes ends with a neighbour's link

Status: mended

Found by: a model that traced seed 954645070184 on 501eec97. It was not shown on real processes.

## How it showed

A train on a new disk heard from a neighbour that it held 21 of the train's own writes. The train's depot ran 0.3.0. When the neighbour's link dropped, the train said `current` without those writes. We had suspected the train's clone, but the script needs none.

## Cause

A target that a train gives lapses with that train's next edition in the roster, because the roll call then takes over. The neighbour names the writes in its greeting, when a new disk has no roster, so the target was dated before every edition. It therefore lapsed with the link. A depot of 0.3.0 ends a train's whole roll call on its word, so nothing else waited.

## Mend

While the neighbour is linked, the train dates the target by the neighbour's present edition (`StateMemory.dateOwnWritesAt`). A train whose name was retired does not, since an operator has accepted that those writes come late.

The target still lapses if the train later hears, from somebody else, of a newer edition of the absent neighbour's. W24 describes the other gaps in a roll call during an upgrade.

## Test

`OwnWritesAtANeighbourTest` fails without the mend.

## Cost

During an upgrade, such a train refuses reads until the writes arrive, or an operator runs `accept-loss`. In an upgraded fleet its roll call waited for them already.
