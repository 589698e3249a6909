package tideline.log.run;

import tideline.record.run.Sliceable;

/** All the writes of a stretch of log, in order of key, and the position at which it ends. */
record SortedStretch(Sliceable writes, long end) {
    long start() {
        return end - writes.stretch().ranges().writeCount();
    }
}
