# N375. The simulator keeps a store that a cloned replica has given up

Status: mended

Scripts: none

Found by: models that read failing random simulations.

## How it showed

From 8b4dea73 on, about one run in 1,500 ended with a replica that stayed `catching-up` for its own writes. Each run had a clone, and no revert.

## Cause

A clone delivered writes that its running original had never sent, and they were replaced and reclaimed. The original [cannot tell that from a revert](L17-reverted-machine-reuses-tags.md#what-no-bounded-system-can-prevent), so it wrote them again and gave up its store.
A server then replaces the store, but the simulator did so only for a reverted machine. That went unnoticed while such a replica still said `current`.

## Mend

The simulator also replaces the store of a machine that has been cloned. The original still writes those values again, which can bring a deleted value back.

## Test

There is no scripted test. With this change alone, these seeds pass on the commits at which they failed: 544117154952 on 8b4dea73, 715489305710 and `--damage` 17745020906 on 9fdf3145, and `--damage` 674463348140 on d3559f2c.

## Cost

None.

The first version counted the replacement as a fault, which would have excused any loss that it caused. A judge noticed that, and it now excuses nothing.
