package tideline.lab.sim;

import tideline.log.memory.MemoryDisk;

/**
 * What outlives a process: its disk, the flushed part of its store, and what the audits know about them.
 *
 * @param held all that the disk is known to hold durably, and so must still hold at the next start
 * @param neverRestored whether it started empty, and has yet to catch up from a depot
 */
record DiskImage(MemoryDisk disk, Contents store, WriteSet held, boolean neverRestored) {
    static DiskImage blank() {
        return new DiskImage(new MemoryDisk(), Contents.EMPTY, WriteSet.EMPTY, true);
    }

    DiskImage copy() {
        return new DiskImage(disk.copy(), store, held, neverRestored);
    }
}
