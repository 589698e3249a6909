package tideline.query.index;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tideline.clock.ByteReader;
import tideline.clock.ByteWriter;
import tideline.clock.ClockMap;
import tideline.clock.MalformedException;
import tideline.record.Key;

/**
 * How far the indexes have got.
 *
 * @param complete as far as each index is built, its entries reflect at least these writes
 * @param builds by the index's id
 */
record Checkpoint(ClockMap complete, Map<Long, Build> builds) {
    private static final int FORMAT = 1;

    /**
     * How far an index has read its collection.
     *
     * @param through the last key read, or null before the first
     * @param keys how many it has read
     */
    record Build(boolean isDone, @Nullable Key through, long keys) {
        static final Build START = new Build(false, null, 0);
    }

    Build buildOf(long index) {
        return builds.getOrDefault(index, Build.START);
    }

    Checkpoint at(ClockMap map) {
        return new Checkpoint(map, builds);
    }

    byte[] toBytes() {
        ByteWriter out = new ByteWriter().oneByte(FORMAT);
        complete.writeTo(out);
        out.varLong(builds.size());
        builds.forEach((id, build) -> {
            out.fixedLong(id).bool(build.isDone).varLong(build.keys).bool(build.through != null);
            if (build.through instanceof Key key) {
                out.string(key.collection()).string(key.id());
            }
        });
        return out.toBytes();
    }

    static Checkpoint parse(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        MalformedException.unless(in.oneByte() == FORMAT, "another release built the indexes");
        ClockMap complete = ClockMap.readFrom(in);
        Map<Long, Build> builds = new HashMap<>();
        for (long left = in.varLong(); left > 0; left--) {
            long id = in.fixedLong();
            boolean isDone = in.bool();
            long keys = in.varLong();
            builds.put(id, new Build(isDone, in.bool() ? new Key(in.string(), in.string()) : null, keys));
        }
        return new Checkpoint(complete, builds);
    }
}
